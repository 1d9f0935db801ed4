package parcel

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A pointer, .braid-merging-HASH.path, names a merge's destination, by a path with no link in it, after the identity of the folder that holds that.
// It is in the first folder on the way there that the process may write. After a full disk, the next mount is tried.
// That is at most pointerDepth below the offered one, so that Recover need not search a large tree of other users' files.
const pointerSuffix, pointerDepth = ".path", 2

func isReadOnly(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS)
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// pointers returns the places for this merge's pointer, highest first.
func (m *merge) pointers() (names []string) {
	parts := strings.Split(m.resolved, "/")
	for depth := range min(len(parts), pointerDepth+1) {
		names = append(names, path.Join(path.Join(parts[:depth]...), hidden(mergingPrefix, m.resolved)+pointerSuffix))
	}
	return names
}

func (m *merge) writePointer() error {
	holder, err := m.identify(".")
	if err != nil {
		return err
	}
	mounts, err := m.offered.mountsBelow()
	if err != nil {
		return err
	}
	for _, pointer := range m.pointers() {
		if isFull(err) && !slices.Contains(mounts, path.Dir(pointer)) {
			continue
		}
		err = m.offered.writeFile(pointer, fmt.Append(nil, identity(holder), " ", m.resolved))
		if !isReadOnly(err) && !isFull(err) {
			return err
		}
	}
	return fmt.Errorf("a copy into %s could not be undone after a restart; copy to a new name, or offer a folder that the agent may write: %w", m.to, err)
}

// Recover undoes the merges within root that a process had not finished when it ended.
// Its error also names any old files that it kept apart, because others have written the folder since.
func Recover(ctx context.Context, root *os.Root) error {
	var warnings error
	offered := disk{root, &Watch{Warn: func(err error) { warnings = errors.Join(warnings, err) }}}
	mounts, err := offered.mountsBelow()
	err = errors.Join(err, recoverBelow(ctx, offered, ".", pointerDepth))
	for _, mount := range mounts {
		err = errors.Join(err, recoverMount(ctx, offered, mount))
	}
	return errors.Join(err, warnings)
}

// mountPatience is how long a mount below an offered folder may hold up the agent's start.
const mountPatience = 10 * time.Second

func recoverMount(ctx context.Context, offered disk, mount string) error {
	answered := make(chan error, 1)
	go func() { answered <- errorOf(offered.list(mount)) }()
	select {
	case err := <-answered:
		if err != nil {
			return ifReachable(err)
		}
		return recoverBelow(ctx, offered, mount, pointerDepth-1-strings.Count(mount, "/"))
	case <-time.After(mountPatience):
		return fmt.Errorf("%s does not answer, so any unfinished copy there waits for the next to its name", mount)
	}
}

func recoverBelow(ctx context.Context, offered disk, folder string, depth int) error {
	entries, failures := readDir(offered.root.FS(), folder)
	if folder != "." && (isReadOnly(failures) || errors.Is(failures, fs.ErrNotExist)) {
		return nil
	}
	descend := depth > 0 && isReadOnly(offered.checkWritable(folder))
	for _, e := range entries {
		switch name := path.Join(folder, e.Name()); {
		case mergingName.MatchString(e.Name()) && strings.Contains(e.Name(), pointerSuffix):
			failures = errors.Join(failures, followPointer(ctx, offered, name))
		case descend && e.IsDir():
			failures = errors.Join(failures, recoverBelow(ctx, offered, name, depth-1))
		}
	}
	return failures
}

func followPointer(ctx context.Context, offered disk, pointer string) error {
	text, err := offered.readFile(pointer)
	if err != nil {
		return err
	}
	if holder, to, _ := strings.Cut(string(text), " "); path.Base(pointer) == hidden(mergingPrefix, to)+pointerSuffix {
		places, err := findMerges(offered, to, holder)
		if err != nil {
			return err
		}
		for _, place := range places {
			c, err := newClaim(ctx, offered, place)
			if err != nil {
				return err
			}
			c.release()
			c.close()
		}
	}
	return offered.remove(pointer)
}

// findMerges returns a destination that has a merge beside it. Otherwise a folder above it was moved, and it returns those of that name that have.
func findMerges(offered disk, to, holder string) (places []string, err error) {
	try := func(folder string) error {
		top, err := offered.look(path.Join(folder, hidden(mergingPrefix, path.Base(to))))
		if top != nil {
			places = append(places, path.Join(folder, path.Base(to)))
		}
		return err
	}
	if err := ifReachable(try(path.Dir(to))); err != nil || places != nil {
		return places, err
	}
	if same, err := offered.identify(path.Dir(to)); ifReachable(err) != nil || fmt.Sprint(identity(same)) == holder { // only the pointer was left
		return nil, err
	}
	err = offered.searchAround(to, try)
	if err == nil && places == nil {
		offered.watch.Warn(fmt.Errorf("the folder that held %s has gone; if it was moved, the old files are in its %s", to, hidden(mergingPrefix, path.Base(to))))
	}
	return places, err
}

// searchLimit is about how many names are read in search of a folder that has been moved.
const searchLimit = 100_000

// searchAround visits folders breadth first, from those on the way to a path. It follows no link, and leaves out Braid's own.
func (d disk) searchAround(name string, visit func(folder string) error) error {
	var queue []string
	for name != "." {
		name = path.Dir(name)
		queue = append(queue, name)
	}
	way := slices.Clone(queue)
	for read := 0; len(queue) > 0 && read < searchLimit; queue = queue[1:] {
		var entries []fs.DirEntry
		err := d.with(queue[0], unix.O_DIRECTORY, 0, func(f *os.File) (err error) {
			entries, err = f.ReadDir(0)
			return err
		})
		read += len(entries)
		for _, e := range entries {
			if ifReachable(err) != nil || !e.IsDir() || mergingName.MatchString(e.Name()) || partialName.MatchString(e.Name()) {
				continue
			}
			folder := path.Join(queue[0], e.Name())
			err = visit(folder)
			if !slices.Contains(way, folder) {
				queue = append(queue, folder)
			}
		}
		if ifReachable(err) != nil {
			return err
		}
	}
	return nil
}

// ifReachable drops the error that a path leads nowhere, out of the offered folder, or to another user's files.
func ifReachable(err error) error {
	if errno, ok := errors.AsType[unix.Errno](err); !ok || errno == unix.ENOTDIR || errno == unix.ELOOP || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return ifThere(err)
}

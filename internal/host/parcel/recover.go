package parcel

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// A pointer, .braid-merging-HASH.path, names a merge's destination. It is in the first folder on the way there that the process may write.
// That is at most pointerDepth below the offered one, so that Recover need not search a large tree of other users' files.
const pointerSuffix, pointerDepth = ".path", 2

func isReadOnly(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS)
}

// pointers returns the places for this merge's pointer, highest first.
func (m *merge) pointers() (names []string) {
	parts := strings.Split(m.to, "/")
	for depth := range min(len(parts), pointerDepth+1) {
		names = append(names, path.Join(path.Join(parts[:depth]...), hidden(mergingPrefix, m.to)+pointerSuffix))
	}
	return names
}

func (m *merge) writePointer() (err error) {
	for _, pointer := range m.pointers() {
		err = m.offered.writeFile(pointer, []byte(m.to))
		if !isReadOnly(err) {
			return err
		}
	}
	return fmt.Errorf("a copy into %s could not be undone after a restart; copy to a new name, or offer a folder that the agent may write: %w", m.to, err)
}

// Recover undoes the merges within root that a process had not finished when it ended.
// Its error also names any old files that it kept apart, because others have written the folder since.
func Recover(ctx context.Context, root *os.Root) error {
	var warnings error
	err := recoverBelow(ctx, disk{root, &Watch{Warn: func(err error) { warnings = errors.Join(warnings, err) }}}, ".", pointerDepth)
	return errors.Join(err, warnings)
}

func recoverBelow(ctx context.Context, offered disk, folder string, depth int) error {
	entries, failures := readDir(offered.root.FS(), folder)
	if folder != "." && (isReadOnly(failures) || errors.Is(failures, fs.ErrNotExist)) {
		return nil
	}
	descend := depth > 0 && isReadOnly(offered.with(folder, unix.O_DIRECTORY, 0, func(f *os.File) error {
		return unix.Faccessat(int(f.Fd()), ".", unix.W_OK, unix.AT_EACCESS)
	}))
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
	to, err := offered.readFile(pointer)
	if err != nil {
		return err
	}
	if path.Base(pointer) == hidden(mergingPrefix, string(to))+pointerSuffix {
		c, err := newClaim(ctx, offered, string(to))
		if err != nil {
			return err
		}
		c.release()
		c.close()
	}
	return offered.remove(pointer)
}

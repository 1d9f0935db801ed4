package parcel

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"syscall"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The names that a receiver makes.
var (
	partialName = regexp.MustCompile(`^` + regexp.QuoteMeta(partialPrefix) + `[0-9a-f]{16}$`)
	tryName     = regexp.MustCompile(`^` + tryPrefix + `(-[0-9a-f]{16}){0,2}$`)
	orderName   = regexp.MustCompile(`^` + regexp.QuoteMeta(orderPrefix) + `[0-9]+$`)
	historyFile = regexp.MustCompile(`^[0-9a-f]{16}(\.new)?$`)
	mergingName = regexp.MustCompile(`^` + regexp.QuoteMeta(mergingPrefix) + `[0-9a-f]{16}`)
)

// localKinds are the file systems that no other machine writes, so that their cache is never stale.
var localKinds = []int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}

// ForgetRemote reports whether another machine may write a file, and if so drops what is cached of it.
func ForgetRemote(f *os.File) bool {
	var kind unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &kind) == nil && slices.Contains(localKinds, kind.Type) {
		return false
	}
	dropCache(f)
	return true
}

// Source reads the files that were listed. Only Verify shows that they were of one version. Goroutines may share it.
type Source struct {
	layout
	fsys   fs.FS
	top    string
	stamps []uint64 // by entry
	remote bool     // some file is not on one of the localKinds
}

// List lists a file or a folder. A link to a file stands for that file. Any other special file is an error.
func List(ctx context.Context, fsys fs.FS, top string) (*Source, error) {
	s := &Source{fsys: fsys, top: top}
	err := s.add(ctx, ".", false)
	if err == nil {
		s.Place = placeOf(fsys, top, s.Entries[0].Mode.IsDir())
		s.layout, err = layOut(s.Manifest)
	}
	return s, err
}

// placeOf hashes a folder's inode number, or a file's name and the inode number of its folder. It is 0 if that is not known.
func placeOf(fsys fs.FS, name string, isDir bool) uint64 {
	file := ""
	if !isDir {
		name, file = path.Dir(name), path.Base(name)
	}
	if info, err := fs.Stat(fsys, name); err == nil {
		if s, ok := info.Sys().(*syscall.Stat_t); ok {
			return xxh3.HashStringSeed(file, s.Ino)
		}
	}
	return 0
}

func (s *Source) add(ctx context.Context, within string, link bool) error {
	name := path.Join(s.top, within)
	var info fs.FileInfo
	err := outlastShortage(func() (err error) {
		info, err = fs.Stat(s.fsys, name)
		return cmp.Or(context.Cause(ctx), err)
	})
	switch {
	case !utf8.ValidString(name):
		return fmt.Errorf("%q: a name must be UTF-8", name)
	case err != nil:
		return err
	case len(s.Entries) == maxEntries:
		return fmt.Errorf("%s has over %d files; copy it in parts", s.top, maxEntries)
	case !info.Mode().IsRegular() && (link || !info.IsDir()):
		return fmt.Errorf("%s is not a file, a link to a file, or a folder", name)
	}
	s.stamps, s.Stamp = append(s.stamps, stamp(info)), addStamp(s.Stamp, within, stamp(info))
	if _, onDisk := info.Sys().(*syscall.Stat_t); !onDisk {
		s.Stamp = rand.Uint64() // nothing shows that an earlier copy was of the same bytes
	}
	if !info.IsDir() {
		s.Entries = append(s.Entries, Entry{within, info.Mode().Perm(), info.Size()})
		return s.checkEnd(len(s.Entries) - 1)
	}
	s.Entries = append(s.Entries, Entry{Path: within, Mode: info.Mode().Perm() | fs.ModeDir})
	children, err := readDir(s.fsys, name)
	for _, child := range children {
		if err == nil && !(child.IsDir() && isReceivers(s.fsys, path.Join(name, child.Name()))) {
			err = s.add(ctx, path.Join(within, child.Name()), child.Type() == fs.ModeSymlink)
		}
	}
	return err
}

func readDir(fsys fs.FS, name string) (children []fs.DirEntry, err error) {
	err = outlastShortage(func() (err error) {
		children, err = fs.ReadDir(fsys, name)
		return err
	})
	return children, err
}

// isReceivers reports whether a folder is one in which a Landing builds a copy or keeps histories, and holds nothing else.
func isReceivers(fsys fs.FS, folder string) bool {
	isOrder := orderName.MatchString(path.Base(folder))
	if !isOrder && !partialName.MatchString(path.Base(folder)) {
		return false
	}
	children, err := readDir(fsys, folder)
	return ifThere(err) == nil && !slices.ContainsFunc(children, func(child fs.DirEntry) bool {
		if isOrder {
			return !historyFile.MatchString(child.Name())
		}
		return child.Name() != lockName && !(child.IsDir() && tryName.MatchString(child.Name()))
	})
}

// checkEnd fails if a file goes on past its size, as those in /proc do. It also drops what is cached of a remote one.
func (s *Source) checkEnd(entry int) error {
	var beyond int
	err := s.use(entry, func(r io.ReaderAt) error {
		if f, ok := r.(*os.File); ok && ForgetRemote(f) {
			s.remote = true
		}
		beyond, _ = r.ReadAt(make([]byte, 1), s.Entries[entry].Size)
		return nil
	})
	if err == nil && beyond > 0 {
		return fmt.Errorf("%s holds more than the %d bytes that are its size; copy it to a disk first", s.name(entry), s.Entries[entry].Size)
	}
	return err
}

// stamp changes with most writes to a file. It need not with a store to a mapping, on a coarse clock, or behind a cache.
func stamp(info fs.FileInfo) uint64 {
	b := wire.AppendU64s(nil, uint64(info.Mode()))
	if info.IsDir() {
		return xxh3.Hash(b)
	}
	b = wire.AppendU64s(b, uint64(info.Size()), uint64(info.ModTime().UnixNano()))
	if s, ok := info.Sys().(*syscall.Stat_t); ok {
		b = wire.AppendU64s(b, s.Ino) // not its ctime, which a new hard link moves
	}
	return xxh3.Hash(b)
}

// addStamp adds an entry to a manifest's stamp.
func addStamp(all uint64, within string, stamp uint64) uint64 {
	return xxh3.Hash(wire.AppendU64s([]byte(within), all, stamp))
}

func (s *Source) name(entry int) string { return path.Join(s.top, s.Entries[entry].Path) }

func changed(name string) error { return fmt.Errorf("%s changed while it was being copied", name) }

// use reads a file, and fails if that no longer has its stamp.
func (s *Source) use(entry int, read func(io.ReaderAt) error) error {
	name := s.name(entry)
	return outlastShortage(func() error {
		f, err := s.fsys.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		r, ok := f.(io.ReaderAt)
		if !ok {
			return fmt.Errorf("%s is no io.ReaderAt", name)
		}
		unread := read(r)
		switch info, err := f.Stat(); { // afterwards, so that it shows any write that the read could have seen
		case err != nil:
			return err
		case stamp(info) != s.stamps[entry]:
			return changed(name)
		case unread != nil:
			return fmt.Errorf("read %s: %w", name, unread)
		}
		return nil
	})
}

// ReadAt implements io.ReaderAt, within Size.
func (s *Source) ReadAt(p []byte, offset int64) (int, error) {
	return s.split(p, offset, func(i int, part []byte, at int64) error {
		return s.use(i, func(r io.ReaderAt) error { return transfer.ReadFull(r, part, int(at)) })
	})
}

// Verify reads and lists everything again, once all has been read and has that digest. If nothing
// differs, the source was exactly that between the two readings, whatever its times say.
func (s *Source) Verify(ctx context.Context, read transfer.Digest) error {
	if s.remote { // or the second reading would come from the cache
		if err := s.listAgain(ctx); err != nil {
			return err
		}
	}
	again, err := DigestOf(ctx, s, s.Size())
	if err == nil {
		err = s.listAgain(ctx)
	}
	if err == nil && again != read {
		return changed(s.top)
	}
	return err
}

func (s *Source) listAgain(ctx context.Context) error {
	now, err := List(ctx, s.fsys, s.top)
	if err != nil {
		return err
	}
	if len(now.Entries) != len(s.Entries) {
		return changed(s.top)
	}
	for i, e := range s.Entries {
		if now.Entries[i] != e || now.stamps[i] != s.stamps[i] {
			return changed(s.name(i))
		}
	}
	return nil
}

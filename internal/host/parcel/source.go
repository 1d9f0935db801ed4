package parcel

import (
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Source reads files as they were when they were listed, or fails. Goroutines may share it.
type Source struct {
	// Unsettled means that some file may have been open for writing. A store to its mapping would change it, and not its times.
	Unsettled bool

	layout
	fsys   fs.FS
	top    string
	stamps []uint64 // by entry
}

// List lists a file or a folder. A link to a file stands for that file. Any other special file is an error.
func List(fsys fs.FS, top string) (*Source, error) {
	s := &Source{fsys: fsys, top: top}
	var m Manifest
	var add func(within string, link bool) error
	add = func(within string, link bool) error {
		name := path.Join(top, within)
		info, err := fs.Stat(fsys, name)
		switch {
		case !utf8.ValidString(name):
			return fmt.Errorf("%q: a name must be UTF-8", name)
		case err != nil:
			return err
		case len(m.Entries) == maxEntries:
			return fmt.Errorf("%s has over %d files; copy it in parts", top, maxEntries)
		case info.Mode().IsRegular():
			m.Entries, s.stamps = append(m.Entries, Entry{within, info.Mode().Perm(), info.Size()}), append(s.stamps, stamp(info))
			m.Stamp = xxh3.Hash(wire.AppendU64s([]byte(within), m.Stamp, stamp(info)))
			if _, onDisk := info.Sys().(*syscall.Stat_t); !onDisk {
				m.Stamp = rand.Uint64() // nothing shows that an earlier copy was of the same bytes
			}
			s.Unsettled = s.Unsettled || !settled(fsys, name)
			return nil
		case link || !info.IsDir():
			return fmt.Errorf("%s is not a file, a link to a file, or a folder", name)
		}
		m.Entries, s.stamps = append(m.Entries, Entry{Path: within, Mode: info.Mode().Perm() | fs.ModeDir}), append(s.stamps, 0)
		m.Stamp = xxh3.HashStringSeed(within, m.Stamp)
		children, err := fs.ReadDir(fsys, name)
		for _, child := range children {
			if err == nil && !(child.IsDir() && strings.HasPrefix(child.Name(), partialPrefix)) {
				err = add(path.Join(within, child.Name()), child.Type() == fs.ModeSymlink)
			}
		}
		return err
	}
	err := add(".", false)
	if err == nil {
		s.layout, err = layOut(m)
	}
	return s, err
}

// settled reports whether nothing has a file open for writing, which is when the kernel grants a lease on it.
func settled(fsys fs.FS, name string) bool {
	opened, err := fsys.Open(name)
	if err != nil {
		return false
	}
	defer opened.Close() // which ends the lease
	f, onDisk := opened.(*os.File)
	if onDisk {
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	}
	return onDisk && err == nil
}

// stamp changes with any other write to a file, even if its time is then set back.
func stamp(info fs.FileInfo) uint64 {
	b := wire.AppendU64s(nil, uint64(info.Size()), uint64(info.ModTime().UnixNano()))
	if s, ok := info.Sys().(*syscall.Stat_t); ok {
		b = wire.AppendU64s(b, s.Ino, uint64(s.Ctim.Nano()))
	}
	return xxh3.Hash(b)
}

// ReadAt implements io.ReaderAt, within Size.
func (s *Source) ReadAt(p []byte, offset int64) (int, error) {
	return s.split(p, offset, func(i int, part []byte, at int64) error {
		name := path.Join(s.top, s.Entries[i].Path)
		f, err := s.fsys.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		r, ok := f.(io.ReaderAt)
		if !ok {
			return fmt.Errorf("%s is no io.ReaderAt", name)
		}
		n, unread := r.ReadAt(part, at)
		switch info, err := f.Stat(); { // afterwards, so that it shows any write that the read could have seen
		case err != nil:
			return err
		case stamp(info) != s.stamps[i]:
			return fmt.Errorf("%s changed while it was being copied", name)
		case n < len(part):
			return fmt.Errorf("read %s: %w", name, unread)
		}
		return nil
	})
}

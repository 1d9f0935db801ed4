package parcel

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/wire"
)

// shortagePatience is how long an operation waits for a free file descriptor.
const shortagePatience = time.Minute

// IsShortage reports whether an error is a lack of file descriptors.
func IsShortage(err error) bool { return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) }

// outlastShortage repeats an operation while it fails for lack of file descriptors.
func outlastShortage(operation func() error) error {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := operation(); !IsShortage(err) || time.Since(began) >= shortagePatience {
			return err
		}
	}
}

// Watch tells a disk that hangs from one that is slow. Its zero value is ready, and goroutines may share it.
type Watch struct {
	Warn  func(error)  // if set, it is told of old files that were kept apart when an earlier copy was undone, or could not be deleted
	Fault func() error // in tests, it comes before each operation, and may fail it

	mu      sync.Mutex
	pending int
	since   time.Time // when an operation last ended, or the only one began
}

// Do does one short operation on the disk.
func (w *Watch) Do(operation func() error) error {
	w.count(1)
	defer w.count(-1)
	return outlastShortage(func() error {
		if w.Fault != nil {
			if err := w.Fault(); err != nil {
				return err
			}
		}
		return operation()
	})
}

func (w *Watch) count(more int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if more < 0 || w.pending == 0 {
		w.since = time.Now()
	}
	w.pending += more
}

// Stalled returns for how long operations have been waiting, with none ending.
func (w *Watch) Stalled() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pending == 0 {
		return 0
	}
	return time.Since(w.since)
}

// disk is an open folder, in which every operation is watched.
type disk struct {
	root  *os.Root
	watch *Watch
}

// with uses a file, and closes it.
func (d disk) with(name string, flags int, mode fs.FileMode, use func(*os.File) error) error {
	return d.watch.Do(func() error {
		f, err := d.root.OpenFile(name, flags, mode)
		if err != nil {
			return err
		}
		return cmp.Or(use(f), f.Close())
	})
}

// look describes what has a name, without following a link. It returns nil if nothing has.
func (d disk) look(name string) (info fs.FileInfo, err error) {
	err = d.watch.Do(func() (err error) {
		info, err = d.root.Lstat(name)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return info, err
}

// statFolder says more of a folder than look does.
func (d disk) statFolder(name string) (s unix.Statx_t, err error) {
	err = d.with(name, unix.O_PATH|unix.O_DIRECTORY, 0, func(f *os.File) error {
		return ifSupported(os.NewSyscallError("statx", unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_MNT_ID, &s)))
	})
	return s, err
}

// folderInfo adds a folder's birth time, since a new folder often gets a deleted one's inode number.
type folderInfo struct {
	fs.FileInfo
	born, device uint64
}

// identity tells a folder from others, and a file from others and from its own later versions. It is 0 for nothing.
func identity(info fs.FileInfo) uint64 {
	switch {
	case info == nil:
		return 0
	case info.IsDir():
		return xxh3.Hash(wire.AppendU64s(nil, info.Sys().(*syscall.Stat_t).Ino, info.(folderInfo).born))
	}
	return stamp(info)
}

// identify is look, with all that identity needs.
func (d disk) identify(name string) (fs.FileInfo, error) {
	info, err := d.look(name)
	if info == nil || !info.IsDir() {
		return info, err
	}
	s, err := d.statFolder(name)
	return folderInfo{info, uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec), unix.Mkdev(s.Dev_major, s.Dev_minor)}, ifThere(err)
}

// is reports whether info describes the open folder itself.
func (d disk) is(info fs.FileInfo) (bool, error) {
	own, err := d.look(".")
	return os.SameFile(own, info), err
}

// openFolder opens what identify has found, or fails with fs.ErrNotExist if that has lost the name since.
func (d disk) openFolder(name string, found fs.FileInfo) (root *os.Root, err error) {
	if err := d.watch.Do(func() (err error) {
		root, err = d.root.OpenRoot(name)
		return err
	}); err != nil {
		return nil, err
	}
	if same, err := (disk{root, d.watch}).is(found.(folderInfo).FileInfo); !same {
		root.Close()
		return nil, cmp.Or(err, fs.ErrNotExist)
	}
	return root, nil
}

func (d disk) list(folder string) (names []string, err error) {
	err = d.with(folder, unix.O_DIRECTORY, 0, func(f *os.File) (err error) {
		names, err = f.Readdirnames(0)
		return err
	})
	return names, err
}

func (d disk) checkWritable(folder string) error {
	return d.with(folder, unix.O_DIRECTORY, 0, func(f *os.File) error {
		return unix.Faccessat(int(f.Fd()), ".", unix.W_OK, unix.AT_EACCESS)
	})
}

func (d disk) mkdir(name string, mode fs.FileMode) error {
	return d.watch.Do(func() error { return d.root.Mkdir(name, mode) })
}

func (d disk) rename(from, to string) error {
	return d.watch.Do(func() error { return d.root.Rename(from, to) })
}

// removeIfEmpty removes nothing but an empty folder.
func (d disk) removeIfEmpty(name string) error {
	err := d.with(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY, 0, func(f *os.File) error {
		return os.NewSyscallError("rmdir", unix.Unlinkat(int(f.Fd()), path.Base(name), unix.AT_REMOVEDIR))
	})
	if errors.Is(err, fs.ErrExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return ifThere(err)
}

// remove removes a file or an empty folder, if it is there.
func (d disk) remove(name string) error {
	return ifThere(d.watch.Do(func() error { return d.root.Remove(name) }))
}

// removeAll is os.RemoveAll in short operations.
func (d disk) removeAll(name string) error {
	info, err := d.look(name)
	if info == nil {
		return err
	}
	if info.IsDir() {
		var children []string
		children, err = d.list(name)
		for _, child := range children {
			err = cmp.Or(err, d.removeAll(path.Join(name, child)))
		}
	}
	return cmp.Or(ifThere(err), d.remove(name))
}

// isHeldOpen reports whether removeAll failed as it does on NFS and FUSE, which keep a deleted file in its folder while it is open.
func isHeldOpen(err error) bool { return errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENOTEMPTY) }

// writeFile makes a small file, which is whole and synced before it has its name.
func (d disk) writeFile(name string, data []byte) error {
	return d.makeFile(name, func(f *os.File) error { return errorOf(f.Write(data)) })
}

func (d disk) makeFile(name string, fill func(*os.File) error) error {
	err := d.with(name+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600, func(f *os.File) error {
		return cmp.Or(fill(f), f.Sync())
	})
	if err == nil {
		err = d.rename(name+".new", name)
	}
	if err != nil {
		return cmp.Or(err, d.remove(name+".new"))
	}
	return d.syncFolders(path.Dir(name))
}

func (d disk) readFile(name string) (data []byte, err error) {
	err = d.watch.Do(func() (err error) {
		data, err = d.root.ReadFile(name)
		return err
	})
	return data, err
}

func (d disk) syncFolders(names ...string) error {
	for _, name := range names {
		if err := d.with(name, unix.O_DIRECTORY, 0, func(f *os.File) error { return ifSupported(f.Sync()) }); err != nil {
			return err
		}
	}
	return nil
}

// ifSupported drops the error of a file system that has no such operation.
func ifSupported(err error) error {
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// ifThere drops the error that a name does not exist.
func ifThere(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

package runstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// An open file loses its path when its directory is emptied, or a volume is mounted there or again. The next life would not see
// what is written to it. A file that has taken the path may be older, so it is never read: the open one is copied there.

// ReplacedSuffix ends the name of a file that had taken the path of the open one. Only the last is kept.
const ReplacedSuffix = ".replaced"

var errDisplaced = errors.New("its file has been removed or replaced")

func checkPath(path string, open os.FileInfo) error {
	there, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || (err == nil && !os.SameFile(there, open)) {
		return errDisplaced
	}
	return nil
}

// regainPath tries to, if the path is known to be lost. Until it succeeds nothing is written.
func (s *Store) regainPath() {
	if s.displaced != nil && s.db != nil && !s.writer.hangs() {
		s.displaced = s.moveToPath()
	}
}

func (s *Store) moveToPath() error {
	size, err := s.size()
	if err != nil {
		return err
	}
	db, file, isBack := s.db, s.file, false
	err = s.writer.run(func() error {
		there, _ := os.Stat(s.path)
		isBack = os.SameFile(there, file)
		if isBack {
			return nil
		}
		return createFile(s.path, func(temporary string) error {
			if err := writeMapping(temporary, db.Info().Data, uintptr(size)); err != nil {
				return err
			}
			return setAsideUnused(s.path)
		})
	})
	if err != nil || isBack {
		return err
	}
	s.db = nil
	if err := s.openFile(false); err != nil {
		s.db, s.file = db, file
		return err
	}
	s.unwritable = nil
	go guarded(db.Close) // its disk may never answer again
	return nil
}

// writeMapping copies from memory, since the file's own disk may have gone.
func writeMapping(path string, start, size uintptr) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for done := uintptr(0); done < size; {
		n, _, errno := unix.Syscall(unix.SYS_WRITE, file.Fd(), start+done, size-done)
		if errno == unix.EFAULT {
			return fmt.Errorf("%w: it has lost its path, and cannot be read", errDamaged)
		}
		if errno != 0 {
			return &fs.PathError{Op: "write", Path: path, Err: errno}
		}
		done += n
	}
	return file.Sync()
}

func setAsideUnused(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EWOULDBLOCK {
		return inUse(path)
	}
	return os.Rename(path, path+ReplacedSuffix)
}

func inUse(path string) error { return fmt.Errorf("another process has %s open", path) }

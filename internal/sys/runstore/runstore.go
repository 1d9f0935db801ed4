// Package runstore is the file in which a relay keeps the runs of jobs: a panel.Storage on bbolt.
//
// No state of the file or its disk makes it panic. A damaged file is set aside, and an empty one takes its place. One that
// cannot be written, or hangs when it is (writer.go), is still read.
// One that cannot be read, or has a newer format, is left alone, and the store is empty meanwhile.
// format.go has the layout, and verify.go the checks that a file must pass when it is opened.
package runstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/sys/config"
)

const (
	// DamagedSuffix ends the name of a file that has been set aside. Only the last is kept.
	DamagedSuffix = ".damaged"
	// lockPatience is ample for a process that was killed to let go of the file.
	lockPatience = 200 * time.Millisecond
	// shedEvery is after how many transactions the pages that they read are left to the kernel's cache. So the relay's memory does not grow with the file.
	shedEvery = 64
	// leastRoom is the free space below which a disk is called full: a few transactions' worth.
	leastRoom = 256 << 10
)

var errDamaged = errors.New("the file is damaged")

// Store is one file. It is not safe for concurrent use.
type Store struct {
	// OnDamage, if set, is told why a file is set aside.
	OnDamage func(error)

	path         string
	db           *bbolt.DB // nil while there is no file that can be read
	unwritable   error     // why db is nil or read-only
	ignored      bool      // the file is damaged, and has yet to be set aside
	transactions int
	writer       writer
}

// New returns the store at a path. Its first transaction opens the file, or creates it and its directory.
func New(path string) *Store { return &Store{path: path} }

// Close closes the file.
func (s *Store) Close() {
	if s.db != nil && !s.writer.hangs() {
		_ = guarded(s.db.Close) // all has been synced
	}
	s.db = nil
}

// Update implements panel.Storage.
func (s *Store) Update(do func(panel.Tx)) error {
	if s.transactions == 0 {
		s.open()
	}
	s.transactions++
	err := s.transact(do)
	if err != nil && err == s.unwritable && !s.writer.hangs() && (s.db == nil || unix.Access(s.path, unix.W_OK) == nil) {
		blind := s.db == nil
		if found := s.open(); found && blind {
			return panel.ErrSwapped
		}
		err = s.transact(do)
	}
	if !errors.Is(err, errDamaged) {
		return err
	}
	s.ignore(err)
	s.open()
	return errors.Join(panel.ErrSwapped, err)
}

func (s *Store) transact(do func(panel.Tx)) error {
	t := &transaction{refusal: s.unwritable}
	if s.db == nil {
		do(t)
		return t.err
	}
	if s.writer.hangs() {
		t.refusal = errHung
	}
	tx, err := s.begin(t.refusal == nil)
	if err != nil {
		return err
	}
	t.err = t.load(tx)
	do(t)
	if t.refusal == nil && s.transactions%shedEvery == 1 {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.db.Info().Data, uintptr(tx.Size()), unix.MADV_DONTNEED) // it is only advice
	}
	if t.err == nil && t.written {
		t.err = s.writer.run(func() error { return commit(tx, t.sum) })
		if t.err == errHung {
			return errHung // and the transaction is still the writer's
		}
	}
	s.end(tx)
	return t.err
}

// begin and end let go of a database that has panicked while it held its locks, since closing it would wait for ever.
func (s *Store) begin(writable bool) (tx *bbolt.Tx, err error) {
	err = guarded(func() (err error) {
		tx, err = s.db.Begin(writable)
		return err
	})
	if err != nil {
		s.db = nil
		return nil, errors.Join(errDamaged, err)
	}
	return tx, nil
}

func (s *Store) end(tx *bbolt.Tx) {
	if errors.Is(guarded(tx.Rollback), errDamaged) { // after a commit it does nothing
		s.db = nil
	}
}

// guarded turns into errDamaged what bbolt does with a bad page, and what the kernel does with one that it cannot read.
func guarded(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return do()
}

func (s *Store) ignore(damage error) {
	s.Close()
	s.ignored = true
	if s.OnDamage != nil {
		s.OnDamage(damage)
	}
}

// open gets what access it can, and reports whether that is to a file that was already there.
func (s *Store) open() (found bool) {
	s.Close()
	if !s.ignored {
		s.unwritable = s.openFile(false)
		if errors.Is(s.unwritable, fs.ErrPermission) || errors.Is(s.unwritable, syscall.EROFS) {
			if err := s.openFile(true); err != nil {
				s.unwritable = err
			}
		}
		if errors.Is(s.unwritable, errDamaged) {
			s.ignore(s.unwritable)
		}
	}
	if !s.ignored && !errors.Is(s.unwritable, fs.ErrNotExist) {
		return s.db != nil
	}
	s.unwritable = nil
	if err := s.create(); err != nil {
		s.unwritable = errors.New(err.Error()) // even if it is damage, there is nothing more to set aside
	}
	return false
}

func (s *Store) openFile(readOnly bool) error {
	var file *os.File
	options := &bbolt.Options{Timeout: lockPatience, ReadOnly: readOnly, PreLoadFreelist: true}
	options.OpenFile = func(path string, flags int, _ os.FileMode) (_ *os.File, err error) {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 { // bbolt would fill it in where it is
			return nil, errors.New("it is empty")
		}
		file, err = os.OpenFile(path, flags&^os.O_CREATE, 0)
		if err == nil {
			checkFreeLists(file)
		}
		return file, err
	}
	err := guarded(func() (err error) {
		s.db, err = bbolt.Open(s.path, 0, options)
		return err
	})
	errno, system := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		err = s.verify(file)
	case errors.Is(err, bolterrors.ErrTimeout):
		err = fmt.Errorf("another process has %s open", s.path)
	case errors.Is(err, bolterrors.ErrVersionMismatch):
		err = s.newer()
	case !system || errno == syscall.EIO:
		file.Close() // which bbolt has not, if it panicked
		err = fmt.Errorf("%w: %v", errDamaged, err)
	}
	if err != nil {
		s.Close()
	}
	return err
}

func (s *Store) newer() error {
	return fmt.Errorf("a newer release wrote %s, in a format after %d, so it is left as it is", s.path, Format)
}

// create sets aside a file that is damaged, and makes an empty one.
func (s *Store) create() error {
	if s.ignored {
		if err := os.Rename(s.path, s.path+DamagedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.ignored = false
	}
	if err := s.writer.run(func() error { return createFile(s.path) }); err != nil {
		return err
	}
	return s.openFile(false)
}

// createFile writes under another name, and then renames, so that no power cut leaves half a file.
func createFile(path string) error {
	dir, temporary := filepath.Dir(path), path+".new"
	if err := config.MakeFolder(dir); err != nil {
		return err
	}
	_ = os.Remove(temporary) // if one was left and cannot be removed, the next call says so
	defer os.Remove(temporary)
	db, err := bbolt.Open(temporary, 0o600, &bbolt.Options{Timeout: lockPatience})
	if err == nil {
		err = errors.Join(db.Update(writeFormat), db.Close())
	}
	if err == nil {
		err = os.Rename(temporary, path)
	}
	if err != nil {
		return err
	}
	return config.SyncFolder(dir)
}

// Inspect returns what would make the next write fail or be lost, as far as that shows without one, and whether a damaged file has been set aside.
func (s *Store) Inspect() (setAside bool, err error) {
	if s.writer.hangs() {
		return false, errHung
	}
	_, err = os.Lstat(s.path + DamagedSuffix)
	setAside = err == nil
	if s.db == nil {
		return setAside, s.unwritable
	}
	if err := unix.Access(s.path, unix.W_OK); err != nil {
		return setAside, fmt.Errorf("%s: %w", s.path, err)
	}
	var disk unix.Statfs_t
	if unix.Statfs(s.path, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < leastRoom {
		return setAside, fmt.Errorf("%s: %w", s.path, syscall.ENOSPC)
	}
	return setAside, nil
}

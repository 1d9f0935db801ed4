// Package runstore is the file in which a relay keeps the runs of jobs: a panel.Storage on bbolt.
//
// No state of the file or its disk makes it panic. A damaged file is set aside, and an empty one takes its place. One that
// cannot be written, or hangs when it is (writer.go), is still read.
// One that cannot be read, or hangs when it first is (preload.go), or has a newer format, is left alone, and the store is empty meanwhile.
// One that loses its path is written there again (path.go). Its pages stay in memory (pin.go).
// anchor.go keeps the mark of its last write off the disk. format.go has the layout, and verify.go the checks that a file must pass when it is opened.
package runstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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
	// leastRoom is the free space below which a disk is called full: a few transactions' worth.
	leastRoom = 256 << 10
)

var errDamaged = errors.New("the file is damaged")

// Store is one file. It is not safe for concurrent use.
type Store struct {
	// OnDamage, if set, is told why a file is set aside.
	OnDamage func(error)

	path       string
	file       os.FileInfo // the one that db has open
	displaced  error       // why that is not the one at the path
	lastID     int         // of the last transaction that is known to be in it
	db         *bbolt.DB   // nil while there is no file that can be read
	unwritable error       // why db is nil or read-only
	ignored    bool        // the file is damaged, and has yet to be set aside
	used       bool
	preloader  preloader
	writer     writer
	inspector  writer // apart, since its speed says nothing of a write's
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
	if !s.used {
		s.open()
	}
	s.used = true
	s.regainPath()
	err := s.transact(do)
	if err == errDisplaced { // after it had committed, so the copy has it
		s.displaced = err
		s.regainPath()
		err = s.displaced
	}
	if err != nil && err == s.unwritable && !s.writer.hangs() && (s.db == nil || s.mayReopen()) {
		blind, before := s.db == nil, s.file
		if found := s.open(); found == blind || (found && !os.SameFile(before, s.file)) {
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

// mayReopen reports whether a file that is open for reading has become writable.
func (s *Store) mayReopen() bool {
	return unix.Access(s.path, unix.W_OK) == nil && checkPath(s.path, s.file) == nil
}

func (s *Store) transact(do func(panel.Tx)) error {
	t := &transaction{refusal: cmp.Or(s.displaced, s.unwritable)}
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
	if t.err != nil || !t.written {
		s.end(tx)
		return t.err
	}
	file := s.file
	err = s.writer.run(func() error { return cmp.Or(commit(tx, t.sum), checkPath(s.path, file)) })
	if err == errHung {
		return errHung // and the transaction is still the writer's
	}
	s.end(tx)
	if err == nil {
		_, err = s.size() // which pins the pages that it has added
	}
	return err
}

func (s *Store) size() (int64, error) {
	tx, err := s.begin(false)
	if err != nil {
		return 0, err
	}
	defer s.end(tx)
	return tx.Size(), nil
}

// begin and end let go of a database that has panicked while it held its locks, since closing it would wait for ever.
func (s *Store) begin(writable bool) (tx *bbolt.Tx, err error) {
	err = guarded(func() (err error) {
		if !s.writer.hangs() { // that write may move the mapping, until this transaction has begun
			s.pin(int64(metaPages * s.db.Info().PageSize))
		}
		tx, err = s.db.Begin(writable)
		return err
	})
	if err != nil {
		s.db = nil
		return nil, errors.Join(errDamaged, err)
	}
	id := tx.ID()
	if writable {
		id--
	}
	if id < s.lastID {
		s.end(tx)
		return nil, fmt.Errorf("%w: an older one has been written over it", errDamaged)
	}
	s.lastID = id
	s.pin(tx.Size())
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
	s.displaced, s.lastID = nil, 0
	if s.file == nil && !s.preloader.load(s.path) {
		s.unwritable = panel.ErrUnread
		return false
	}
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
			_, _ = io.Copy(io.Discard, file) // into the cache, for the reason in pin.go; bbolt finds what cannot be read
			checkFreeLists(file)
			s.file, _ = file.Stat() // as that has just done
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
		err = inUse(s.path)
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
	if err := s.writer.run(func() error { return createFile(s.path, writeEmpty) }); err != nil {
		return err
	}
	return s.openFile(false)
}

func writeEmpty(path string) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockPatience})
	if err != nil {
		return err
	}
	return errors.Join(db.Update(writeFormat), db.Close())
}

// createFile writes under another name, and then renames, so that no power cut leaves half a file.
func createFile(path string, write func(temporary string) error) error {
	dir, temporary := filepath.Dir(path), path+".new"
	if err := config.MakeFolder(dir); err != nil {
		return err
	}
	_ = os.Remove(temporary) // if one was left and cannot be removed, the next call says so
	defer os.Remove(temporary)
	err := write(temporary)
	if err == nil {
		err = os.Rename(temporary, path)
	}
	if err != nil {
		return err
	}
	return config.SyncFolder(dir)
}

// Inspect returns what would make the next write fail, as far as that shows without one, and whether a damaged file has been set aside.
// If the file has lost its path, it is written there again.
func (s *Store) Inspect() (setAside bool, err error) {
	if s.writer.hangs() {
		return false, errHung
	}
	var found bool
	file := s.file
	err = s.inspector.run(func() error {
		_, err := os.Lstat(s.path + DamagedSuffix)
		found = err == nil
		return cmp.Or(checkPath(s.path, file), checkWritable(s.path))
	})
	switch {
	case err == errHung:
		return false, err
	case s.db == nil:
		return found, s.unwritable
	case err == errDisplaced || s.displaced != nil:
		s.displaced = errDisplaced
		s.regainPath()
		return found, s.displaced
	}
	return found, err
}

// checkWritable is a variable so that a test can make it hang.
var checkWritable = func(path string) error {
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var disk unix.Statfs_t
	if unix.Statfs(path, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < leastRoom {
		return fmt.Errorf("%s: %w", path, syscall.ENOSPC)
	}
	return nil
}

package config

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/braid-net/braid/internal/sys/pki"
)

const (
	publicMode = 0o644
	secretMode = 0o600
	folderMode = 0o700
)

// syncFile is a variable so that a test can see what a power cut would leave.
var syncFile = (*os.File).Sync

// replaceFile swaps in new contents at once, so that a node that is watching
// never reads half a file.
func replaceFile(path string, data []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	return writeWhole(path, data, publicMode)
}

// Lock waits until no other process is changing a directory, and keeps them out until unlock is called. Init takes it by itself.
func Lock(dir string) (unlock func()) {
	folder, err := os.Open(dir)
	if err != nil {
		return func() {} // so it cannot be changed either
	}
	for syscall.Flock(int(folder.Fd()), syscall.LOCK_EX) == syscall.EINTR { // some network file systems have no locks
	}
	return func() { folder.Close() }
}

// createFile writes a file that must not exist yet.
func createFile(path string, data []byte, mode fs.FileMode) error {
	if !missing(path) {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return writeWhole(path, data, mode)
}

// writeWhole leaves the path as it was or with all the data, whenever the process is killed or the power fails.
func writeWhole(path string, data []byte, mode fs.FileMode) error {
	temporary := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".new")
	_ = os.Remove(temporary) // if one was left and cannot be removed, the next call says so
	f, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	err = errors.Join(err, syncFile(f), f.Close())
	if err == nil {
		err = os.Rename(temporary, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary))
	}
	return SyncFolder(filepath.Dir(path))
}

// MakeFolder is os.MkdirAll, but lasts through a power cut.
func MakeFolder(path string) error {
	if !missing(path) {
		return nil
	}
	parent := filepath.Dir(path)
	if err := MakeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, folderMode); err != nil {
		return err
	}
	return SyncFolder(parent)
}

// SyncFolder makes the names in a folder last through a power cut.
func SyncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	err = syncFile(folder)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) { // some network file systems have no such thing
		return nil
	}
	return err
}

// readOrCreateKey is the only writer of keys, and never overwrites one.
func readOrCreateKey(path, heading string) ([]byte, error) {
	key, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return nil, err
	}
	key, err = pki.NewKey()
	if err != nil {
		return nil, err
	}
	key = append([]byte(heading), key...)
	return key, createFile(path, key, secretMode)
}

// missing is true only if the file is known not to exist.
func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

package config

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/braid-net/braid/internal/sys/pki"
)

const (
	publicMode = 0o644
	secretMode = 0o600
	folderMode = 0o700
)

// replaceFile swaps in new contents at once, so that a node that is watching
// never reads half a file.
func replaceFile(path string, data []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	temporary := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".new")
	if err := os.WriteFile(temporary, data, publicMode); err != nil {
		return err
	}
	return os.Rename(temporary, path)
}

// createFile writes a file that must not exist yet.
func createFile(path string, data []byte, mode fs.FileMode) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	err = errors.Join(err, f.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// readOrCreateKey is the only writer of keys, and never overwrites one.
func readOrCreateKey(path string) ([]byte, error) {
	key, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key, err = pki.NewKey()
	if err != nil {
		return nil, err
	}
	return key, createFile(path, key, secretMode)
}

// missing is true only if the file is known not to exist.
func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

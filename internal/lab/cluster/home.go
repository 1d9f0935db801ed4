package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
)

// nameVariable tells commands which lab to use when several are running.
const nameVariable = "BRAID_LAB"

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,23}$`)

// home is a lab's folder, among those of the user's other labs. The lab holds a
// lock on it, so a folder that is not locked was left by a lab that was killed.
type home struct {
	dir  string
	lock *os.File
}

func claimHome(name string) (*home, error) {
	if name == "" {
		name = strconv.Itoa(os.Getpid())
	}
	if !validName.MatchString(name) {
		return nil, fmt.Errorf("lab name %q: use up to 24 letters, digits, dots and dashes", name)
	}
	h := new(home)
	err := withLabs(func(root string, _ []string) (err error) {
		h.dir = filepath.Join(root, name)
		err = os.Mkdir(h.dir, 0o700)
		if errors.Is(err, os.ErrExist) {
			return fmt.Errorf("a lab called %s is already running; choose another name", name)
		} else if err != nil {
			return err
		}
		h.lock, err = lockDir(h.dir, syscall.LOCK_NB)
		return err
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

func (h *home) release() error {
	defer h.lock.Close()
	return os.RemoveAll(h.dir)
}

// withLabs sweeps away dead labs' folders and calls f with the names of the
// rest. No other lab starts until f returns.
func withLabs(f func(root string, running []string) error) error {
	root := filepath.Join(os.TempDir(), fmt.Sprint("braid-lab-", os.Getuid()))
	if err := os.MkdirAll(root, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(root)
	if err != nil {
		return err
	}
	if !info.IsDir() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Getuid() {
		return fmt.Errorf("%s is not a folder of yours; remove it, or set TMPDIR", root)
	}
	lock, err := lockDir(root, 0)
	if err != nil {
		return err
	}
	defer unlock(lock)
	entries, err := os.ReadDir(root)
	if err != nil {
		return err
	}
	var running []string
	for _, entry := range entries {
		dir := filepath.Join(root, entry.Name())
		if dead, err := lockDir(dir, syscall.LOCK_NB); err == nil {
			_ = os.RemoveAll(dir) // the next sweep tries again
			unlock(dead)
		} else if errors.Is(err, syscall.EWOULDBLOCK) {
			running = append(running, entry.Name())
		}
	}
	return f(root, running)
}

func lockDir(dir string, flags int) (*os.File, error) {
	file, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return file, nil
}

// unlock does not rely on Close, since a child that is being started may still
// share the descriptor.
func unlock(file *os.File) {
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // Close releases it anyway, in time
	file.Close()
}

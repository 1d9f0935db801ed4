package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/config"
)

// disk is what faults have done to a node's. The node's lock guards it.
type disk struct {
	wiped bool   // it is empty at the next start,
	older string // but for this copy of its state directory
	full  int    // faults in force
}

func (n *Node) stateDir() string { return filepath.Join(filepath.Dir(n.File), config.StateFolder) }

// loadDiskLocked removes all from the node's folder but what braid init put there, if a fault has asked for that.
func (n *Node) loadDiskLocked() error {
	if !n.disk.wiped {
		return nil
	}
	folder := filepath.Dir(n.File)
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		issued := slices.ContainsFunc(n.issued, func(e os.DirEntry) bool { return e.Name() == entry.Name() })
		if err == nil && !issued {
			err = os.RemoveAll(filepath.Join(folder, entry.Name()))
		}
	}
	if err == nil && n.disk.older != "" {
		err = os.Rename(n.disk.older, n.stateDir())
	}
	n.disk.wiped, n.disk.older = false, ""
	return err
}

// Kill sends SIGKILL and waits for the process to go. Undoing the last kill in
// force restarts the node with an empty disk.
func (n *Node) Kill() Undo { return n.swapDisk("") }

func (n *Node) swapDisk(older string) Undo {
	restart := n.halt()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.disk.wiped, n.disk.older = true, older
	return restart
}

// CutPower ends the node's process, and no last packet gets out. Undoing it restarts the node with its disk.
func (n *Node) CutPower() (Undo, error) {
	reconnect, err := n.Net.Isolate()
	if err != nil {
		return nil, err
	}
	restart := n.halt()
	return sync.OnceValue(func() error {
		reconnect()
		return restart()
	}), nil
}

// AgeDisk copies a relay's state, and lets it run on. Undoing it kills the relay, and restarts it with that copy.
func (n *Node) AgeDisk() (Undo, error) {
	older, err := os.MkdirTemp(n.cluster.Dir(), "disk")
	if err != nil {
		return nil, err
	}
	resume := n.Pause()
	err = errors.Join(os.CopyFS(older, os.DirFS(n.stateDir())), resume())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return sync.OnceValue(func() error { return n.swapDisk(older)() }), nil
}

// FillDisk makes every write of the node's process to a file fail, its log's too, until the last such fault is undone.
func (n *Node) FillDisk() (Undo, error) {
	change := func(by int) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.disk.full += by
		return n.limitFilesLocked()
	}
	return sync.OnceValue(func() error { return change(-1) }), change(1)
}

func (n *Node) limitFilesLocked() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil || n.process == nil {
		return err
	}
	if n.disk.full > 0 {
		limit.Cur = 0
	}
	if err := unix.Prlimit(n.process.pid, unix.RLIMIT_FSIZE, &limit, nil); err != unix.ESRCH { // it may just have exited
		return err
	}
	return nil
}

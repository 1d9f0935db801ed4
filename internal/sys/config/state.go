package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	// StateVariable names a relay's state directory, unless its node file does. systemd sets it for StateDirectory=, and so does the image.
	StateVariable = "STATE_DIRECTORY"
	// StateFolder is that directory otherwise, beside the node file.
	StateFolder = "state"
)

// checkState refuses a path that only a shell would expand, unless the relay has been keeping its state under that very name.
func (n *Node) checkState(given string) error {
	first, _, _ := strings.Cut(given, "/")
	if !strings.HasPrefix(first, "~") && !strings.HasPrefix(first, "$") {
		return nil
	}
	if _, err := os.Stat(n.path(first)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("state: %s is not expanded here; give the directory's whole path", first)
	}
	return nil
}

// RunsFile returns where a relay keeps the runs of jobs. It is named after the relay, so relays may share a directory.
func (n *Node) RunsFile() string { return n.stateFile(".db") }

// SyncRevocations takes in the lists in a relay's state directory, and leaves there all that it then knows to be revoked.
func (n *Node) SyncRevocations() error {
	path := n.stateFile("-" + revocationsName)
	unread := n.learnSetAside(path)
	return errors.Join(unread, n.syncMainList(path))
}

func (n *Node) syncMainList(path string) error {
	kept, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if bytes.Equal(kept, n.Credentials.AllRevocations()) {
		return nil
	}
	foreign := n.Credentials.LearnRevocations(kept) != nil
	all := n.Credentials.AllRevocations()
	if len(all) == 0 {
		return nil
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if foreign { // or damaged. It may be this start that has the wrong folder
		hash := sha256.Sum256(kept)
		if err := replaceFile(fmt.Sprintf("%s.%x", path, hash[:8]), kept); err != nil {
			return err
		}
	}
	return replaceFile(path, all)
}

// learnSetAside takes in the lists that starts under other authorities have moved out of a file.
func (n *Node) learnSetAside(path string) error {
	folder, name := filepath.Split(path)
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var unread error
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), name+".") {
			continue
		}
		lists, err := os.ReadFile(filepath.Join(folder, entry.Name()))
		unread = errors.Join(unread, err)
		_ = n.Credentials.LearnRevocations(lists) // another authority's are of no use
	}
	return unread
}

func (n *Node) stateFile(suffix string) string {
	given, _, _ := strings.Cut(os.Getenv(StateVariable), ":") // systemd may list several
	return filepath.Join(cmp.Or(n.State, given, filepath.Join(filepath.Dir(n.File), StateFolder)), folderName(n.Identity)+suffix)
}

package config

import (
	"bytes"
	"cmp"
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
	kept, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if bytes.Equal(kept, n.Credentials.AllRevocations()) {
		return nil
	}
	_ = n.Credentials.LearnRevocations(kept) // an earlier authority's lists are of no use
	all := n.Credentials.AllRevocations()
	if len(all) == 0 {
		return nil
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return replaceFile(path, all)
}

func (n *Node) stateFile(suffix string) string {
	given, _, _ := strings.Cut(os.Getenv(StateVariable), ":") // systemd may list several
	return filepath.Join(cmp.Or(n.State, given, filepath.Join(filepath.Dir(n.File), StateFolder)), folderName(n.Identity)+suffix)
}

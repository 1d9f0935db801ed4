package config

import (
	"cmp"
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

// RunsFile returns where a relay keeps the runs of jobs. It is named after the relay, so relays may share a directory.
func (n *Node) RunsFile() string {
	given, _, _ := strings.Cut(os.Getenv(StateVariable), ":") // systemd may list several
	return filepath.Join(cmp.Or(n.State, given, filepath.Join(filepath.Dir(n.File), StateFolder)), folderName(n.Identity)+".db")
}

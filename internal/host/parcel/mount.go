package parcel

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

var mountTable = "/proc/self/mountinfo" // tests put another in its place

func isSameMount(a, b unix.Statx_t) bool {
	return a.Mnt_id == b.Mnt_id && a.Dev_major == b.Dev_major && a.Dev_minor == b.Dev_minor
}

// checkSyncs refuses a mount of rclone's. That confirms a sync and serves reads from its cache, and only later uploads a file, or loses it.
// No call on a file shows that, so it goes by the kind's name.
func (c *claim) checkSyncs() error {
	home, err := c.statFolder(".")
	if err != nil {
		return err
	}
	return c.watch.Do(func() error {
		table, err := os.ReadFile(mountTable)
		for line := range strings.Lines(string(table)) {
			if strings.Contains(line, " - fuse.rclone ") && strings.Fields(line)[2] == fmt.Sprintf("%d:%d", home.Dev_major, home.Dev_minor) {
				return fmt.Errorf("%s is on an rclone mount, where a sync does not store a file; copy to a disk, and upload from there with rclone copy", c.to)
			}
		}
		return ifReachable(err)
	})
}

// mountsBelow returns the mount points that lie at most pointerDepth below a folder. It touches none of them.
func (d disk) mountsBelow() (mounts []string, err error) {
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	err = d.watch.Do(func() error {
		top := followLinks(d.root.Name())
		table, err := os.ReadFile(mountTable)
		for line := range strings.Lines(string(table)) {
			name, _ := filepath.Rel(top, unescape.Replace(strings.Split(line, " ")[4]))
			if filepath.IsLocal(name) && name != "." && strings.Count(name, "/") < pointerDepth {
				mounts = append(mounts, name)
			}
		}
		return ifReachable(err)
	})
	return mounts, err
}

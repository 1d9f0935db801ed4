package parcel

import (
	"fmt"
	"os"
	"testing"
)

func TestOnlyAMountOfRclonesIsRefused(t *testing.T) {
	defer func(table string) { mountTable = table }(mountTable)
	mountTable = t.TempDir() + "/mountinfo"
	for kind, want := range map[string]string{"fuse.rclone": "olda", "fuse.sshfs": "newa"} {
		b := newBench(t, checkpoint("new", "a"), checkpoint("old", "a"), true)
		home := must(disk{b.root, new(Watch)}.statFolder("."))
		must(0, os.WriteFile(mountTable, fmt.Appendf(nil, "7 1 999:9 / /other rw - fuse.rclone store: rw\n8 1 %d:%d / /data rw shared:1 - %s store: rw\n", home.Dev_major, home.Dev_minor, kind), 0o600))
		if err := b.copy(nil); (err == nil) != (want == "newa") {
			t.Errorf("on %s: %v", kind, err)
		}
		b.holds("run/a", want)
	}
}

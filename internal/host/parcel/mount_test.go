package parcel

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/lab/filetree"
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

func TestAMergeBelowAFullDiskIsMadeAndFoundAgain(t *testing.T) {
	b := newBench(t, checkpoint("new", "a", "b"), filetree.Tree{}, true)
	b.to = "other disk/run"
	for _, mount := range [][2]string{{b.target, "size=64k"}, {b.target + "/other disk", ""}} {
		must(0, os.MkdirAll(mount[0], 0o755))
		if err := unix.Mount("t", mount[0], "tmpfs", 0, mount[1]); err != nil {
			t.Skip("it must mount disks: ", err)
		}
		defer unix.Unmount(mount[0], unix.MNT_DETACH)
	}
	b.root.Close()
	b.root = must(os.OpenRoot(b.target))
	must(0, b.root.WriteFile("filler", make([]byte, 64<<10), 0o600))
	must(0, b.copy(nil))
	must(0, b.copy(nil))
	b.killOnceLinked(b.to + "/a")
	must(0, Recover(t.Context(), b.root))
	if b.isLink(b.to + "/a") {
		t.Error("the merge was not found")
	}
	b.holds(b.to+"/a", "newa")
}

package procs

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestTheCeilingFollowsTheQuota(t *testing.T) {
	all := cores(t.TempDir())
	for quota, want := range map[string]int{"max 100000": all, "250000 100000": min(all, 3), "10000 100000": min(all, 2)} {
		root := t.TempDir()
		err := os.CopyFS(root, fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/pod/relay\n")}, "sys/fs/cgroup/pod/cpu.max": {Data: []byte(quota + "\n")}})
		if got := cores(root); err != nil || got != want {
			t.Errorf("%q allows %d cores, not %d: %v", quota, got, want, err)
		}
	}
}

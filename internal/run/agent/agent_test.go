package agent

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid"
)

// Ranks, steps and faults are tested from Python, in python/tests.

func TestListenReplacesOnlyADeadSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	first, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Listen(path); err == nil {
		t.Fatal("displaced a live agent")
	}
	first.SetUnlinkOnClose(false)
	first.Close()
	second, err := Listen(path)
	if err != nil {
		t.Fatalf("a dead agent's socket is in the way: %v", err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("mode is %v", info.Mode())
	}
	conn, err := net.Dial("unixpacket", path)
	if err != nil {
		t.Fatal(err)
	}
	if err := checkPeer(conn.(*net.UnixConn)); err != nil {
		t.Errorf("refused its own user: %v", err)
	}
	conn.Close()
	second.Close()

	os.WriteFile(path, []byte("precious"), 0o600)
	if _, err := Listen(path); err == nil {
		t.Error("replaced a file that is not a socket")
	}
}

func TestSegmentMustNotShrink(t *testing.T) {
	fd, err := unix.MemfdCreate("test", unix.MFD_ALLOW_SEALING)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	unix.Ftruncate(fd, 4096)
	if _, err := openSegment(fd); err == nil {
		t.Fatal("mapped a file that its owner could truncate")
	}
	unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	s, err := openSegment(fd)
	if err != nil {
		t.Fatal(err)
	}
	step := holdings{}
	step.hold(s)
	step.hold(s)
	s.release()
	s.memory[0] = 1 // the rank has gone, and the step still holds it
	step.release()
	if maps, _ := os.ReadFile("/proc/self/maps"); strings.Contains(string(maps), "memfd:test") {
		t.Error("still mapped")
	}
}

func TestPlaceCountsHostsAsTheLibraryDoes(t *testing.T) {
	sites := []braid.Site{{Name: "a", Hosts: 2}, {Name: "only relays"}, {Name: "b", Hosts: 2}}
	for _, hosts := range []map[string][]int{nil, {"a": {0, 1}, "only relays": {}, "b": {0, 1}}, {"a": {1, 0, 0}, "b": {0, 1, 1}}} {
		if position, count, err := positionOf(braid.Addr{Site: "a", Host: 1}, nil, sites, hosts); position != 1 || count != 2 || err != nil {
			t.Errorf("%v: got %d of %d, %v", hosts, position, count, err)
		}
	}
}

func TestPlace(t *testing.T) {
	sites := []braid.Site{{Name: "a", Hosts: 4}, {Name: "b", Hosts: 4}, {Name: "c", Hosts: 2}}
	self := braid.Addr{Site: "a", Host: 3}
	if position, count, err := positionOf(self, nil, sites, map[string][]int{"a": {3, 1}, "c": {0, 1}}); position != 1 || count != 2 || err != nil {
		t.Errorf("got %d of %d, %v", position, count, err)
	}
	if _, _, err := positionOf(self, nil, sites, nil); err == nil {
		t.Error("paired up sites of different sizes")
	}
	if _, _, err := positionOf(self, nil, sites, map[string][]int{"a": {0}, "b": {0}}); err == nil {
		t.Error("placed a host that is not in the job")
	}
}

func FuzzRequest(f *testing.F) {
	f.Add([]byte(`{"id":1,"type":"all_reduce","src":{"offset":8,"length":56},"dtype":"f32"}`))
	f.Add([]byte(`{"type":"commit","timeout_ms":9223372036854775807}`))
	f.Add([]byte(`{"src":{"offset":9223372036854775807,"length":9223372036854775807}}`))
	f.Fuzz(func(t *testing.T, packet []byte) {
		req, err := decodeRequest(packet)
		if err != nil {
			return
		}
		if req.timeout() < 0 || req.Job.patience() <= 0 {
			t.Errorf("timeout %v, patience %v", req.timeout(), req.Job.patience())
		}
		if memory, err := req.Src.in(make([]byte, 64)); err == nil && cap(memory) != req.Src.Length {
			t.Errorf("%+v reaches %d bytes", req.Src, cap(memory))
		}
	})
}

package agent

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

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

func TestAnotherUserIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	dir := t.TempDir()
	path := filepath.Join(dir, "s")
	ln, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { Serve(t.Context(), ln, nil, slog.New(slog.DiscardHandler)) })
	t.Cleanup(serving.Wait)
	for _, folder := range []string{dir, filepath.Dir(dir)} {
		os.Chmod(folder, 0o755)
	}
	const nobody = 65534
	if err := askAs(nobody, path); !errors.Is(err, unix.EACCES) {
		t.Errorf("the socket's mode let another user in: %v", err)
	}
	os.Chmod(path, 0o666)
	if err := askAs(nobody, path); err == nil || errors.Is(err, unix.EACCES) {
		t.Errorf("the agent itself did not turn another user away: %v", err)
	}
	if err := askAs(0, path); err != nil {
		t.Errorf("its own user had no answer: %v", err)
	}
}

// askAs sends the agent a request as the given user, and returns nil if it is answered.
func askAs(user uintptr, path string) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine runs as that user
		const unchanged = ^uintptr(0)
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, user, unchanged); errno != 0 {
			panic(errno)
		}
		conn, err := net.Dial("unixpacket", path)
		unix.RawSyscall(unix.SYS_SETRESUID, unchanged, 0, unchanged)
		if err == nil {
			defer conn.Close()
			conn.Write([]byte(`{"id":1,"type":"hello"}`))
			_, err = conn.Read(make([]byte, maxPacket))
		}
		result <- err
	}()
	return <-result
}

func TestSoManyRequestsMayBeOutstanding(t *testing.T) {
	const promised = 65536
	path := filepath.Join(t.TempDir(), "s")
	ln, err := Listen(path)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	client, err := net.Dial("unixpacket", path)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	conn, err := ln.AcceptUnix()
	if err != nil {
		t.Fatal(err)
	}
	r, arrivals := &rank{conn: conn, ctx: t.Context()}, make(chan arrival)
	go func() {
		defer close(arrivals)
		defer conn.Close()
		r.read(arrivals)
	}()
	ask := func() (arrival, bool) {
		client.Write([]byte("{}"))
		next, taken := <-arrivals
		return next, taken
	}
	for i := range promised - 1 {
		if _, taken := ask(); !taken {
			t.Fatalf("dropped at request %d", i)
		}
	}
	buf := make([]byte, maxPacket)
	for i := range 50_000 { // each follows the last one's reply at once
		next, taken := ask()
		if !taken {
			t.Fatalf("dropped after %d replies, with no more than %d requests outstanding", i, promised)
		}
		r.handle(next)
		client.Read(buf)
	}
	ask()
	if _, taken := ask(); taken {
		t.Error("a rank can make the agent hold any number of requests")
	}
}

// A rank that dies is settled for, while the host's catch-up may be waiting for the same step.
func TestAPlaceMovesOnceThoughTwoWaitForItsStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := newJob(t.Context(), jobSpec{LocalSize: 1}, braid.Addr{}, slog.New(slog.DiscardHandler))
		defer j.cancel()
		s, next := j.stepOf(0), newStep(j)
		go j.settle(0)
		go j.settle(0)
		synctest.Wait()
		s.next = next
		close(s.decided)
		synctest.Wait()
		if j.stepOf(0) != next {
			t.Errorf("the place is at step %p, and the next is %p", j.stepOf(0), next)
		}
	})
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

func TestAHoldEndsWhicheverComesLast(t *testing.T) {
	for _, lapsesFirst := range []bool{true, false} {
		j, asker := newJob(t.Context(), jobSpec{LocalSize: 1}, braid.Addr{}, slog.New(slog.DiscardHandler)), new(line)
		first, last := j.resumeLocked, func() { j.lapse(asker) }
		if lapsesFirst {
			first, last = last, first
		}
		j.holdResults(asker, 0)
		first()
		heldBetween := j.current.heldLocked()
		last()
		if !heldBetween || j.current.heldLocked() {
			t.Errorf("lapsing first: %v; held in between: %v; held in the end: %v", lapsesFirst, heldBetween, j.current.heldLocked())
		}
	}
}

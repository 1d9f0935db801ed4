package procs

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"
)

func TestAProcessOutlivesTheEndOfItsUsersThreads(t *testing.T) {
	const variable = "BRAID_TEST_THREADS"
	if mode := os.Getenv(variable); mode != "" {
		starveOfThreads(t, mode == "ahead")
		return
	}
	for mode, want := range map[string]string{"ahead": "PASS", "on demand": "thread"} { // the second shows that the limit bites
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+mode, "GOMAXPROCS=1")
		output, err := child.CombinedOutput()
		if (err == nil) != (mode == "ahead") || !strings.Contains(string(output), want) {
			t.Errorf("with threads made %s: %v\n%.500s", mode, err, output)
		}
	}
}

func starveOfThreads(t *testing.T, ahead bool) {
	const nobody = 65534
	_ = syscall.Setuid(nobody) // the limit does not bind root, and binds any other user as it is
	var threads threads
	if ahead {
		threads.afford(1)
	}
	if err := unix.Setrlimit(unix.RLIMIT_NPROC, &unix.Rlimit{Cur: 1, Max: 1}); err != nil {
		t.Fatal(err)
	}
	runtime.GOMAXPROCS(threads.afford(64))
	var waiting sync.WaitGroup
	for range 16 {
		waiting.Go(func() { _ = unix.Nanosleep(&unix.Timespec{Nsec: 200e6}, nil) })
	}
	waiting.Wait()
}

func TestRoomForThreadsIsThatOfTheFullestControlGroup(t *testing.T) {
	for line, top := range map[string]string{"0::/pod/agent": "sys/fs/cgroup", "3:pids:/pod/agent": "sys/fs/cgroup/pids"} {
		root, files := t.TempDir(), fstest.MapFS{"proc/self/cgroup": {Data: []byte(line)}}
		for name, text := range map[string]string{"agent/pids.max": "max", "agent/pids.current": "5", "pids.max": "100", "pids.current": "93"} {
			files[top+"/pod/"+name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		err := os.CopyFS(root, files)
		if room := roomForTasks(root); err != nil || room != 7 {
			t.Errorf("%s has room for %d: %v", line, room, err)
		}
	}
}

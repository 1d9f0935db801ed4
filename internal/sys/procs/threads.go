package procs

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/sys/limit"
)

// Go ends a process that is refused a thread, and a trainer's data loaders can use up all that its user or its container may have.
// But Go never gives a thread back. So they are made ahead, while there is room, and processors are added only once theirs exist.
const (
	// spareThreads are for goroutines that wait in the kernel, as the agent's do while they populate pages.
	spareThreads = 24
	// roomEvery is how often a process that found no room looks again.
	roomEvery = 10 * time.Second
)

// threads is those that have been made ahead. The zero value has none.
type threads struct {
	made    int
	refused time.Time
}

// afford makes the threads for so many processors, and returns for how many there are: at least one.
func (t *threads) afford(procs int) int {
	if want := procs + spareThreads; want > t.made && time.Since(t.refused) > roomEvery {
		// As if none that exist were idle, and others were taking as many.
		if safe := min(want, roomForTasks("/")/2-1); safe > t.made {
			makeThreads(safe)
			t.made = safe
		}
		if t.made < want {
			t.refused = time.Now()
			limit.Note(limit.OnTasks)
		}
	}
	return max(1, min(procs, t.made-spareThreads))
}

// makeThreads holds so many threads at once, and leaves them idle.
func makeThreads(n int) {
	var held, done sync.WaitGroup
	held.Add(n)
	for range n {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			held.Done()
			held.Wait()
		})
	}
	done.Wait()
}

// roomForTasks returns how many more threads the limits allow, of those that can be read under root.
func roomForTasks(root string) int {
	room := math.MaxInt
	for _, group := range groupsOf(root, "pids") {
		most, unlimited := numberIn(filepath.Join(group, "pids.max"))
		used, _ := numberIn(filepath.Join(group, "pids.current"))
		if unlimited == nil {
			room = min(room, most-used)
		}
	}
	return min(room, roomOfUser(root))
}

func roomOfUser(root string) int {
	const ample = 4096
	var tasks unix.Rlimit
	var machine unix.Sysinfo_t
	_, _ = unix.Getrlimit(unix.RLIMIT_NPROC, &tasks), unix.Sysinfo(&machine) // they fail only for a bad argument
	room := int(min(tasks.Cur, math.MaxInt32))
	if os.Getuid() == 0 || room-int(machine.Procs) >= ample { // root has no such limit
		return ample
	}
	folders, _ := filepath.Glob(filepath.Join(root, "proc/[0-9]*"))
	for _, folder := range folders {
		var stat syscall.Stat_t
		if syscall.Stat(filepath.Join(folder, "task"), &stat) == nil && int(stat.Uid) == os.Getuid() {
			room -= int(stat.Nlink) - 2 // it has a link for each thread
		}
	}
	return room
}

func numberIn(file string) (int, error) {
	text, _ := os.ReadFile(file) // nothing is no number
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

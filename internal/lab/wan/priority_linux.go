package wan

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// urgentBy is how far the emulator lowers its nice value, if it may.
	urgentBy = 15
	// urgentSlice is the shortest time slice that Linux grants. From 6.12, a
	// waking thread with a short slice overtakes running ones; anyone may ask.
	urgentSlice = 100 * time.Microsecond
)

// raisePriority helps this process to be on time beside busy nodes, as far as
// the system allows. It covers all threads, since a goroutine's wake-up may pass
// through any of them. It returns a function that puts the calling thread back.
var raisePriority = sync.OnceValue(func() func() {
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL {
		return func() {}
	}
	usual.Runtime = 0
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		tid, _ := strconv.Atoi(thread.Name())
		urgent := *usual
		urgent.Runtime = uint64(urgentSlice)
		_ = unix.SchedSetAttr(tid, &urgent, 0)
		_ = unix.Setpriority(unix.PRIO_PROCESS, tid, int(usual.Nice)-urgentBy)
	}
	return func() {
		attr := *usual
		_ = unix.SchedSetAttr(0, &attr, 0)
	}
})

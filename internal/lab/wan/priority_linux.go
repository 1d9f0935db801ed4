package wan

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// urgentSlice is the shortest time slice that Linux grants. From 6.12, a
	// waking thread with a short slice overtakes running ones.
	urgentSlice = 100 * time.Microsecond
	// commandNiceness gives a pump about ten times the weight of a node's thread.
	commandNiceness = 10
)

// urgency is the scheduling of this process, shared by all of its networks.
var urgency struct {
	sync.Mutex
	networks int
	usual    unix.SchedAttr
	realTime bool
}

// raisePriority keeps this process on time beside busy nodes, until a matching
// restorePriority. It covers all threads, since a goroutine's wake-up may pass
// through any of them. Few users may have real-time scheduling; for the rest,
// it is the commands that give way.
func raisePriority() {
	urgency.Lock()
	defer urgency.Unlock()
	urgency.networks++
	if urgency.networks > 1 {
		return
	}
	if usual, err := unix.SchedGetAttr(0, 0); err == nil {
		urgency.usual = unix.SchedAttr{Policy: usual.Policy, Nice: usual.Nice, Priority: usual.Priority}
	}
	urgency.realTime = scheduleAllThreads(unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1})
	if !urgency.realTime {
		prompt := urgency.usual
		prompt.Runtime = uint64(urgentSlice)
		scheduleAllThreads(prompt)
	}
}

func restorePriority() {
	urgency.Lock()
	defer urgency.Unlock()
	urgency.networks--
	if urgency.networks == 0 {
		scheduleAllThreads(urgency.usual)
	}
}

// takeCommandPriority gives the calling thread the scheduling that commands
// should inherit from it.
func takeCommandPriority() {
	urgency.Lock()
	defer urgency.Unlock()
	attr := urgency.usual
	if !urgency.realTime {
		attr.Nice += commandNiceness
	}
	_ = unix.SchedSetAttr(0, &attr, 0) // lowering one's own priority is always allowed
}

// scheduleAllThreads reports whether the system agreed for any of them.
func scheduleAllThreads(attr unix.SchedAttr) (agreed bool) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		tid, _ := strconv.Atoi(thread.Name())
		agreed = unix.SchedSetAttr(tid, &attr, 0) == nil || agreed
	}
	return agreed
}

package procs

import (
	"context"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/drive"
)

// A host or a relay is woken for every chunk, credit and acknowledgement, and on a virtual machine waking
// costs both it and the waker more than the work. So each of its processors works in rounds, as a network card
// holds back its interrupts: it does all that has come, and then naps. No processor is then idle, so none is woken
// to take a goroutine from another, and a chunk stays in the cache of the one that read it.
var (
	// A round is the most that a nap delays anything. Relays keep 25 ms of a host's chunks queued.
	hostRound = knob("K_H", 2000)
	// A relay's work comes in smaller pieces. Its round is still well under what makes a checkup late.
	relayRound = knob("K_R", 4000)
	// busyRound is for several processors. What comes in a longer one would not fit their caches.
	busyRound  = knob("K_BUSY", 1000)
	timedRound = knob("K_TIMED", 0)
	// With less than leastWork in a round there is little to gather, and a lone small operation should not wait.
	leastWork = knob("K_WORK", 160)
	// More than mostNapping processors are too busy to gain.
	mostNapping = int(knob("K_N", 4) / 1000)
	mostProcs   = int(knob("K_MOST", 999) / 1000)
	// A goroutine that yields and is back within nobodyRan found nobody else with work to do.
	nobodyRan = 3 * time.Microsecond
)

func knob(n string, d int) time.Duration {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		d = v
	}
	return time.Duration(d) * time.Microsecond
}

// haste is how much less than relayRound some work can wait. It is cleared whenever the load is read.
var haste atomic.Int64

// Hurry keeps rounds within slack for a moment, for work that must be done on time.
func Hurry(slack time.Duration) {
	slack = max(slack, timedRound)
	for wanted, was := int64(relayRound-slack), haste.Load(); wanted > was && !haste.CompareAndSwap(was, wanted); {
		was = haste.Load()
	}
}

// roundFor returns the round of a process with a load in cores, or 0 if it should not nap.
func roundFor(longest time.Duration, load float64, procs int) time.Duration {
	round := longest
	if procs > 1 {
		round = min(round, busyRound)
	}
	if procs > mostNapping || load*float64(round) < float64(leastWork)*float64(procs) {
		return 0
	}
	return round
}

// napper keeps one processor working in rounds.
type napper struct {
	round atomic.Int64 // 0 for none
	wake  drive.Signal
}

func (n *napper) set(round time.Duration) {
	n.round.Store(int64(round))
	if round > 0 {
		n.wake.Raise()
	}
}

// allowed returns the round, or less if something has come up since it was set that cannot wait so long.
func (n *napper) allowed() time.Duration {
	return min(time.Duration(n.round.Load()), relayRound-time.Duration(haste.Load()))
}

func (n *napper) run(ctx context.Context) {
	door := newDoorbell()
	defer door.close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		}
		for n.allowed() > 0 && ctx.Err() == nil {
			began := time.Now()
			door.wait(nobodyRan)
			yieldUntilIdle()
			holdProcessor(n.allowed() - time.Since(began))
		}
	}
}

func yieldUntilIdle() {
	for {
		began := time.Now()
		runtime.Gosched()
		if time.Since(began) < nobodyRan {
			return
		}
	}
}

// holdProcessor sleeps without telling the scheduler, which would hand the processor to a thread that waits on the sockets.
func holdProcessor(d time.Duration) {
	if d > 0 {
		length := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0) // a signal only shortens the nap
	}
}

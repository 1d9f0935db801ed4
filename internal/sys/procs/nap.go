package procs

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/proto/drive"
)

// A host or a relay under a light load is woken for every chunk, credit and acknowledgement, and on a
// virtual machine waking costs more than the work. So while it has one processor it works
// in rounds, as a network card holds back its interrupts: it does all that has come, and then naps.
const (
	// A round is the most that a nap delays anything. Relays keep 25 ms of a host's chunks queued.
	hostRound = 2 * time.Millisecond
	// A relay's work comes in smaller pieces. Its round is still well under what makes a checkup late.
	relayRound = 4 * time.Millisecond
	// With less than leastWork in a round there is little to gather, and a lone small operation should not wait.
	leastWork = 160 * time.Microsecond
	// With more than mostWork a longer round saves nothing, and its bursts would hold the load below what gets another processor.
	mostWork = time.Millisecond
	// A goroutine that yields and is back within nobodyRan found nobody else with work to do.
	nobodyRan = 3 * time.Microsecond
)

// haste is how much less than relayRound some work can wait. It is cleared whenever the load is read.
var haste atomic.Int64

// Hurry keeps rounds within slack for a moment, for work that must be done on time.
func Hurry(slack time.Duration) {
	for wanted, was := int64(relayRound-slack), haste.Load(); wanted > was && !haste.CompareAndSwap(was, wanted); {
		was = haste.Load()
	}
}

// napper works in rounds while they are worth it.
type napper struct {
	longest time.Duration
	round   atomic.Int64 // 0 for none
	wake    drive.Signal
}

// follow chooses the round, given the last period's load in cores, and reports whether there is one.
func (n *napper) follow(load float64, procs int) bool {
	round := min(n.longest, relayRound-time.Duration(haste.Swap(0)))
	if load*float64(round) > float64(mostWork) {
		round = time.Duration(float64(mostWork) / load)
	}
	// A processor that naps takes no work from another that has too much (journal/rounds.md).
	if procs > 1 || load*float64(round) < float64(leastWork) {
		n.round.Store(0)
		return false
	}
	n.round.Store(int64(round))
	n.wake.Raise()
	return true
}

// allowed returns the round, or less if something has come up since it was chosen that cannot wait so long.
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

package procs

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// A host under a light load is woken for every chunk, credit and acknowledgement, and on a
// virtual machine waking costs more than the work. So while it has one processor it works
// in rounds, as a network card holds back its interrupts: it does all that has come, and then naps.
const (
	// round is the most that a nap delays anything. Relays keep 25 ms of a host's chunks queued.
	round = 2 * time.Millisecond
	// Below napLoad cores there is little to gather, and a lone small operation should not wait.
	napLoad = 0.08
	// A goroutine that yields and is back within nobodyRan found nobody else with work to do.
	nobodyRan = 3 * time.Microsecond
	// lookTime is long enough for the scheduler to find nothing to run, and so to look at the sockets.
	lookTime = 10 * time.Microsecond
)

// napper works in rounds while it is wanted.
type napper struct {
	wanted atomic.Bool
	wake   chan struct{}
}

func (n *napper) want(wanted bool) {
	was := n.wanted.Swap(wanted)
	if wanted && !was {
		select {
		case n.wake <- struct{}{}:
		default:
		}
	}
}

func (n *napper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		}
		for n.wanted.Load() && ctx.Err() == nil {
			began := time.Now()
			time.Sleep(lookTime)
			yieldUntilIdle()
			holdProcessor(round - time.Since(began))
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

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
	// Below napLoad cores there is little to gather, and a lone small operation should not wait.
	napLoad = 0.08
	// A goroutine that yields and is back within nobodyRan found nobody else with work to do.
	nobodyRan = 3 * time.Microsecond
	// lookTime is long enough for the scheduler to find nothing to run, and so to look at the sockets.
	lookTime = 10 * time.Microsecond
)

// napper works in rounds while it is wanted.
type napper struct {
	round  time.Duration
	wanted atomic.Bool
	wake   drive.Signal
}

// hurried is set by Hurry, and cleared whenever the load is read.
var hurried atomic.Bool

// Hurry stops the naps for a moment, for work that must be done on time.
func Hurry() { hurried.Store(true) }

func (n *napper) want(wanted bool) {
	n.wanted.Store(wanted)
	if wanted {
		n.wake.Raise()
	}
}

func (n *napper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		}
		for n.wanted.Load() && !hurried.Load() && ctx.Err() == nil {
			began := time.Now()
			time.Sleep(lookTime)
			yieldUntilIdle()
			if !hurried.Load() {
				holdProcessor(n.round - time.Since(began))
			}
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

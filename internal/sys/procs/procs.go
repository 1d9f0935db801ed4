// Package procs fits the Go scheduler's processors to the load. It is for the
// braid command's own processes: a library must leave the runtime alone.
//
// While a processor is spare, Go wakes a thread to look for work each time one
// goroutine readies another. A node hands every frame between goroutines, so at
// less than a core of real work that search costs more than the work itself.
package procs

import (
	"context"
	"math"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

const (
	period = 25 * time.Millisecond
	// Processors double when they are busier than growAt. They are cut when
	// fewer would have stayed under shrinkTo for shrinkAfter periods.
	growAt      = 0.8
	shrinkTo    = 0.7
	shrinkAfter = 12
	// Each period above heavyLoad cores lets a relay keep its processors through keepFor calm ones, up to mostKept. Doubling from
	// one takes it over 100 ms, in which a fast lane overflows its sockets and the lead takes the link for a policed one.
	heavyLoad         = 1.2
	keepFor, mostKept = 16, 600
	// Below idleLoad cores, the load is read less often.
	idleLoad   = 0.05
	idlePeriod = 100 * time.Millisecond
)

// Follow adjusts GOMAXPROCS until ctx ends, never above its value at the call unless the process is given more cores.
// If the environment sets GOMAXPROCS, it only makes threads ahead (threads.go).
func Follow(ctx context.Context) { follow(ctx, new(napper), 0) }

// TuneHost is Follow for a host. It also saves CPU at the price of a little delay (nap.go), and bounds garbage (garbage.go).
func TuneHost(ctx context.Context) {
	defer limitGarbage()()
	followInRounds(ctx, hostRound, 0)
}

// TuneRelay is Follow for a relay. It too saves CPU at the price of a little delay.
func TuneRelay(ctx context.Context) { followInRounds(ctx, relayRound, keepFor) }

func followInRounds(ctx context.Context, round time.Duration, keepFor int) {
	naps := &napper{longest: round, wake: drive.NewSignal()}
	defer drive.Go(ctx, naps.run)()
	defer drive.Go(ctx, keepPagesJoined)()
	follow(ctx, naps, keepFor)
}

func follow(ctx context.Context, naps *napper, keepFor int) {
	var threads threads
	if os.Getenv("GOMAXPROCS") != "" {
		threads.afford(runtime.GOMAXPROCS(0))
		return
	}
	used, allowed, counted := cpuTime(), cores("/"), time.Now()
	g := governor{procs: 1, most: runtime.GOMAXPROCS(1), keepFor: keepFor}
	threads.afford(g.procs)
	defer func() { runtime.GOMAXPROCS(threads.afford(g.most)) }()
	for then, timer := time.Now(), time.NewTimer(period); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		total := cpuTime()
		load := float64(total-used) / float64(now.Sub(then))
		then, used = now, total
		if load > growAt && now.Sub(counted) > coresEvery {
			before := allowed
			allowed, counted = cores("/"), now
			if allowed != before {
				g.most = allowed
			}
		}
		was := g.procs
		g.procs = threads.afford(g.observe(load))
		if g.procs != was {
			runtime.GOMAXPROCS(g.procs)
		}
		if napping := naps.follow(load, g.procs); load < idleLoad && g.procs == 1 && !napping {
			timer.Reset(drive.NextBeat(now.Add(period), idlePeriod).Sub(now))
		} else {
			timer.Reset(period)
		}
	}
}

// governor grows at once and shrinks slowly, since each change stops the world.
type governor struct {
	procs, most   int
	keepFor, kept int // calm periods to sit out: for each heavy one, and from now
	calm          int // periods in a row that needed fewer
	needed        int // the most that any of them did
}

// observe takes one period's load, in cores, and returns the processors to use.
func (g *governor) observe(load float64) int {
	if load > heavyLoad {
		g.kept = min(g.kept+g.keepFor, mostKept)
	}
	switch need := max(int(math.Ceil(load/shrinkTo)), 1); {
	case load > growAt*float64(g.procs):
		g.procs = min(2*g.procs, g.most)
	case need < g.procs && g.kept > 0 && load < heavyLoad:
		g.kept--
	case need < g.procs:
		g.calm, g.needed = g.calm+1, max(g.needed, need)
		if g.calm < shrinkAfter {
			return g.procs
		}
		g.procs = g.needed
	}
	g.calm, g.needed = 0, 0
	return g.procs
}

// cpuTime returns what the process has used.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

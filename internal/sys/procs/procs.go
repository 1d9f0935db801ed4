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

var period = knob("K_PERIOD", 25000)
var tight = knob("K_TIGHT", 0) > 0
var after = int(knob("K_AFTER", 2) / 1000)

const (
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

// Follow adjusts GOMAXPROCS until ctx ends, never above its value at the call.
// If the environment sets GOMAXPROCS, it only makes threads ahead (threads.go).
func Follow(ctx context.Context) { follow(ctx, 0, 0) }

// TuneHost is Follow for a host. It also saves CPU at the price of a little delay (nap.go), and bounds garbage (garbage.go).
func TuneHost(ctx context.Context) {
	defer limitGarbage()()
	follow(ctx, hostRound, int(knob("K_KEEP", 0)/1000))
}

// TuneRelay is Follow for a relay. It too saves CPU at the price of a little delay.
func TuneRelay(ctx context.Context) { follow(ctx, relayRound, keepFor) }

func follow(ctx context.Context, longestRound time.Duration, keepFor int) {
	var threads threads
	if os.Getenv("GOMAXPROCS") != "" {
		threads.afford(runtime.GOMAXPROCS(0))
		return
	}
	nappers := make([]napper, mostNapping)
	for i := range nappers {
		nappers[i].wake = drive.NewSignal()
		defer drive.Go(ctx, nappers[i].run)()
	}
	used := cpuTime()
	g := governor{procs: 1, most: min(mostProcs, runtime.GOMAXPROCS(1)), keepFor: keepFor}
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
		was := g.procs
		g.procs = threads.afford(g.observe(load))
		if g.procs != was {
			runtime.GOMAXPROCS(g.procs)
		}
		round := roundFor(min(longestRound, relayRound-time.Duration(haste.Swap(0))), load, g.procs)
		for i := range nappers {
			if i < g.procs {
				nappers[i].set(round)
			} else {
				nappers[i].set(0)
			}
		}
		if load < idleLoad && g.procs == 1 && round == 0 {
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
	if tight {
		if load > 2.5 {
			g.kept = min(g.kept+g.keepFor, mostKept)
		}
		switch need := max(int(math.Ceil(load/shrinkTo-0.6)), 1); {
		case load > growAt*float64(g.procs)+0.1:
			g.procs = min(2*g.procs, g.most)
		case need < g.procs && g.kept > 0 && load < 2.5:
			g.kept--
		case need < g.procs:
			g.calm, g.needed = g.calm+1, max(g.needed, need)
			if g.calm < after*g.procs/2 {
				return g.procs
			}
			g.procs = g.needed
		}
		g.calm, g.needed = 0, 0
		return g.procs
	}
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

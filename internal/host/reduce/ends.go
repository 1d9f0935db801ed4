package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
)

// The plan's mix of trees keeps every link full in mid-step. This file is for a step's two ends, where links fall idle.

// lastStretch is how much of a step's work, as time at the plan's rate, is sent by the way that it has yet to go.
const lastStretch = 300 * time.Millisecond

// largeMemory is for how many steps a large one is expected again. A trainer may sum a loss or a norm in between.
const largeMemory = 4

// noteSurge tells the transport, once, that the step has grown large enough to fill the links for a while.
func (a *Attempt) noteSurge(now time.Time) {
	if !a.large && !a.atTail() {
		a.large, a.job.largeUntil = true, a.step+largeMemory
		a.job.host.sender.Surge(now.Add(TableLag))
	}
}

// headStart returns by how much a slice that gets its trees now goes ahead of others, for each edge that it has yet to cross.
// The last chunks on a link are then those that go no further. In mid-step that order would let the branches of a tree drift apart.
func (a *Attempt) headStart(now time.Time, how modes) time.Duration {
	if how.spread != transport.Edge || !a.sealed || a.takes(a.treeless) > lastStretch {
		return 0
	}
	_, latency := a.job.scheduler.Pace(now)
	return latency
}

// atTail reports whether a lost packet's round trip would now delay the step: what is
// left is no more than the last window, and the time that it takes to cross its trees.
func (a *Attempt) atTail() bool { return a.untilTail() == 0 }

// untilTail returns about how long it is until then. An adder has that from its briefs.
func (a *Attempt) untilTail() time.Duration {
	if a.adding != nil {
		return max(a.tail.Sub(a.now), 0)
	}
	_, latency := a.job.scheduler.Pace(a.now)
	return max(a.takes(a.missing)-3*latency-lookahead, 0)
}

// endsWithin reports whether the links can bring this host's missing results in that time.
func (a *Attempt) endsWithin(span time.Duration) bool { return a.takes(a.missing) <= span }

// takes returns how long the links need for some of this host's work, up to an hour. A busy host has more of them than its siblings.
func (a *Attempt) takes(work int) time.Duration {
	j := a.job
	rate, _ := j.scheduler.Pace(a.now)
	part := j.listedPart()
	if j.siblings.busy {
		part = j.siblings.part
	}
	return time.Duration(min(float64(j.travelling(work))/max(rate*part, 1), time.Hour.Seconds()) * float64(time.Second))
}

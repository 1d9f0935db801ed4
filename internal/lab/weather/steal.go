package weather

import (
	"math"
	"math/rand/v2"
	"time"
)

// StealPeriod is how often a machine whose time is stolen gets a slice.
const StealPeriod = 20 * time.Millisecond

// Steal is when a machine runs that shares its processors under a hypervisor: for one slice in each
// StealPeriod, at a drawn place, so that no timer stays in step with it. The zero value always runs.
// It has no state, so goroutines may share it and ask about any time from 0 on.
type Steal struct {
	stolen time.Duration // of each period
	seed   uint64
}

// NewSteal takes a share of a machine's time, which must be under 1.
func NewSteal(share float64, seed uint64) Steal {
	return Steal{min(time.Duration(share*float64(StealPeriod)), StealPeriod-1), seed}
}

func (s Steal) length() time.Duration { return StealPeriod - s.stolen }

// start returns when a period's slice begins.
func (s Steal) start(period time.Duration) time.Duration {
	var random rand.PCG
	random.Seed(s.seed, uint64(period)*0x9e3779b97f4a7c15)
	return period*StealPeriod + time.Duration(random.Uint64()%uint64(s.stolen+1))
}

// Ran returns how long the machine has run by a time. That is the clock on which its network works.
func (s Steal) Ran(at time.Duration) time.Duration {
	if s.stolen == 0 {
		return at
	}
	period := at / StealPeriod
	return period*s.length() + min(max(at-s.start(period), 0), s.length())
}

// When returns the time at which the machine is running, and has run for so long.
func (s Steal) When(ran time.Duration) time.Duration {
	if s.stolen == 0 {
		return ran
	}
	return s.start(ran/s.length()) + ran%s.length()
}

// Wait returns how long after a time the machine next runs: 0 if it is running.
func (s Steal) Wait(at time.Duration) time.Duration { return s.When(s.Ran(at)) - at }

// Stop returns when the slice ends that holds a time, or else the next slice.
func (s Steal) Stop(at time.Duration) time.Duration {
	if s.stolen == 0 {
		return math.MaxInt64
	}
	return s.start(s.Ran(at)/s.length()) + s.length()
}

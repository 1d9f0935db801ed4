package relay

import (
	"cmp"
	"time"
)

const (
	// soonTime is long enough for a probe's result to reach the controller, and its plan everyone.
	soonTime = 900 * time.Millisecond
	// firstGap is assumed between steps, until one has been seen.
	firstGap = 5 * time.Second
	// A gap shorter than leastGap is a pause within a step.
	leastGap = time.Second
)

// rhythm follows the work, to tell when the next step is about to begin. Most of a step
// is given its trees before any of it has been measured, so that is when to probe.
type rhythm struct {
	busySince, busyUntil time.Time
	gap                  time.Duration // between the last two steps
	next                 time.Time     // when a step will next be soon; zero until there has been one
}

// beat takes whether any site has work, and reports whether a step has just become soon.
func (r *rhythm) beat(now time.Time, busy bool) (soon bool) {
	rest := now.Sub(r.busyUntil)
	if busy {
		if rest >= leastGap {
			r.busySince = now
			if !r.busyUntil.IsZero() {
				r.gap = rest
			}
		}
		r.busyUntil, r.next = now, now.Add(max(cmp.Or(r.gap, firstGap)-soonTime, leastGap))
		return false
	}
	if r.next.IsZero() || now.Before(r.next) {
		return false
	}
	r.next = now.Add(rest) // if it is late, it may be much later
	return true
}

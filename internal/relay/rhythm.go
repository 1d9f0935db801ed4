package relay

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// firstGap is assumed between steps, until one has been seen.
	firstGap = 5 * time.Second
	// Until then, and for up to longestGap, the guess is repeated after gropeEvery, or a quarter of the rest so far.
	gropeEvery = 3 * time.Second
	longestGap = 40 * time.Second
	// A gap shorter than leastGap is a pause within a step.
	leastGap = time.Second
	// A trainer's word is in time if the step comes leastNotice after it, in which a probe's result reaches the plan.
	leastNotice = mesh.SoonTime / 2
)

// rhythm tells when the next step is about to begin: from the trainers' word, or else from the last gap.
// Most of a step is given its trees before any of it has been measured, so that is when to probe.
type rhythm struct {
	busySince, busyUntil time.Time
	gap                  time.Duration // between the last two steps
	next                 time.Time     // when a step will next be soon; zero until there has been one

	told   bool      // some trainer says that one is
	toldAt time.Time // when they began to
	warned bool      // the last step came with word in time, so the next is not guessed at
}

// beat takes whether any site has work, and whether any expects some. It reports whether a step has just become soon.
func (r *rhythm) beat(now time.Time, busy, told bool) (soon bool) {
	rest, news := now.Sub(r.busyUntil), told && !r.told
	r.told = told
	if busy {
		if rest >= leastGap {
			r.busySince = now
			if !r.busyUntil.IsZero() {
				r.gap = rest
			}
			notice := now.Sub(r.toldAt)
			r.warned = notice >= leastNotice && notice < 2*mesh.SoonTime
		}
		r.busyUntil, r.next = now, now.Add(max(cmp.Or(r.gap, firstGap)-mesh.SoonTime, leastGap))
		return false
	}
	if news && rest >= leastGap-mesh.SoonTime {
		r.toldAt = now
		return true
	}
	if r.next.IsZero() || now.Before(r.next) {
		return false
	}
	r.next = now.Add(rest) // if it is late, it may be much later
	if r.groping(now) {
		r.next = now.Add(max(rest/4, gropeEvery))
	}
	return !r.warned
}

// groping reports whether there has been just one step, and the next may come at any moment.
func (r *rhythm) groping(now time.Time) bool { return r.gap == 0 && now.Sub(r.busyUntil) < longestGap }

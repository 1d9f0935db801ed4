package udp

import "time"

const (
	// A lane never keeps a queue as long as strayQueue, beyond its ownQueue. If
	// every packet for rerouteTime and three round trips is that late, the
	// route itself has grown longer.
	strayQueue  = 5 * targetQueue / 2
	rerouteTime = 500 * time.Millisecond
)

// lateSpell is a time in which no packet has been nearly as quick as the quickest ever.
type lateSpell struct {
	since      time.Duration // 0 if there is none
	capacity   float64       // at its start
	rtt, delay time.Duration // the least during it
}

// followRoute takes a lasting rise in delay as the new floor. followDrain does
// so sooner for a small rise, but it needs samples, and after a large one the
// lane sends too little and too unevenly to give any.
func (r *rateControl) followRoute(now, rtt, delay time.Duration) {
	s := &r.late
	if s.since == 0 {
		*s = lateSpell{now, r.capacity, rtt, delay}
	}
	s.rtt, s.delay = min(s.rtt, rtt), min(s.delay, delay)
	stray := strayQueue + time.Duration(ownQueue/s.capacity*float64(time.Second))
	switch outward := s.delay-r.baseDelay > stray; {
	case !outward && s.rtt-r.rtt <= 2*stray: // there is a queue each way
		s.since = 0
	case delay-s.delay > 4*stray: // a route's delay is steady; this is a queue that is still growing
		s.since = 0
	case r.congested(now): // a queue that overflows stays as it is, too
		s.since = 0
	case now-s.since > rerouteTime+3*s.rtt:
		if outward {
			r.baseDelay, r.queue, r.leastQueue, r.drain = s.delay, 0, 0, drain{}
		}
		r.rtt, s.since = s.rtt, 0
		r.set(max(r.capacity, s.capacity))
	}
}

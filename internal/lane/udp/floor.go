package udp

import "time"

const (
	// maxDrift is the most by which two clocks' rates differ, NTP's slewing included.
	maxDrift = 0.001
	// A check halves the rate for checkTime: enough to shorten a real queue
	// visibly, even where most of the link is another tenant's.
	checkGain  = 0.5
	checkTime  = 160 * time.Millisecond
	checkEvery = 10 * time.Second
)

// floor is the path's delay with no queue. Any packet can lower it. Raising it
// takes proof, because a queue taken for the floor is a queue that never drains.
type floor struct {
	rtt       time.Duration
	baseDelay time.Duration // one way, offset by the clocks' difference
	observed  time.Duration
	mistaken  time.Duration // when a routine check last showed the floor to have been too high
	busySince time.Duration
	phase     time.Duration // of the sender's epoch on the wall clock, within checkEvery

	drain drain
	check check
}

// least is the shortest journeys of some packets. The zero value has seen none.
type least struct{ rtt, delay time.Duration }

func (l *least) add(rtt, delay time.Duration) {
	if l.rtt == 0 {
		*l = least{rtt, delay}
	}
	*l = least{min(l.rtt, rtt), min(l.delay, delay)}
}

// drain follows the ordinary attempt to shorten the queue.
type drain struct {
	queue    time.Duration // at its start; 0 if there is none
	capacity float64
	expected time.Duration // how much shorter the queue should be by now
}

// check is a deliberate slowing down. A delay that stops falling during it is no queue of the lane's.
type check struct {
	until     time.Duration // 0 if there is none
	routine   bool          // nothing suggests that the floor has risen
	doubtful  bool          // except a long queue: a lane settles far below its share on a false one
	baseDelay time.Duration // at its start
	halves    [2]least
	capacity  float64 // to go back to if there was no queue
}

// measureQueue returns how long a packet queued on its way.
func (r *rateControl) measureQueue(now time.Duration, m mark) time.Duration {
	rtt, delay := max(now-m.sent, 1), m.arrived-m.sent
	if r.rtt == 0 {
		r.rtt, r.baseDelay, r.observed = rtt, delay, now
	}
	r.followRoute(now, rtt, delay)
	r.baseDelay = min(r.baseDelay, delay)
	// The queue one way is no longer than the queues both ways. If it seems to be,
	// the clocks have drifted; or, if that is too sudden, the way back has shortened.
	if excess := delay - r.baseDelay - max(rtt-r.rtt, 0); excess > 0 {
		if delay-r.baseDelay < rtt { // otherwise a clock has jumped
			excess = min(excess, time.Duration(maxDrift*float64(now-r.observed))+1)
		}
		r.baseDelay += excess
	}
	r.rtt, r.observed = max(min(r.rtt, rtt-(delay-r.baseDelay)), 1), now
	r.followCheck(m, rtt, delay)
	r.checkRoutinely(now)
	return max(delay-r.baseDelay, 0)
}

func (r *rateControl) followCheck(m mark, rtt, delay time.Duration) {
	c := &r.check
	switch left := c.until - m.sent; {
	case c.until == 0 || left > checkTime:
	case left > checkTime/2:
		c.halves[0].add(rtt, delay)
	case left > 0:
		c.halves[1].add(rtt, delay)
	default:
		if first, second := c.halves[0], c.halves[1]; first.rtt > 0 && second.rtt > 0 && !r.congested(m.sent) {
			flat := second.delay > first.delay-noQueue/3
			if first.add(second.rtt, second.delay); flat && (!c.routine || c.doubtful) {
				r.baseDelay, r.queue, r.leastQueue = first.delay, 0, 0
				r.set(max(r.capacity, c.capacity))
			}
			r.rtt = max(r.rtt, first.rtt-max(first.delay-r.baseDelay, 0))
		}
		if c.routine && r.baseDelay < c.baseDelay-noQueue/2 {
			r.mistaken = m.sent
		}
		*c, r.drain = check{}, drain{}
	}
}

// checkRoutinely empties the queue of a link that has long been busy. Until then
// drifting clocks can hide part of it, and a lane that joined late never saw the
// floor. It happens on the wall clock's beat, so that all of a site's lanes drain together.
func (r *rateControl) checkRoutinely(now time.Duration) {
	if now-r.sampled > time.Second { // a slow lane's samples are far apart
		r.busySince = now
	}
	if late := (now + r.phase) % checkEvery; late < checkTime/4 && now-r.busySince > checkEvery/2 && r.check.until == 0 {
		r.check = check{until: now - late + checkTime, routine: true, doubtful: r.queue > 2*targetQueue, baseDelay: r.baseDelay}
	}
}

// followDrain notices a delay that sending less does not shorten. That is a
// longer route, another tenant's standing queue, or chance; a check tells which.
func (r *rateControl) followDrain(now, span time.Duration, unclear bool) {
	d, gain := &r.drain, r.gain(now)
	switch {
	case gain >= 1:
		*d = drain{}
	case now-r.mistaken < checkEvery, (r.queue-targetQueue).Seconds()*max(r.capacity, d.capacity) < 3*ownQueue: // it is only yielding to slower lanes
		*d = drain{}
	case d.queue == 0 || r.queue < d.queue-noQueue/2 && d.expected > 0:
		*d = drain{queue: r.queue, capacity: r.capacity}
	case r.queue > d.queue+targetQueue || unclear && r.overflowing():
		d.queue, d.expected = r.queue, 0
	default:
		d.expected += time.Duration(float64(span) * (1 - gain))
		if d.expected > 3*targetQueue+time.Duration(2*float64(r.rtt+r.queue)*(1-gain)) && r.check.until == 0 {
			r.check = check{until: now + checkTime, capacity: d.capacity}
		}
	}
}

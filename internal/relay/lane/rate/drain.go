package rate

import "time"

// A lane that is always busy never sees its link empty, and cannot tell a queue
// from a route that has grown longer. So now and then it halves its rate. It does
// so by the clock, as all others do, or they would fill the gap.
const (
	drainGain = 0.5
	drainTime = 125 * time.Millisecond
	// It does so in each basePeriod; but in each doubtPeriod while the queue
	// stays over its target by doubtQueue, until a rival has explained it for doubtTime.
	doubtPeriod = time.Second
	doubtTime   = 4 * time.Second
	doubtQueue  = 3 * time.Millisecond
	// A delay is the path's if it moves by less than flatQueue in flatTime of a drain.
	flatQueue = 2500 * time.Microsecond
	// A lane that has given way for easedTime, and lost nothing to overflow, keeps no queue.
	easedTime  = 2 * time.Second
	leastHeard = 0.4
	flatTime   = 45 * time.Millisecond
)

type drain struct {
	busySince    time.Duration
	settledAt    time.Duration // when the queue was last near its target, or explained
	deceivedAt   time.Duration // when a drain last showed that the base had included a queue
	base         time.Duration // before that drain
	overflowedAt time.Duration
	capacity     float64 // at settledAt

	easedSince time.Duration // the lane has sent well below the capacity
	eased      journey       // the quickest, in the later half of that time

	// The samples in a row whose delay has not moved:
	level       journey // the zero value is none
	queue, flat time.Duration
}

func (c *Control) draining(now time.Duration) bool {
	d, clock := &c.drain, now+c.clock
	switch {
	case now-c.sampled > time.Second:
		return false
	case c.sampled-d.settledAt > doubtPeriod/2, now-d.deceivedAt < doubtPeriod:
		return clock%doubtPeriod < drainTime
	}
	return now-d.busySince > basePeriod && clock%basePeriod < drainTime
}

// learnPath raises the base if a drain finds a delay that does not fall.
func (c *Control) learnPath(now time.Duration, s *sample) {
	d, jitter := &c.drain, c.delay.jitter()
	if c.loss.overflowing {
		d.overflowedAt = now
	}
	// A queue that overflows stays as it is, too.
	brimming := now-d.overflowedAt < doubtPeriod
	explained := c.share.on && c.share.age > doubtTime
	if brimming || explained || c.delay.queue < targetQueue+doubtQueue+jitter {
		d.settledAt, d.capacity = now, c.capacity
	}
	if !s.to.draining {
		if d.base-c.delay.base.delay > noQueue+jitter && s.from.draining {
			d.deceivedAt = now
		}
		d.base = c.delay.base.delay
	}
	// A lane that is a small part of its link cannot move the queue visibly.
	faint := c.share.on && c.share.delivered < leastHeard*c.share.whole
	if brimming || faint || !s.from.draining || !s.to.draining {
		d.level = journey{}
		return
	}
	this := journey{now - s.to.Sent, s.leastDelay}
	if d.level.rtt == 0 || (c.delay.queue-d.queue).Abs() > flatQueue+jitter/4 {
		d.level, d.queue, d.flat = this, c.delay.queue, 0
		return
	}
	d.level, d.flat = d.level.least(this), d.flat+s.sendSpan()
	if d.flat >= flatTime {
		c.raiseBase(d.level)
	}
}

// followEasing takes every packet's journey. After a large rise in delay the lane
// sends too little for a drain to give samples, but is draining all the time.
func (c *Control) followEasing(now time.Duration, m Mark) {
	d := &c.drain
	if m.gain > easedGain || c.loss.overflowing || c.share.on {
		d.easedSince, d.eased = m.Sent, journey{}
		return
	}
	elapsed := m.Sent - d.easedSince
	if elapsed > easedTime/2 {
		d.eased = d.eased.least(journey{now - m.Sent, m.delay()})
	}
	if elapsed < easedTime {
		return
	}
	if _, unsteady := c.delay.recentTrip(); !unsteady {
		c.raiseBase(d.eased)
	}
	d.easedSince, d.eased = m.Sent, journey{}
}

// raiseBase takes a journey that met no queue. What the lane gave up for the rest of its delay, it takes back.
func (c *Control) raiseBase(to journey) {
	c.delay.base.rtt = to.rtt
	if to.delay > c.delay.base.delay+flatQueue+c.delay.jitter() {
		c.delay.base, c.delay.lately, c.delay.queue = to, to, 0
		c.setCapacity(max(c.capacity, c.drain.capacity))
	}
}

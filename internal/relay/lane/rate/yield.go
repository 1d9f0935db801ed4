package rate

import (
	"math/bits"
	"time"
)

const (
	// A queue is another's if it has not answered, by a third, to rivalWithheld
	// and to a round trip and patience of giving way. Another Braid makes room in that time.
	rivalWithheld = 30 * time.Millisecond
	patience      = 100 * time.Millisecond
	// At a gain above easedGain, other lanes may take up what this one leaves, and the queue stay as it is.
	easedGain = 0.8
	// Below sunkShare of its peak, a lane's losses are not its own doing.
	sunkShare = 0.25
	// A lane that has fallen too low to pulse, and meets overflow however little it sends, claims fallenClaim.
	// Its probes cannot lift it: beside a full queue they lose so much that they too may find less than leastClaim.
	fallenClaim = 2 * leastClaim

	// A lane is being squeezed if its capacity falls to squeezeShare or less in each of
	// squeezePeriods in a row, with no queue over squeezeQueue. A link that shrinks does so at once.
	squeezePeriod  = 400 * time.Millisecond
	squeezePeriods = 3
	squeezeShare   = 0.94
	squeezeQueue   = 4 * targetQueue
	// CUBIC near its last peak grows far more slowly than that, and is watched for over longer periods.
	creepPeriod  = 4 * squeezePeriod
	creepPeriods = 2

	// A link is occupied if restSightings of the last eight looks, restSpacing apart, found a long queue.
	restSightings = 3
	restSpacing   = 100 * time.Millisecond
)

// yielding is a time in which the lane has been giving way to a queue or to overflow.
type yielding struct {
	since    time.Duration // 0 if there is none
	capacity float64       // at its start

	// Since the queue last answered:
	from     time.Duration // on the sender's clock; 0 until giving way can have shown
	queue    time.Duration
	withheld time.Duration
}

// giveWay follows the lane's attempt to shorten the queue. If that fails, the queue may be a rival's.
func (c *Control) giveWay(now time.Duration, s *sample, before float64) {
	// At a full queue a slow lane's samples are lossy only by turns. Were each clean one
	// to end the attempt, the lane would sink until it is too slow to claim anything.
	// Loss alone may be a policer's, so there must also be a queue, or a fall far below any limit that it has met.
	sinking := c.share.wanted() && (c.delay.queue > 2*targetQueue || c.capacity < sunkShare*c.peak)
	overflowing := c.loss.overflowing || (sinking && c.loss.recent > c.loss.random+2*heavyLoss)
	y, queue, lossy := &c.yielding, c.delay.queue, overflowing || c.loss.run.samples > 0
	switch {
	case c.collapsed(s), c.queueGain() >= 1 && !lossy:
		*y = yielding{}
	case y.since == 0:
		*y = yielding{since: now, capacity: before}
	case s.from.Sent < y.since:
	case y.from == 0, !lossy && queue < y.queue-max(y.withheld/3, flatQueue):
		y.from, y.queue, y.withheld = s.to.Sent, queue, 0
	case s.to.gain <= easedGain || overflowing:
		y.withheld += s.withheld()
		waited := s.to.Sent-y.from > c.feedbackTime()+patience
		due := y.capacity
		if due < leastClaim && overflowing && c.fallen() {
			due = min(c.peak, fallenClaim)
		}
		measurable := due >= leastClaim
		if waited && measurable && (overflowing || (y.withheld > rivalWithheld && now > c.share.ownUntil)) {
			c.share.begin(due)
			c.setCapacity(max(c.capacity, c.share.claim()))
			*y = yielding{}
		}
	}
}

// squeeze follows the capacity of a lane that keeps its queue short only by giving up more and more,
// as it does beside a few flows that grow slowly.
type squeeze struct {
	since        time.Duration // of this period; 0 if there is none
	sum, samples float64       // of the capacity, in this period
	last         float64       // its mean in the last one
	falls        int
}

func (c *Control) followSqueeze(s *sample, q *squeeze, period time.Duration, periods int) {
	switch {
	case s.starved() || c.delay.queue > squeezeQueue:
		*q = squeeze{}
		return
	case q.since == 0:
		q.since = s.from.Sent
	}
	q.sum += c.capacity
	q.samples++
	if s.to.Sent-q.since < period {
		return
	}
	mean := q.sum / q.samples
	if mean > squeezeShare*q.last {
		q.falls = -1
	}
	*q = squeeze{last: mean, falls: q.falls + 1}
	if q.falls >= periods && s.to.Sent > c.share.ownUntil {
		c.share.begin(c.capacity)
		*q = squeeze{}
	}
}

// rest is what a lane with no work has seen of its link's queue.
type rest struct {
	long   uint8 // a bit for each of the last looks
	looked time.Duration
}

// occupied reports whether someone keeps a longer queue there than any Braid would.
func (r *rest) occupied() bool { return bits.OnesCount8(r.long) >= restSightings }

func (c *Control) observeRest(now time.Duration, m Mark) {
	r := &c.rest
	if m.Probing || now-c.sampled < IdleTime || m.Sent-r.looked < restSpacing {
		return
	}
	r.looked = m.Sent
	r.long <<= 1
	if c.delay.queueOf(m.delay()) > c.target()*3/2+2*c.delay.jitter() {
		r.long |= 1
	}
}

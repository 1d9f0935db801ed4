package rate

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	// targetQueue is the delay that a busy lane keeps on its link. It hides the
	// sender's timers, and shows at once any change in capacity.
	targetQueue = 12 * time.Millisecond
	// Less than noQueue may be the lane's own batch, or a busy machine.
	noQueue = 5 * time.Millisecond
	// On top of that each lane keeps its own queue: what ownRate comes to in a round trip, and at least
	// leastOwn bytes. Slow lanes then bear a longer delay than fast ones, so all drift towards equal parts.
	ownRate    = 110e3
	leastOwn   = 4 << 10
	longestOwn = 200 * time.Millisecond
	// A link that overflows before the target gets half of the queue that it did
	// hold, and no less than leastRoom. The target then doubles every roomDoubling.
	leastRoom    = time.Millisecond
	roomDoubling = 2 * time.Second

	// IdleTime is how long a link is left before it may have become anything.
	IdleTime = 250 * time.Millisecond

	// The capacity is averaged over capacityMemory, or openingMemory in a burst's
	// first sample; and for longer by jitterSmoothing times the jitter.
	capacityMemory  = 30 * time.Millisecond
	openingMemory   = 3 * time.Millisecond
	jitterSmoothing = 5
	peakMemory      = time.Minute

	// The rate is the capacity times a gain within these bounds.
	leastGain = 0.25
	mostGain  = 2
	// While flat out meets no queue, the gain starts at calmGain, and rises by calmRise a round trip up to calmMost.
	calmGain = 1.1
	calmRise = 0.2
	calmMost = 1.5
	// Beyond its share, a lane takes what others leave only slowly. They are likely to want it back.
	sharedGain = 1.02
	// overflowGain empties a queue that is too short to show as delay.
	overflowGain = 0.92

	// A batch is batchTime of the rate: large enough to be cheap, and small beside the
	// queue. It is no less than a sample, unless that would take over longestBatch.
	batchTime    = 3 * time.Millisecond
	longestBatch = 20 * time.Millisecond
	// A full queue takes of each batch only what room has come free since the one
	// before, whoever's that was. TCP sends about a millisecond's worth at a time.
	crowdedBatch = 250 * time.Microsecond

	firstRate = 2.5e6
	// Max is more than any lane sends.
	Max = 12.5e9
)

// Control is one lane's rate. Make it with New.
type Control struct {
	// InFlight is the bytes whose fate is not known. The lane keeps it up to date.
	InFlight int

	capacity float64 // the rate at which the link delivers to this lane when it has a queue
	measured bool
	peak     float64
	limit    float64       // the operator's; 0 for none
	clock    time.Duration // added to a time, gives the site's clock

	sample    sample
	sampled   time.Duration // when the last one ended
	arriving  float64       // during it
	passed    float64       // the same, averaged over samples that were not lossy
	stall     time.Duration // the queue that a stall seemed to be, until half of it has gone
	fullAt    time.Duration // when a queue was last seen
	calmSince time.Duration // since when flat out has met no queue; 0 if it has
	room      time.Duration // the longest queue that the link is known to hold, twice over

	delay    delay
	loss     loss
	hearing  hearing
	drain    drain
	yielding yielding
	squeeze  squeeze
	creep    squeeze
	rest     rest
	share    share
	probe    probe
}

// New returns the control of a lane that knows nothing of its link.
func New() Control {
	return Control{capacity: firstRate, room: 2 * targetQueue, share: share{aim: mesh.DefaultShare},
		loss: loss{random: firstLoss, weight: firstWeight}}
}

// Follow takes the relay's word on everything but the capacity.
func (c *Control) Follow(now time.Duration, advice lane.Advice) {
	c.limit, c.clock = advice.Cap, advice.Clock-now
	c.share.aim = cmp.Or(advice.Share, mesh.DefaultShare)
	c.setCapacity(c.capacity)
}

// Adopt takes a capacity that other lanes have found.
func (c *Control) Adopt(capacity float64, shared bool) {
	c.setCapacity(capacity)
	c.measured, c.peak = true, max(c.peak, c.capacity)
	c.share.on, c.yielding = false, yielding{}
	if shared {
		c.share.begin(c.capacity)
	}
}

func (c *Control) setCapacity(capacity float64) {
	c.capacity = c.limited(min(max(capacity, lane.MinRate), Max))
}

func (c *Control) limited(rate float64) float64 {
	if c.limit > 0 {
		return min(rate, c.limit)
	}
	return rate
}

// Pacing returns the rate to send at now.
func (c *Control) Pacing(now time.Duration) float64 {
	return c.limited(c.steady(now) * (1 + pulseDepth*float64(c.pulse(now))))
}

// Shared reports whether the lane is claiming a share of a link that others fill.
func (c *Control) Shared() bool { return c.share.on }

// Crowded reports whether the link's queue may be full.
func (c *Control) Crowded() bool { return c.share.on || c.loss.overflowing || c.rest.occupied() }

// Batch returns how many bytes to send at once.
func (c *Control) Batch(now time.Duration) int {
	rate := c.limited(c.steady(now))
	if c.Crowded() || c.pulse(now) != 0 {
		return int(rate * max(c.share.batch, crowdedBatch).Seconds())
	}
	return int(max(rate*batchTime.Seconds(), min(leastSample, rate*longestBatch.Seconds())))
}

// Stamp describes the lane for a packet that it sends now.
func (c *Control) Stamp(now time.Duration) Stamp {
	rate := c.limited(c.steady(now))
	return Stamp{draining: c.draining(now), pulse: c.pulse(now), rate: float32(rate), gain: float32(rate / c.capacity)}
}

// steady returns the rate, pulses aside.
func (c *Control) steady(now time.Duration) float64 {
	if c.draining(now) {
		return c.capacity * min(c.gain(now), drainGain)
	}
	return max(c.capacity*c.gain(now), c.share.claim())
}

// gain returns the ratio of rate to capacity that brings the queue to its target.
func (c *Control) gain(now time.Duration) float64 {
	if now < c.probe.boostUntil {
		return c.probe.boost
	}
	gain := c.queueGain()
	switch {
	case c.loss.overflowing:
		gain = min(gain, overflowGain)
	case !c.measured && c.empty():
		gain = mostGain
	case c.share.on:
		gain = min(gain, sharedGain)
	case c.calmSince != 0:
		trips := float64(now-c.calmSince) / float64(c.feedbackTime())
		haste := min(calmGain+calmRise*trips, calmMost) - 1
		// A link with little room gives no warning before it overflows.
		gain = max(gain, 1+haste*square(float64(c.room)/float64(2*targetQueue)))
	}
	return min(max(gain, leastGain), mostGain)
}

func square(x float64) float64 { return x * x }

func (c *Control) queueGain() float64 {
	// Acting over one and a half times the feedback's delay keeps the loop well damped.
	return 1 + float64(c.target()-c.presentQueue())/float64(c.feedbackTime()*3/2)
}

// feedbackTime returns how long a change of rate takes to show in the samples.
func (c *Control) feedbackTime() time.Duration {
	return c.unqueuedTrip() + slot + queueSmoothing*c.delay.jitter()
}

// unqueuedTrip returns the round trip without the queue on the way out, but with any on the way back.
func (c *Control) unqueuedTrip() time.Duration {
	return max(c.delay.roundTrip-max(c.delay.queue, 0)-c.delay.jitter(), c.RTT())
}

func (c *Control) target() time.Duration {
	own := max(int(ownRate*c.RTT().Seconds()), leastOwn)
	return c.room/2 + c.delay.jitter()/3 + min(c.TimeFor(own), longestOwn)
}

// empty reports whether the last samples met no queue to speak of.
func (c *Control) empty() bool { return c.delay.queue < noQueue+c.delay.jitter()/3 }

// longQueue reports whether they met much more than lanes would keep.
func (c *Control) longQueue() bool { return c.delay.queue > 2*targetQueue+c.target()/3 }

// presentQueue is the queue as it is now, not as it was a round trip ago. After
// a fall in capacity the two differ by all that the lane has since held back.
func (c *Control) presentQueue() time.Duration {
	queue := max(c.delay.queue, 0)
	implied := c.TimeFor(c.InFlight) - c.delay.base.rtt
	return min(queue, max(implied, 2*targetQueue))
}

// learn takes the sample that has just ended.
func (c *Control) learn(now time.Duration) {
	s := &c.sample
	if !s.enough() || s.span()+c.delay.jitter() < leastSpan {
		return
	}
	if now-c.sampled > time.Second { // a slow lane's samples are far apart
		c.drain.busySince, c.drain.settledAt = now, now
	}
	c.sampled = now
	c.delay.measureQueue(s)
	c.loss.observe(s, c.longQueue(), c.pressing(s))
	before := c.capacity
	full := c.learnCapacity(s)
	c.learnRoom(s)
	c.learnPath(now, s)
	if full {
		c.measured, c.fullAt = true, now
	}
	switch {
	case full || s.starved() || s.to.Probing || !c.empty():
		c.calmSince = 0
	case c.calmSince == 0:
		c.calmSince = now
	}
	c.peak = max(c.peak*(1-weight(s.span(), peakMemory)), c.capacity)
	c.followProbe(now, s, full, before)
	if c.share.on {
		c.learnShare(now, s)
	} else if !s.to.Probing {
		c.giveWay(now, s, before)
		c.followSqueeze(s, &c.squeeze, squeezePeriod, squeezePeriods)
		if c.share.wanted() {
			c.followSqueeze(s, &c.creep, creepPeriod, creepPeriods)
		}
	}
}

// collapsed reports whether so little got through that no rival or jitter can explain it.
func (c *Control) collapsed(s *sample) bool { return s.lost() > outageLoss && c.longQueue() }

// pressing reports whether the lane was pushing against what may be a limit, so that its loss may be its own doing.
func (c *Control) pressing(s *sample) bool {
	return s.from.gain >= 1 && (c.room < targetQueue || !c.empty())
}

// learnRoom follows how long a queue the link can hold. A policer holds none.
func (c *Control) learnRoom(s *sample) {
	c.room = min(c.room+scale(c.room, weight(s.sendSpan(), roomDoubling)), 2*targetQueue)
	// Sending more into a limit never gets less through, as a burst of loss does.
	const asMuch = 0.85
	switch {
	case c.loss.run.samples == 0:
		c.passed += (c.arriving - c.passed) * weight(s.sendSpan(), recentMemory)
	case c.loss.overflowing && !c.share.on && c.arriving > asMuch*c.passed:
		c.room = min(c.room, max(c.delay.queue, 2*leastRoom))
	case c.loss.lossy && s.from.pulse > 0 && !c.longQueue():
		c.hearing.joinUntil = 0 // the queue is too short to hold a pulse
	}
}

// learnCapacity moves the capacity by a sample, and reports whether the sample found the link full.
func (c *Control) learnCapacity(s *sample) (full bool) {
	const (
		slowdown   = 0.85 // packets that arrive at less than this share of their rate have met a queue
		fastest    = 1.3  // what a stalled machine lets through all at once is not the link's doing
		overworked = 0.7  // a lane that sends less than this share of its rate is held back by its machine
	)
	jitter, served := c.delay.jitter(), c.loss.served(s)
	span := max(s.span(), scale(time.Second, served/(fastest*max(s.sending(), c.capacity)))-2*jitter)
	memory := capacityMemory + jitterSmoothing*jitter
	switch {
	case c.collapsed(s) && s.span() > 4*slot: // for a slot or two, it may be only bad luck at a full queue
		memory = 0
	case c.share.on:
		memory += recentMemory / 2
	case s.opening:
		memory = openingMemory + 2*jitter
	}
	c.arriving += (served - c.arriving*span.Seconds()) / (span + queueSmoothing*jitter + 1).Seconds()

	slowed := served < slowdown*s.sending()*(span-2*jitter).Seconds() && c.delay.queueOf(s.to.delay()) > noQueue/2
	full = slowed || c.loss.overflowing || (!c.empty() && (!s.starved() || c.delay.queue > 2*c.target()))
	carried := min(c.loss.passed(s)/(span+jitter/2).Seconds(), s.sending())
	switch {
	case c.share.on && s.starved() && !c.collapsed(s):
	case full || c.share.on:
		c.setCapacity(c.capacity + (served-c.capacity*span.Seconds())/(span+memory).Seconds())
	case s.to.Probing:
		c.setCapacity(max(c.capacity, carried))
	case s.sending() > c.capacity:
		// Under jitter, one sample's arrivals say little. That no queue has built up says more.
		proven := max(carried, min(s.sending(), float64(s.from.rate)))
		if s.starved() || jitter < noQueue {
			proven = carried
		}
		rise := max(weight(s.sendSpan(), memory), 0.5*weight(slot, jitterSmoothing*jitter))
		c.setCapacity(c.capacity + rise*max(proven-c.capacity, 0))
	case !s.starved() && s.from.pulse == 0 && s.sending() < overworked*float64(min(s.from.rate, s.to.rate)):
		c.setCapacity(c.capacity + weight(s.sendSpan(), 7*memory)*(s.sending()-c.capacity))
		c.measured = true
	}
	return full
}

// TimeFor returns how long the lane's part of the link takes to carry bytes.
func (c *Control) TimeFor(bytes int) time.Duration {
	return scale(time.Second, float64(bytes)/c.capacity)
}

// Window bounds the bytes in flight, for when acknowledgements stop.
func (c *Control) Window() int {
	trip := c.delay.roundTrip
	if !c.share.on {
		trip = c.unqueuedTrip() // a collapsed link's queue must not earn it more
	}
	return int(2 * max(c.capacity, c.share.claim()) * (trip + 4*targetQueue + 2*c.delay.jitter()).Seconds())
}

// RTT returns the round trip with no queue.
func (c *Control) RTT() time.Duration { return c.delay.base.rtt }

// RoundTrip returns how long an acknowledgement takes just now.
func (c *Control) RoundTrip() time.Duration {
	return max(c.delay.roundTrip, c.RTT()+c.delay.queue)
}

// Queue returns how long the last sample's packets waited on the link.
func (c *Control) Queue() time.Duration { return max(c.delay.queue, 0) }

// Loss returns the share of packets that the lane should expect to lose.
func (c *Control) Loss() float64 {
	if c.share.on {
		return max(c.loss.random, c.loss.recent)
	}
	return c.loss.random
}

// Yield returns the share of the link's bytes that are frames delivered, given the share that are frames sent.
func (c *Control) Yield(payload float64) float64 { return payload * (1 - c.loss.random) }

// State describes the lane, but for whether it is up.
func (c *Control) State(now time.Duration, payload float64) lane.State {
	const recent = 4 * slot
	yield := c.Yield(payload)
	s := lane.State{RTT: c.RTT(), Lag: c.delay.jitter(), Loss: c.loss.random, Full: now-c.fullAt < recent}
	s.Trip, s.Unsteady = c.delay.recentTrip()
	if c.measured {
		s.Capacity = c.capacity * yield
	}
	if c.share.on {
		s.Capacity = c.limited(c.share.expected(c.capacity)) * yield
		s.Lag += c.share.lag
		s.Whole = c.share.whole * yield
	}
	if now-c.sampled < recent && !c.sample.to.Probing {
		s.Rate = max(c.arriving, 0) * yield
	}
	if now-c.sample.to.Sent < c.RoundTrip()+c.delay.queue+recent {
		s.Queue = max(c.delay.queue, 0)
	}
	return s
}

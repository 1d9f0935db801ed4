package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	// Answers are averaged over shareMemory, and for longer by shareSmoothing times the jitter.
	shareMemory    = 1500 * time.Millisecond
	shareSmoothing = 100
	// What was believed of the whole link counts as priorPulses answers.
	priorPulses = 3
	// After a rest it counts as restedPulses. The first answers of a step are the least sure.
	restedPulses = 8
	// wholeGrowth is the most that the whole link is believed to grow in a round trip.
	wholeGrowth = 0.6
	// Where overflow is worse than fairOverload, the lane sends more to make up for it, by up to maxMakeUp.
	fairOverload = 1.25
	maxMakeUp    = 1.4
	// Batches are sized, up to longestCrowded, so that low slots lose fairLoss.
	fairLoss       = 0.05
	longestCrowded = 500 * time.Microsecond
	// If less than leastDelivered of the lane's share arrives, the link has shrunk.
	leastDelivered = 0.3

	// A link is Braid's own again once Braid has ownShare of it, over enoughPulses.
	ownShare     = 0.8
	enoughPulses = 10
	// So it is after quietTime with no long queue: whoever else is there gives way, as another Braid does.
	quietTime = 3 * time.Second
	// It then stays so for ownMemory, while the lanes find their parts of it.
	ownMemory = 8 * time.Second
	// It is vacant if even high pulses meet no queue for longer than TCP pauses to measure its path.
	vacantTime = 500 * time.Millisecond
	// Below leastClaim a low slot has no packet, and nothing can be measured.
	leastClaim = leastHalfPulse / (1 - pulseDepth) * float64(time.Second/slot)
	// tenantMemory is how long others' queues are expected after the last pulse.
	tenantMemory = time.Minute
)

// share is the lane's claim on a link that others fill.
//
// A queue that is not empty serves everyone in proportion to what they offer.
// So (rate sent) / (rate arrived) = (all that is offered) / (the whole link),
// whether the excess waits or overflows. A step in the lane's rate moves the left
// side by that step over the whole link, before any rival has had time to react.
type share struct {
	aim      float64       // the operator's
	ownUntil time.Duration // until when a long queue is taken to be other lanes', since they have just answered
	on       bool
	whole    float64 // this lane's part of the link, were it all Braid's

	age time.Duration // of sending, since it began

	steps, answers float64 // decaying sums: of the steps in rate, and of how the overload answered
	pulses         int
	delivered      float64       // the rate that arrived during those pulses
	overload       float64       // lately: rate sent over rate arrived
	vacant         time.Duration // of sending, since a pulse last met a queue
	quiet          time.Duration // of sending, since the last long queue or overflow
	lag            time.Duration // what the others' queue and the repair of overflow add to a frame's way
	batch          time.Duration // of the rate, sent at once; no less than crowdedBatch
	half           half          // the last slot
}

// half is what one slot of a pulse showed.
type half struct {
	slot              int64
	pulse             int8
	sending, overload float64
	idle              bool // the link had nothing to send
}

// begin claims a share of a link on which the lane had the given rate, which is taken to be about half.
func (h *share) begin(rate float64) {
	*h = share{aim: h.aim, on: true, whole: rate / max(h.aim, mesh.DefaultShare), overload: 1}
	h.doubt(priorPulses)
}

// doubt makes all that is believed of the link worth only so many answers.
func (h *share) doubt(worth float64) {
	h.delivered = h.aim * h.whole
	h.steps = worth * 2 * pulseDepth * h.delivered
	h.answers, h.pulses = h.steps/h.whole, 0
}

// wanted reports whether the operator allows more than what is spare.
func (h *share) wanted() bool { return h.aim > mesh.SpareShare }

// claim returns the least rate to send at.
func (h *share) claim() float64 {
	if !h.on {
		return 0
	}
	due := h.aim * h.whole
	if h.pulses == 0 || h.delivered > due {
		return due
	}
	return due * min(max(h.overload/fairOverload, 1), maxMakeUp)
}

// fitBatch takes the overflow of a low slot. A full queue favours the smallest
// batches. If the lane's are far smaller than its rivals', it loses nothing until it
// has the whole link, which then seems larger than it is; if far larger, it loses everything.
func (h *share) fitBatch(lost float64) {
	h.batch = min(max(scale(h.batch, 1+fairLoss-lost), crowdedBatch), longestCrowded)
}

// expected returns the rate that will arrive if the lane pushes, given what last arrived when it did.
func (h *share) expected(capacity float64) float64 {
	return max((h.aim*h.whole+capacity)/2, capacity, lane.MinRate)
}

// learnShare takes a sample of a shared link.
func (c *Control) learnShare(now time.Duration, s *sample) {
	h := &c.share
	if now > c.delay.heldUntil+basePeriod*2 {
		c.delay.heldUntil = now + tenantMemory
	}
	// A lane that is still a tiny part of its link cannot move a rival's overflow either.
	if s.from.pulse != 0 && c.empty() && h.age > shareMemory/2 {
		c.loss.observePulse(s)
	}
	// At lossOfARound, nearly every frame needs a second round.
	const lossOfARound = 0.1
	lag := max(c.delay.queue, 0) + scale(c.delay.roundTrip, min(c.loss.recent/lossOfARound, 1))
	h.lag += scale(lag-h.lag, weight(s.sendSpan(), shareMemory))
	c.learnWhole(s)
	h.whole = min(h.whole, h.whole*c.capacity/(leastDelivered*h.claim()))
	h.age += s.sendSpan()
	h.quiet += s.sendSpan()
	if c.longQueue() || c.loss.run.samples > 1 {
		h.quiet = 0
	}
	h.vacant += s.sendSpan()
	if !c.empty() || c.loss.overflowing {
		h.vacant = 0
	}
	c.room = 2 * targetQueue // the overflow was not the lane's own
	own := h.quiet > quietTime || (h.pulses >= enoughPulses && h.delivered > ownShare*h.whole)
	if own && !c.empty() && h.quiet <= quietTime {
		h.ownUntil = now + ownMemory
	}
	if own || h.vacant > vacantTime || h.claim() < leastClaim {
		h.on, c.delay.heldUntil = false, 0
	}
}

// learnWhole takes half of a pulse, and with the second half learns from both.
func (c *Control) learnWhole(s *sample) {
	const (
		maxRatio  = 4 // more is an outage
		leastStep = 0.3
	)
	h := &c.share
	served := max(s.arrived()/(1-c.loss.random), s.sent()/maxRatio)
	this := half{c.slotOf(s.from.Sent), s.from.pulse, s.sending(), s.sending() * s.span().Seconds() / served,
		s.from.pulse < 0 && !c.loss.lossy && c.delay.queueOf(s.to.delay()) < noQueue/2-c.delay.jitter()}
	first := h.half
	h.half = this
	if s.sendSpan() > pulseTime {
		h.half.pulse = 0
		return
	}
	if this.pulse < 0 {
		h.fitBatch(s.lost() - c.loss.random)
	}
	h.overload += (min(this.overload, maxRatio) - h.overload) * weight(s.sendSpan(), recentMemory+jitterSmoothing*c.delay.jitter())
	if this.slot%2 == 0 || first.slot != this.slot-1 || first.pulse*this.pulse == 0 {
		return
	}
	step, answer := this.sending-first.sending, this.overload-first.overload
	step, answer = step*float64(this.pulse), answer*float64(this.pulse)
	if step < leastStep*pulseDepth*(this.sending+first.sending) {
		return // it had too little to send to pulse
	}
	arriving := (this.sending + first.sending) / max(h.overload, 1) / 2
	if this.idle || first.idle {
		// An empty queue cannot shorten, so the answer is cut short, as if the link
		// were larger. But nobody else is filling it either.
		answer = step / arriving
	}
	memory := min(shareMemory, h.age/2+priorPulses*pulseTime) + shareSmoothing*c.delay.jitter()
	keep := 1 - weight(pulseTime, memory)
	h.steps, h.answers = keep*h.steps+step, keep*h.answers+answer
	h.pulses++
	h.delivered += (arriving - h.delivered) * max(1-keep, 1/float64(h.pulses+priorPulses))
	most := h.whole
	if h.age > c.RTT()+hearingMemory || c.loss.overflowing { // other Braids have had time to join in
		most *= 1 + wholeGrowth*weight(pulseTime, c.RTT())
	}
	h.whole = max(h.steps/max(h.answers, h.steps/most), lane.MinRate)
}

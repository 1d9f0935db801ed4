package rate

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A pulse is two slots: in one the rate is higher by pulseDepth, and in the other lower.
	pulseTime  = 2 * mesh.SlotTime
	pulseDepth = 0.5
	// Below leastPulsing a low slot has no packet, and nothing can be measured.
	leastPulsing = packetSize / (1 - pulseDepth) * float64(time.Second/mesh.SlotTime)

	// A link is tested when its capacity has fallen to fallenShare. Meanwhile heldShare
	// of what is left is claimed: less than all, so that a queue of Braid's own drains.
	fallenShare = 0.75
	heldShare   = 0.85

	// Answers are averaged over shareMemory.
	shareMemory = 1500 * time.Millisecond
	// What was believed of the whole link counts as priorPulses answers.
	priorPulses = 3
	// wholeGrowth is the most that the whole link is believed to grow in a round trip.
	wholeGrowth = 0.6
	// The claim is cut until leastDelivered of it arrives. Either the link has shrunk, or pressing harder only loses more.
	leastDelivered = 0.5

	// After enoughPulses, the link is Braid's own if Braid has ownShare of it.
	enoughPulses = 10
	ownShare     = 0.8
	// So it is after quietTime with no long queue or overflow: whoever else is there gives way, as another Braid does.
	quietTime = 2 * time.Second
	// Tenants that pulses have measured get levelTime. Cubic's window stays level for seconds after it has backed off.
	levelTime = 6 * time.Second
)

// pulseOf returns 1 for a high slot and -1 for a low one.
//
// Which half comes first is random, but the same for all whose clocks agree, so two clusters
// measure their share together. TCP repeats one round trip later whatever gap it was
// left, so a regular beat would be filled in exactly, on some links, and seem to have no effect.
func pulseOf(slot int64) float64 {
	n := uint64(slot)
	x := (n/2 + 1) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xbf58476d1ce4e5b9
	return float64((x>>63^n)&1)*2 - 1
}

// share is what pulses have shown.
//
// A queue that is not empty serves everyone in proportion to what they offer.
// So (rate sent) / (rate arrived) = (all that is offered) / (the whole link),
// whether the excess waits or overflows. A step in Braid's rate moves the left
// side by that step over the whole link, before any tenant has had time to react.
type share struct {
	steps, answers float64 // decaying sums: of the steps in rate, and of how that ratio answered
	pulses         int
	delivered      float64 // the rate that arrived during them
	vacant         int     // pulses in a row whose low half met no queue and no loss
	unqueued       int     // pulses in a row that met no queue, whatever their loss
	quiet          time.Duration
	lag            time.Duration // what the others' queue and the repair of overflow add to a frame's way
	low, high      float64       // the loss in the two halves, lately
}

func (h *share) begin(whole, loss float64) {
	*h = share{low: loss, high: loss, delivered: whole * mesh.DefaultShare}
	h.steps = priorPulses * 2 * pulseDepth * h.delivered
	h.answers = h.steps / whole
}

func (l *Link) aim() float64 { return cmp.Or(l.trunk.Share, mesh.DefaultShare) }

func (l *Link) spare() bool { return l.aim() <= mesh.SpareShare }

// claim returns the least rate to send at.
func (l *Link) claim() float64 {
	if !l.pulsing() {
		return 0
	}
	return l.aim() * l.whole
}

// answer returns how much higher, in a pulse's high slot than in its low one, was the ratio of the rate sent to the rate that arrived.
func (l *Link) answer(high, low *slot) float64 {
	const mostLoss, mostBlur = 4, 2.5 // more loss is an outage
	dropped := func(s *slot) float64 { return s.Sent / max(l.loss.passed(s.Sent, s.Lost), s.Sent/mostLoss) }
	highRate, highStretch := l.betweenTimings(high)
	lowRate, lowStretch := l.betweenTimings(low)
	// A slow lane's timed packet is far from its slot's end, so the queue shows only a part of the step. The whole link would seem
	// that much larger, until the claim alone kept a queue on it, which would pass for tenants'.
	step := (high.Sent - low.Sent) / mesh.SlotTime.Seconds()
	blur := step / min(max(highRate-lowRate, step/mostBlur), step)
	mean, half := (highStretch+lowStretch)/2, blur*(highStretch-lowStretch)/2
	return (mean+half)*dropped(high) - (mean-half)*dropped(low)
}

// betweenTimings returns the rate that was sent from the timed packet of the slot before to a slot's own, and how many times as long that took to arrive.
func (l *Link) betweenTimings(s *slot) (rate, stretch float64) {
	before := l.history.at(s.Number - 1)
	sending := max(mesh.SlotTime-s.Early+before.Early, mesh.SlotTime/4)
	rate = (s.Sent*float64(mesh.SlotTime-s.Early) + before.Sent*float64(before.Early)) / float64(sending) / mesh.SlotTime.Seconds()
	return rate, float64(sending+s.Queue-before.Queue) / float64(sending)
}

// learnPulse takes a slot, and with the second half of a pulse learns from both.
func (l *Link) learnPulse(s *slot) {
	h, high, low := &l.share, s, l.history.at(s.Number-1)
	if s.Number%2 == 0 || !low.pulsing || s.Sent+low.Sent < fedShare/2*s.ordered*pulseTime.Seconds() {
		return
	}
	timed := s.Timed && low.Timed && l.history.at(s.Number-2).Timed
	if high.Sent < low.Sent {
		high, low = low, high
	}
	h.high += (high.Lost/max(high.Sent, 1) - h.high) / priorPulses
	h.low += (low.Lost/max(low.Sent, 1) - h.low) / priorPulses
	h.quiet += pulseTime
	if l.queue > targetQueue+noQueue+l.jitter/3 || l.loss.overflowing {
		h.quiet = 0
	}
	h.unqueued++
	if l.queue > targetQueue {
		h.unqueued = 0
	}
	h.vacant++
	if h.low > l.loss.chance+usualChance || low.Queue > noQueue/2 {
		h.vacant = 0
	}
	l.learnChance(low)
	if timed && high.Sent > low.Sent && low.Sent > 0 && h.vacant == 0 {
		l.learnWhole(high, low)
	}
	// At a tenth of loss, nearly every frame needs a second round.
	lag := max(l.queue, 0) + scale(l.trunk.RTT+l.queue, min(10*l.loss.recent, 1))
	h.lag += scale(lag-h.lag, weight(pulseTime, shareMemory))
	l.whole = min(l.whole, l.capacity/(leastDelivered*l.aim()))
	l.conclude()
}

// learnChance takes a pulse. Loss that is the same at a high rate as at a low one, with no queue, is chance, however
// heavy it is. Unless the link has a bucket, which evens the two out.
func (l *Link) learnChance(low *slot) {
	const alike = 0.9
	h := &l.share
	if l.empty() && h.pulses >= priorPulses && 1-h.high > alike*(1-h.low) && !l.spare() && !l.hasBucket() {
		l.loss.weight = min(l.loss.weight, priorPulses*low.Sent)
		l.loss.learn(low.Sent, h.low*low.Sent)
	}
}

func (l *Link) learnWhole(high, low *slot) {
	h := &l.share
	age := time.Duration(h.pulses) * pulseTime
	keep := 1 - weight(pulseTime, min(shareMemory, age/2+priorPulses*pulseTime))
	h.steps = keep*h.steps + (high.Sent-low.Sent)/mesh.SlotTime.Seconds()
	h.answers = keep*h.answers + l.answer(high, low)
	h.pulses++
	h.delivered += (l.capacity - h.delivered) * max(1-keep, 1/float64(h.pulses+1))
	most := l.whole * (1 + wholeGrowth*weight(pulseTime, l.trunk.RTT))
	if l.spare() { // its pulses are too small to trust, and a claim that grew with them would not be spare
		most = l.whole
	}
	l.whole = max(h.steps/max(h.answers, h.steps/most), leastRate)
}

// conclude changes the mode after a pulse.
func (l *Link) conclude() {
	h, patience := &l.share, enoughPulses*2
	if l.mode == testing {
		patience = 2
	}
	enough := h.pulses >= enoughPulses
	switch {
	case h.vacant >= patience:
		l.become(own)
	case h.quiet > levelTime, h.quiet > quietTime && (!enough || l.mode == testing), enough && h.delivered > ownShare*l.whole:
		l.become(own)
	// A policer's bucket smooths the pulses, so Braid's own overflow passes for a tenant, however long they go on.
	// On a slow link that bucket is too few packets to measure, so the sign is that nothing ever waits.
	case l.queueless() && min(h.pulses, h.unqueued) >= 3*enoughPulses && h.delivered*(1-l.loss.chance) < ownShare*l.claim():
		l.become(own)
	case enough && h.quiet == 0:
		l.become(shared)
	}
}

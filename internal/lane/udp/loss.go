package udp

import "time"

const (
	// Until it has been measured, loss is taken to be firstLoss, as if seen over firstWeight packets.
	firstLoss   = 0.01
	firstWeight = 100
	maxWeight   = 5000
	maxLoss     = 0.5
	wildLoss    = 0.25 // more is far likelier to be many lanes' overload than chance
	roundSize   = 200  // packets, at the least
	// heavyLoss is how far beyond the usual a round's loss must be to mean something.
	heavyLoss = 0.04
	// policedRounds is how long the lane slows down for, to see whether that cures heavy loss.
	policedRounds = 4
	// The lane stays up to ceilingMargin below a ceiling for ceilingRest, and forgets it after ceilingLife.
	ceilingMargin = 0.03
	ceilingRest   = 2 * time.Second
	ceilingLife   = 8 * time.Second
)

// lossControl tells random loss from loss that the lane causes. Overflow comes
// with delay, which rateControl already answers. A policer or a shallow queue
// gives none, and is known only by this: sending less cures it.
type lossControl struct {
	loss   float64 // at random
	weight float64

	lost, packets int // in this round
	longestQueue  time.Duration
	roundStart    time.Duration
	heavyAt       time.Duration // the end of the last round of heavy loss
	passedBefore  float64       // bytes a second that got through in the last ordinary one
	roundMark     mark

	policed        int // rounds in a row of heavy loss with no queue
	policedLoss    float64
	capacityBefore float64
	policedRate    float64 // the most that got through in those rounds
	ceiling        ceiling
}

func (l *lossControl) count(arrived bool) {
	if l.packets++; !arrived {
		l.lost++
	}
}

func (l *lossControl) heavy(lost, packets int) bool {
	return float64(lost) > (1.5*l.loss+heavyLoss)*float64(packets)
}

// overflowing reports whether the link is now dropping more than it does at random.
func (l *lossControl) overflowing() bool { return l.lost > 8 && l.heavy(l.lost, l.packets) }

// congested reports whether it has done so lately.
func (l *lossControl) congested(now time.Duration) bool {
	return l.overflowing() || l.heavyAt > 0 && l.heavyAt == l.roundStart || now-l.heavyAt < time.Second
}

func (r *rateControl) endRound(now time.Duration, m mark, queue time.Duration) {
	r.longestQueue = max(r.longestQueue, queue)
	if r.packets < roundSize || now-r.roundStart < r.rtt+sampleTime {
		return
	}
	loss := float64(r.lost) / float64(r.packets)
	passed := float64(m.arrivedBytes-r.roundMark.arrivedBytes) / max(m.arrived-r.roundMark.arrived, 1).Seconds() / (1 - r.loss)
	// A full link whose queue never reaches the target may be unable to hold that
	// much. A little overflow there must not pass for random loss, and so earn more.
	short := (r.full > r.roundStart || r.ceiling.testing(now)) && r.longestQueue < targetQueue && m.starved == r.roundMark.starved
	heavy := r.heavy(r.lost, r.packets) || short && float64(r.lost) > 1.5*r.loss*float64(r.packets)+max(8, heavyLoss/3*float64(r.packets))
	if heavy {
		r.heavyAt = now
	}
	switch {
	case r.longestQueue > 5*targetQueue/2:
		r.policed = 0
	case !heavy:
		r.learnLoss(now, loss, passed)
	case r.incurable(loss):
		r.loss, r.weight, r.policed, r.ceiling = min(loss, maxLoss), roundSize, 0, ceiling{}
		if loss < wildLoss {
			r.set(r.capacityBefore)
		}
	default:
		r.slowDown(now, loss, passed)
	}
	r.set(min(r.capacity, r.ceiling.allows(now)))
	r.lost, r.packets, r.longestQueue, r.roundStart, r.roundMark = 0, 0, 0, now, m
}

// learnLoss takes a round whose loss was ordinary.
func (r *rateControl) learnLoss(now time.Duration, loss, passed float64) {
	// Sending more into a limit never gets less through, as a burst of loss does.
	if r.policed > 0 && r.policedRate > 0.9*r.passedBefore {
		r.ceiling.hit(now, r.policedRate)
		r.set(max(r.capacity, min(r.policedRate, r.capacityBefore)))
	}
	if r.policed, r.passedBefore = 0, passed; loss < r.loss || !r.ceiling.testing(now) {
		r.loss = min(r.loss+(loss-r.loss)*float64(r.packets)/(float64(r.packets)+r.weight), maxLoss)
		r.weight = min(r.weight+float64(r.packets), maxWeight)
	}
}

// incurable reports whether slowing down has made no difference to heavy loss.
func (l *lossControl) incurable(loss float64) bool {
	rounds := policedRounds
	if loss >= wildLoss {
		rounds *= 2
	}
	return l.policed >= rounds && loss > 0.7*l.policedLoss
}

// slowDown answers heavy loss with no queue. It goes well below what got through:
// if what seems no queue is a full one, that lets it drain and show the true floor.
func (r *rateControl) slowDown(now time.Duration, loss, passed float64) {
	if r.policed++; r.policed == 1 {
		r.policedLoss, r.capacityBefore, r.policedRate = loss, r.capacity, 0
	}
	r.policedRate = max(r.policedRate, passed)
	r.set(r.capacity * min(max(1-loss, 0.5)/(1-r.loss), 0.75))
	r.measured, r.full, r.calm = true, now, 0
}

// ceiling is a rate beyond which the link drops packets without queueing them.
// With no delay to warn it, the lane stays just below, and tests it by a margin
// that grows slowly at first, as CUBIC does.
type ceiling struct {
	rate float64       // 0 unless it has been hit twice: once may be a burst of loss
	last float64       // where it was last hit
	at   time.Duration // and when
}

func (c *ceiling) hit(now time.Duration, rate float64) {
	again := now-c.at < ceilingLife && rate > 0.85*c.last && c.last > 0.85*rate
	if *c = (ceiling{last: rate, at: now}); again {
		c.rate = max(rate, minRate)
	}
}

func (c *ceiling) testing(now time.Duration) bool {
	return c.rate > 0 && now-c.at > ceilingRest && now-c.at < ceilingLife
}

func (c *ceiling) allows(now time.Duration) float64 {
	if c.rate == 0 || now-c.at >= ceilingLife {
		return maxRate
	}
	age := float64(now-c.at) / float64(ceilingRest)
	return c.rate * (1 - ceilingMargin + ceilingMargin*age*age*age)
}

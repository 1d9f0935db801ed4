package udp

import "time"

const (
	// Until it has been measured, loss is taken to be firstLoss, as if seen over firstWeight packets.
	firstLoss   = 0.01
	firstWeight = 100
	maxWeight   = 5000
	maxLoss     = 0.6
	roundSize   = 200 // packets, at the least
	// heavyLoss is how far beyond the usual a round's loss must be to mean something.
	heavyLoss = 0.04
	// policedRounds is how long the lane slows down for, to see whether that cures heavy loss.
	policedRounds = 4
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

	policed        int // rounds in a row of heavy loss with no queue
	policedLoss    float64
	capacityBefore float64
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

func (r *rateControl) endRound(now, queue time.Duration) {
	r.longestQueue = max(r.longestQueue, queue)
	if r.packets < roundSize || now-r.roundStart < r.rtt+sampleTime {
		return
	}
	loss := float64(r.lost) / float64(r.packets)
	switch heavy := r.heavy(r.lost, r.packets); {
	case r.longestQueue > 5*targetQueue/2:
		r.policed = 0
	case !heavy:
		r.policed = 0
		r.loss += (loss - r.loss) * float64(r.packets) / (float64(r.packets) + r.weight)
		r.weight = min(r.weight+float64(r.packets), maxWeight)
	case r.policed >= policedRounds && loss > 0.7*r.policedLoss:
		r.loss, r.weight, r.policed = min(loss, maxLoss), roundSize, 0
		r.set(r.capacityBefore)
	default:
		if r.policed++; r.policed == 1 {
			r.policedLoss, r.capacityBefore = loss, r.capacity
		}
		r.set(r.capacity * max(1-loss, 0.5) / (1 - r.loss) * 0.95)
		r.measured, r.full, r.calm = true, now, 0
	}
	r.lost, r.packets, r.longestQueue, r.roundStart = 0, 0, 0, now
}

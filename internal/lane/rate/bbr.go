package rate

import (
	"os"
	"slices"
	"time"
)

// This is the other design of the race: the model of delivery rate that BBR has.
// It ignores delay and loss. BRAID_RATE=bbr chooses it.
var byDeliveryRate = os.Getenv("BRAID_RATE") == "bbr"

// gainCycle probes for one round trip, drains for one, and cruises for six.
var gainCycle = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

// deliveryRate is the most that arrived in any of the last ten round trips of sending.
type deliveryRate struct {
	rounds      [10]float64
	round       int
	bytes       float64
	span        time.Duration
	starved     bool
	flatRounds  int // since the rate last grew by a quarter
	startupRate float64
}

func (c *Control) learnDeliveryRate(s *sample) {
	d := &c.delivery
	d.bytes, d.span = d.bytes+s.arrived()/(1-c.loss.random), d.span+max(s.span(), s.sendSpan())
	d.starved = d.starved || s.starved()
	if d.span < c.RTT() {
		return
	}
	if arrived := d.bytes / d.span.Seconds(); !d.starved || arrived > c.capacity {
		d.round++
		d.rounds[d.round%len(d.rounds)] = arrived
		c.setCapacity(slices.Max(d.rounds[:]))
		d.flatRounds++
		if c.capacity > 1.25*d.startupRate && !c.measured {
			d.flatRounds, d.startupRate = 0, c.capacity
		}
		c.measured = c.measured || d.flatRounds >= 3
	}
	d.bytes, d.span, d.starved = 0, 0, false
}

func (c *Control) cycleGain(now time.Duration) float64 {
	switch {
	case now < c.probe.boostUntil:
		return c.probe.boost
	case !c.measured:
		return mostGain
	}
	return gainCycle[int(now/max(c.RTT(), slot))%len(gainCycle)]
}

package rate

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// carriedTime is longer than any burst that a shaper lets through.
	carriedTime   = 400 * time.Millisecond
	carriedMemory = 10 * time.Minute
	// A trunk is believed up to carriedHeadroom times what it has carried, or lanesUnproven times what one lane found.
	carriedHeadroom = 2
	lanesUnproven   = 3
)

// Trunk adds up the lanes of one link. The zero value has seen nothing.
//
// The sum of their capacities is right if they were measured at the same
// moment, behind one queue. But lanes that burst in turn, or through a shaper that
// is slow to notice them, each find the whole link. The sum would then widen the
// trunk, which would raise the sum. So it is bounded by what has really been carried.
type Trunk struct {
	alone   float64 // the capacity last found by a trunk of one lane
	carried float64 // the highest rate kept up for carriedTime

	since, last time.Time // of the period being averaged
	bytes       float64
}

// Observe takes the trunk as the table has it. Every relay does, so that a new lead has a past.
func (t *Trunk) Observe(now time.Time, trunk mesh.Link) {
	if trunk.Width <= 1 || t.alone == 0 {
		t.alone = trunk.Capacity
	}
	elapsed := now.Sub(t.last)
	t.last = now
	if elapsed >= carriedTime { // tables at rest are too far apart to tell
		t.since, t.bytes = now, 0
		return
	}
	t.bytes += trunk.Rate * elapsed.Seconds()
	if span := now.Sub(t.since); span >= carriedTime {
		t.carried = max(t.carried*(1-weight(span, carriedMemory)), t.bytes/span.Seconds())
		t.since, t.bytes = now, 0
	}
}

// Sum describes a link, given the lanes that carry its traffic. There is at least one.
func (t *Trunk) Sum(lanes []mesh.Link) mesh.Link {
	trunk := mesh.Link{Up: true, RTT: lanes[0].RTT}
	n, full, shared := len(lanes), 0, 0
	for _, l := range lanes {
		if l.Full {
			full++
		}
		if l.Shared() {
			shared++
		}
		trunk.RTT = min(trunk.RTT, l.RTT)
		trunk.Lag += l.Lag / time.Duration(n)
		trunk.Wait += l.Wait / time.Duration(n)
		trunk.Loss += l.Loss / float64(n)
		trunk.Capacity += l.Capacity
		trunk.Whole += max(l.Whole, l.Capacity)
	}
	// A queue on the link delays every lane. A few of many are only on busy machines.
	trunk.Full = 2*full >= n
	if 2*shared < n {
		trunk.Whole = 0
	}
	if bound := max(lanesUnproven*t.alone, carriedHeadroom*t.carried); n > 1 && bound > 0 {
		trunk.Capacity = min(trunk.Capacity, bound)
	}
	return trunk
}

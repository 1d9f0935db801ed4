package relay

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/mesh"
)

const (
	// proofTime is longer than any burst that a shaper lets through.
	proofTime = 400 * time.Millisecond
	proofLife = 10 * time.Minute
	// headroom is how far above what it has carried a trunk is believed. Until it has
	// once been full, it is believed up to unprovenLanes times what one lane found.
	headroom      = 1.15
	unprovenLanes = 3
	// A plan feeds a link only what it is believed to carry, so near that rate it is believed more.
	loadedHeadroom = 1.5
	// loadedSlack lets lanes with work outgrow the bound, which is how it rises.
	loadedSlack = 2
	// A trunk that carries outgrown times what once filled it was in a slump then, and is unproven again.
	outgrown = 1.3
)

// proof bounds a trunk's capacity by what it has really carried.
//
// Adding up the lanes' estimates is right only if they were made at the same
// moment, behind one queue. Lanes that burst in turn, or through a shaper that
// is slow to notice them, each find the whole link. The sum then widens the
// trunk, which raises the sum. Every relay keeps a proof from the views that it
// sees, so a new lead has one.
type proof struct {
	alone   float64 // the capacity last found by a trunk of one lane
	carried float64 // the highest rate kept up for proofTime
	filled  float64 // carried, when it was last full for most of a proofTime; 0 if never
	loaded  bool    // it carries nearly its highest rate now

	since, last time.Time // of the period being averaged
	bytes       float64
	full        time.Duration
}

func (p *proof) observe(now time.Time, trunk mesh.Link) {
	if trunk.Width <= 1 || p.alone == 0 {
		p.alone = trunk.Capacity
	}
	if elapsed := now.Sub(p.last); elapsed < proofTime { // views at rest are too far apart to tell
		p.bytes += trunk.Rate * elapsed.Seconds()
		if trunk.Full && trunk.Rate > 0 {
			p.full += elapsed
		}
	} else {
		p.since, p.bytes, p.full = now, 0, 0
	}
	p.last, p.loaded = now, trunk.Rate > p.carried*0.8
	if span := now.Sub(p.since); span >= proofTime {
		p.carried = max(p.carried*math.Exp(-span.Seconds()/proofLife.Seconds()), p.bytes/span.Seconds())
		if p.full > span*3/4 {
			p.filled = p.carried
		}
		p.since, p.bytes, p.full = now, 0, 0
	}
}

// bound returns the most that the lanes together are believed to carry, or 0 if nothing is known.
func (p *proof) bound() float64 {
	switch {
	case p.filled == 0:
		return max(unprovenLanes*p.alone, loadedSlack*p.carried)
	case p.carried > outgrown*p.filled:
		return max(p.alone, unprovenLanes*p.carried)
	case p.loaded:
		return max(p.alone, loadedHeadroom*p.carried)
	}
	return max(p.alone, headroom*p.carried)
}

// meter measures the rate at which a counter of bytes grows.
type meter struct {
	at    time.Time
	bytes uint64
	rate  float64
}

func (m *meter) read(now time.Time, bytes uint64) float64 {
	const shortest = 30 * time.Millisecond
	if elapsed := now.Sub(m.at); elapsed >= shortest {
		*m = meter{now, bytes, float64(bytes-m.bytes) / elapsed.Seconds()}
	}
	return m.rate
}

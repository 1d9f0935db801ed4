package planner

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A slice uses its links about a second after its trees were planned. Where links swing faster than that, what one carries
// now says little of what it will carry then, and the slices that a slumped link holds up fill a leader's window while
// the others idle. So the planner learns from its own readings how far a link goes back to its mean in that time, and
// plans on that; and the more links move, the more work leaders keep assigned. Steady links are planned as they are read.
// See journal/swings.md.

const (
	// Readings are compared over swingSpan of unbroken work. A rest measures nothing.
	swingSpan = 750 * time.Millisecond
	// A link's mean is over meanMemory of work, and each comparison keeps swingKeep of those before.
	meanMemory = 4 * time.Second
	swingKeep  = 0.8
	// Links that are within about noiseBand of their means show little of going back to them.
	swingPrior = noiseBand * noiseBand
	// A link that has collapsed is planned at no more than mostReturn times its reading.
	mostReturn = 4
	// Up to calmChanges, the mean square of links' changes is the error of measuring them, for which a longer window would only cost time.
	// For an excess of x, leaders assign x(1 + aheadCurve x) aheadGain more, up to mostAhead.
	calmChanges = 0.06
	aheadCurve  = 4
	aheadGain   = 2 * time.Second
	mostAhead   = 3 * time.Second
)

// swings is how the links have been changing. Changes are counted as shares of a link's mean. The zero value has seen none.
type swings struct {
	at, since time.Time // the last reading, and the one that is kept for comparing
	mean      []float64 // by link
	kept, gap []float64 // a link's reading then, and its mean less that; nil at rest

	// Decaying sums over all links, since one alone changes too seldom to learn from.
	count, gaps, returns, changes float64
}

// forecast learns from a network's capacities, and replaces them by what is to be expected a second later.
func (s *swings) forecast(now time.Time, net *network, busy bool) {
	elapsed := min(max(now.Sub(s.at), 0), swingSpan)
	s.at, s.mean = now, mesh.Pad(s.mean, len(net.capacity))
	if busy {
		s.learn(now, net, elapsed)
	} else {
		s.kept = nil
	}
	// The more they move, the longer slices wait for them, and the further they have gone back by then.
	back := min(max(s.returns/(s.gaps+swingPrior*max(s.count, 1)), 0)*(1+2*s.unrest()), 1)
	for l, mean := range s.mean {
		if c := &net.capacity[l]; mean > 0 {
			*c = min(*c+back*(mean-*c), mostReturn**c)
		}
	}
}

func (s *swings) learn(now time.Time, net *network, elapsed time.Duration) {
	for l, c := range net.capacity {
		if s.mean[l] == 0 || !net.up[l] {
			s.mean[l] = c
		}
		s.mean[l] += (c - s.mean[l]) * -math.Expm1(-float64(elapsed)/float64(meanMemory))
	}
	if s.kept != nil && now.Sub(s.since) < swingSpan {
		return
	}
	if s.kept != nil {
		s.compare(net)
	}
	s.since, s.kept, s.gap = now, make([]float64, len(s.mean)), make([]float64, len(s.mean))
	for l, c := range net.capacity {
		if net.up[l] {
			s.kept[l], s.gap[l] = c, s.mean[l]-c
		}
	}
}

func (s *swings) compare(net *network) {
	s.count, s.gaps, s.returns, s.changes = swingKeep*s.count, swingKeep*s.gaps, swingKeep*s.returns, swingKeep*s.changes
	for l, then := range s.kept {
		if then == 0 || !net.up[l] {
			continue
		}
		// No one link counts for more than a swing between nothing and twice its mean.
		share := func(rate float64) float64 { return min(max(rate/s.mean[l], -2), 2) }
		gap, change := share(s.gap[l]), share(net.capacity[l]-then)
		s.count, s.gaps, s.returns, s.changes = s.count+1, s.gaps+gap*gap, s.returns+gap*change, s.changes+change*change
	}
}

// ahead returns how much more work leaders should keep assigned than steady links need.
func (s *swings) ahead() time.Duration {
	x := s.unrest()
	return min(time.Duration(x*(1+aheadCurve*x)*float64(aheadGain)), mostAhead)
}

// unrest returns the mean square of links' changes, beyond the error of measuring them.
func (s *swings) unrest() float64 { return max(s.changes/max(s.count, 1)-calmChanges, 0) }

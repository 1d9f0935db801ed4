package rival

import (
	"math"
	"time"
)

// These are RFC 9438's.
const (
	cubicC    = 0.4
	cubicBeta = 0.7
	renoAlpha = 3 * (1 - cubicBeta) / (1 + cubicBeta)
)

// cubic fills the queue until it overflows, and then cuts its window once a round trip.
type cubic struct {
	cwnd    float64
	plateau float64       // the window that it makes for; 0 in slow start
	reno    float64       // the window that Reno would have
	cutAt   time.Duration // the last loss
	climb   float64       // seconds from then to the plateau
}

func newCubic() *cubic { return &cubic{cwnd: firstWindow} }

func (c *cubic) window() float64 { return c.cwnd }

// pacing is fast enough to leave the timing to the acknowledgements.
func (c *cubic) pacing(f *Flow) float64 { return 4 * c.cwnd / f.roundTrip.Seconds() }

func (c *cubic) acked(f *Flow, p packet) {
	if c.plateau == 0 {
		c.cwnd++
		return
	}
	if p.sent < c.cutAt {
		return
	}
	t := (f.path.Now() - c.cutAt + f.roundTrip).Seconds() - c.climb
	c.reno += renoAlpha / c.cwnd
	target := min(max(c.plateau+cubicC*t*t*t, c.reno, c.cwnd), 1.5*c.cwnd)
	c.cwnd += (target - c.cwnd) / c.cwnd
}

func (c *cubic) lost(f *Flow, p packet) {
	if p.sent < c.cutAt {
		return
	}
	plateau := c.cwnd
	if c.cwnd < c.plateau { // someone else is growing: make room
		plateau *= (1 + cubicBeta) / 2
	}
	cwnd := max(c.cwnd*cubicBeta, leastBurst)
	*c = cubic{cwnd: cwnd, plateau: plateau, reno: cwnd, cutAt: f.path.Now(), climb: math.Cbrt((plateau - cwnd) / cubicC)}
}

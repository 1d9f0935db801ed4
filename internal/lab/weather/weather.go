// Package weather is a link's jitter and bursts of loss, and a machine's stolen time, as the scenario
// format defines them. The emulator and the tests in virtual time both use it.
//
// The times given to a Jitter or to Bursts must not go back. Neither is safe for concurrent use.
package weather

import (
	"math/rand/v2"
	"time"
)

// JitterHold is how long one draw of a link's jitter lasts.
const JitterHold = 20 * time.Millisecond

// Jitter is a delay that wanders. The zero value adds none.
type Jitter struct {
	most   time.Duration
	random *rand.Rand

	extra, until time.Duration // the present draw, and when it ends
	last         time.Duration // when the segment before was let go
}

// NewJitter returns a delay that is uniform up to most.
func NewJitter(most time.Duration, random *rand.Rand) Jitter {
	return Jitter{most: most, random: random}
}

// Release returns when a segment that leaves the link's queue at a time goes on.
// When the delay falls, it waits for those before it, and they arrive in a bunch.
func (j *Jitter) Release(at time.Duration) time.Duration {
	if j.most == 0 {
		return at
	}
	if at >= j.until {
		j.extra = time.Duration(j.random.Float64() * float64(j.most))
		j.until = at.Truncate(JitterHold) + JitterHold
	}
	j.last = max(j.last, at+j.extra)
	return j.last
}

// Bursts is loss that comes as outages. They are drawn in time, not for each
// packet, so a seed gives the same ones whatever the traffic. The zero value
// loses nothing.
type Bursts struct {
	meanOutageS, meanGapS float64
	random                *rand.Rand

	fromS, untilS float64 // the present outage, or the next
}

// NewBursts returns outages of a mean length, which take up the given share of the time.
func NewBursts(mean time.Duration, share float64, random *rand.Rand) Bursts {
	if mean == 0 || share == 0 {
		return Bursts{}
	}
	return Bursts{meanOutageS: mean.Seconds(), meanGapS: mean.Seconds() * (1 - share) / share, random: random}
}

// Advance moves on to a time, and reports whether it falls in an outage.
func (b *Bursts) Advance(to time.Duration) (lost bool) {
	if b.meanOutageS == 0 {
		return false
	}
	atS := to.Seconds()
	for atS >= b.untilS {
		b.fromS = b.untilS + b.random.ExpFloat64()*b.meanGapS
		b.untilS = b.fromS + b.random.ExpFloat64()*b.meanOutageS
	}
	return atS >= b.fromS
}

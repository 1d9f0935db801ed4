package wan

import (
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

// jitterHold is how long one draw of a link's jitter lasts, as the scenario format defines.
const jitterHold = 20 * time.Millisecond

// jitter is a delay that wanders. The times given to it must not go back. It is
// not safe for concurrent use.
type jitter struct {
	most   time.Duration
	random *rand.Rand

	extra, until time.Duration // the present draw, and when it ends
	last         time.Duration // when the segment before was let go
}

// release returns when a segment that leaves the link's queue at a time goes on.
// When the delay falls, it waits for those before it, and they arrive in a bunch.
func (j *jitter) release(at time.Duration) time.Duration {
	if j.most == 0 {
		return at
	}
	if at >= j.until {
		j.extra = time.Duration(j.random.Float64() * float64(j.most))
		j.until = at.Truncate(jitterHold) + jitterHold
	}
	j.last = max(j.last, at+j.extra)
	return j.last
}

// bursts is loss that comes as outages. They are drawn in time, not for each
// packet, so a seed gives the same ones whatever the traffic. The zero value
// loses nothing. The times given to it must not go back. It is not safe for
// concurrent use.
type bursts struct {
	meanOutageS, meanGapS float64
	random                *rand.Rand

	fromS, untilS float64 // the present outage, or the next
}

func newBursts(spec scenario.Link, random *rand.Rand) bursts {
	if spec.LossBurstMs == 0 || spec.LossPct == 0 {
		return bursts{}
	}
	outageS := spec.LossBurstMs / 1e3
	return bursts{meanOutageS: outageS, meanGapS: outageS * (100 - spec.LossPct) / spec.LossPct, random: random}
}

// advance moves on to a time, and reports whether it falls in an outage.
func (b *bursts) advance(to time.Duration) (lost bool) {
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

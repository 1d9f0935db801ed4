package collective

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/uplink"
)

const (
	// planWait is how long a live controller may take to hear of a new job and
	// answer. A step would rather wait than begin on a ring several times slower.
	planWait = 1500 * time.Millisecond
	// planPoll is how often a step that waits looks for the plan.
	planPoll = 10 * time.Millisecond
	// unmeasuredRate stands in for a link's capacity until it has been measured, in bytes a second.
	unmeasuredRate = 12.5e6
)

// pace returns how fast the step's slices will move, and how long one takes from leaf to leaf.
//
// A step with no plan goes on a ring, but it too assigns only a window of slices at a time,
// so that the rest get trees if a plan comes.
func (s *Step) pace(now time.Time) (rate float64, latency time.Duration) {
	j := s.job
	if k := j.packing(); k != nil {
		return k.Rate, k.Latency
	}
	up := j.engine.transport.Uplink
	if up.Plan.Live(now) && now.Sub(j.created) < planWait {
		j.engine.transport.TickBy(now.Add(planPoll))
		return 0, 0
	}
	if now.Sub(j.ringPace.at) >= improviseEvery {
		j.ringPace = s.paceOfRing(now)
	}
	return j.ringPace.rate, j.ringPace.latency
}

type ringPace struct {
	at      time.Time
	rate    float64
	latency time.Duration
}

func (s *Step) paceOfRing(now time.Time) ringPace {
	j, up := s.job, s.job.engine.transport.Uplink
	var latency time.Duration
	ring, slowest := s.ringOrder(nil), math.MaxFloat32
	for i, rank := range ring {
		path := up.Table.Shortest(j.sites[rank], j.sites[ring[(i+1)%len(ring)]], up.Table.Up)
		for hop := 1; hop < len(path); hop++ {
			l := up.Table[path[hop-1]].Links[path[hop]]
			slowest, latency = min(slowest, capacityOf(l)), latency+l.RTT+2*uplink.QueueTime // a slice goes round twice
		}
	}
	return ringPace{now, slowest, latency}
}

func capacityOf(l mesh.Link) float64 {
	if l.Capacity == 0 {
		return unmeasuredRate
	}
	return l.Capacity
}

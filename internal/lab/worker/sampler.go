package worker

import (
	"context"
	"strings"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/workload"
)

const ticksPerSecond = int(time.Second / workload.SampleEvery)

// sampler reads the endpoint's statistics at each tick of a step.
type sampler struct {
	cancel  context.CancelFunc
	done    chan struct{}
	reorder map[int]int64
	paths   map[int][]workload.PathUse
}

func startSampler(endpoint *braid.Endpoint, origin time.Time) *sampler {
	ctx, cancel := context.WithCancel(context.Background())
	s := &sampler{cancel, make(chan struct{}), map[int]int64{}, map[int][]workload.PathUse{}}
	go func() {
		defer close(s.done)
		for tick := 0; sleep(ctx, time.Until(origin.Add(time.Duration(tick)*workload.SampleEvery))); tick++ {
			// A sample that is late counts for the tick it was really taken in.
			tick = max(tick, int(time.Since(origin)/workload.SampleEvery))
			s.record(tick, endpoint.Stats())
		}
	}()
	return s
}

func (s *sampler) record(tick int, stats braid.Stats) {
	if stats.ReorderBytes > 0 {
		s.reorder[tick] = stats.ReorderBytes
	}
	second := tick / ticksPerSecond
	if _, taken := s.paths[second]; taken {
		return
	}
	uses := make([]workload.PathUse, len(stats.Paths))
	for i, path := range stats.Paths {
		uses[i] = workload.PathUse{To: path.To, Via: strings.Join(path.Via, ","), Bytes: path.Bytes}
	}
	s.paths[second] = uses
}

// stop ends the sampling and returns the samples. It may be called again.
func (s *sampler) stop() (reorder map[int]int64, paths map[int][]workload.PathUse) {
	s.cancel()
	<-s.done
	return s.reorder, s.paths
}

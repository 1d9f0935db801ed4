package sim

import (
	"slices"
	"testing"
	"time"
)

// Thirty-six paths share the middle link, and their least windows alone would fill it for sixteen seconds.
func TestEveryStreamAdvancesAlongACrowdedChain(t *testing.T) {
	heavy(t)
	const sites, capacity, length = 12, 250e3, time.Minute
	s := begin(t, chain(cluster(sites, 1, 1), capacity))
	var flows []*flow
	for _, from := range s.hostAt[:sites/2] {
		for _, to := range s.hostAt[sites/2:] {
			flows = append(flows, s.oneWay(from[0], to[0], endless))
		}
	}
	s.wait(length)
	var read []int
	total := 0
	for _, f := range flows {
		read, total = append(read, f.ends[1].read), total+f.ends[1].read
	}
	share := float64(total) / capacity / length.Seconds()
	t.Logf("streams have %d to %d bytes, and %.2f of the link; %+v", slices.Min(read), slices.Max(read), share, s.stats())
	s.expect(slices.Min(read) > 0, "some stream has had nothing: %v", read)
	s.expect(share > 2.0/3, "the streams have %.2f of the link", share)
}

// The far sites' rows are stale when they arrive, and trees must follow the links all the same.
func TestTreesFollowALongChainOfThinLinks(t *testing.T) {
	heavy(t)
	s := begin(t, chain(cluster(16, 1, 1), 500e3))
	j := s.train(512<<10, training{})
	s.commits(j, 1)
	start := s.now
	s.commits(j, 1)
	t.Logf("a step takes %v", s.now-start)
	s.expect(s.now-start < 7*time.Second, "a step takes %v", s.now-start)
}

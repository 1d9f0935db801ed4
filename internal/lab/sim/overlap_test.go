package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// stepsTogether runs jobs without rest, each on its own hosts, and returns the seconds that a step of each takes.
func stepsTogether(t *testing.T, cfg config, sets ...[]mesh.Site) (seconds []float64) {
	const span = 24 * time.Second
	s := begin(t, cfg)
	s.wait(2 * time.Second)
	var jobs []*job
	for host, sites := range sets {
		jobs = append(jobs, s.trainAmong(uint16(host), collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: 6 << 20}, sites...))
	}
	first, last := make([]time.Duration, len(jobs)), make([]time.Duration, len(jobs))
	steps := make([]uint64, len(jobs))
	for began := s.now; s.now < began+span; s.wait(20 * time.Millisecond) {
		for i, j := range jobs {
			if n := j.commits; n > steps[i] {
				steps[i], last[i] = n, s.now
				if n == 1 {
					first[i] = s.now
				}
			}
		}
	}
	for i := range jobs {
		seconds = append(seconds, (last[i]-first[i]).Seconds()/(float64(steps[i])-1))
	}
	return seconds
}

// With no detours at all, the two of three take 2.0 to 2.1 s, and the thin pair nearly 10.
func TestOverlappingJobsBorrowEachOthersLinksOnlyAtNeed(t *testing.T) {
	for name, c := range map[string]struct {
		cfg  config
		sets [][]mesh.Site
		most float64
	}{
		"two of three":                 {cluster(4, 1, 2), [][]mesh.Site{{0, 1, 2}, {1, 2, 3}}, 2.1},
		"all, and a pair that is thin": {thinBetween(2, 4, 2), [][]mesh.Site{{0, 1, 2, 3}, {0, 1}}, 3.2},
	} {
		t.Run(name, func(t *testing.T) {
			heavy(t)
			if took := stepsTogether(t, c.cfg, c.sets...); (took[0]+took[1])/2 > c.most {
				t.Errorf("their steps take %.2f s", took)
			}
		})
	}
}

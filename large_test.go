package braid

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAJobOf32768RanksTakesAStep(t *testing.T) {
	t.Parallel()
	const hosts, ranksPerHost = 16, 1024
	onStage(t, 2, hosts, func(s *stage) {
		var endpoints []*actor
		members := map[string][]int{}
		for i := range 2 * hosts {
			e := s.boot(mesh.Site(i/hosts), i%hosts)
			endpoints = append(endpoints, e)
			for range ranksPerHost {
				members[e.names[i/hosts]] = append(members[e.names[i/hosts]], i%hosts)
			}
		}
		jobs, _ := s.joinAll(JobConfig{Members: members}, endpoints...)
		together(len(jobs), func(i int) {
			step, _ := jobs[i].Begin(s.Context())
			sums := make([]byte, ranksPerHost)
			for rank := range sums {
				group, _ := jobs[i].Group(i%hosts*ranksPerHost + rank)
				step.AllReduce(s.Context(), group, sums[rank:rank+1], []byte{byte(rank%100 + i/hosts)}, U8, Sum)
			}
			if err := step.Commit(s.Context()); err != nil {
				s.Error(err)
			}
			for rank, sum := range sums {
				if want := byte(rank%100*2 + 1); sum != want {
					s.Errorf("rank %d of host %d has %d, not %d", rank, i, sum, want)
					return
				}
			}
		})
	})
}

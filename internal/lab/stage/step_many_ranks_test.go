package stage

import (
	"testing"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAJobOf32768RanksTakesAStep(t *testing.T) {
	t.Parallel()
	const hosts, ranksPerHost = 16, 1024
	OnStage(t, 2, hosts, func(s *Stage) {
		var endpoints []*Actor
		members := map[string][]int{}
		for i := range 2 * hosts {
			e := s.Boot(mesh.Site(i/hosts), i%hosts)
			endpoints = append(endpoints, e)
			for range ranksPerHost {
				members[e.Names[i/hosts]] = append(members[e.Names[i/hosts]], i%hosts)
			}
		}
		jobs, _ := s.JoinAll(braid.JobConfig{Members: members}, endpoints...)
		Together(len(jobs), func(i int) {
			step, _ := jobs[i].Begin(s.Context())
			sums := make([]byte, ranksPerHost)
			for rank := range sums {
				group, _ := jobs[i].Group(i%hosts*ranksPerHost + rank)
				step.AllReduce(s.Context(), group, sums[rank:rank+1], []byte{byte(rank%100 + i/hosts)}, braid.U8, braid.Sum)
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

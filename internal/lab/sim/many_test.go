package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestManySitesTakeStepsOnTheirOwnPartsOfAPlan(t *testing.T) {
	const sites = 20
	cfg := cluster(sites, 1, 1)
	cfg.controller, cfg.coarse = 3, true
	like := cfg.link
	cfg.link = func(from, to int) linkSpec { // a full mesh would need only a few stars
		if mix(1, uint64(min(from, to)), uint64(max(from, to)))%2 == 0 {
			return linkSpec{}
		}
		return like(from, to)
	}
	s := begin(t, cfg)
	j := s.train(256<<10, training{})
	s.commits(j, 2)
	s.wait(time.Second)
	for site, hosts := range s.hostAt {
		p := hosts[0].process
		plan := p.host.core.Access.Plan
		k := plan.Packing(mesh.Below(sites))
		s.expect(plan.Live(p.now()) && k != nil && k.Rate > 0, "site %d has no plan", site)
		s.expect((len(k.Trees) > 0) == (site == 0 || site == cfg.controller), "site %d has %d trees", site, len(k.Trees))
	}
	s.end()
}

package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Ring returns the ranks in the order of a ring: the controller's
// if the ring may take detours, and otherwise the best on direct links.
func (s *Scheduler) Ring(multipath bool) (ranks []int) {
	sites := directRing(s.access.Table, s.sites)
	if k := s.access.Plan.Packing(s.set); k != nil && len(k.Ring) > 0 && multipath {
		sites = k.Ring
	}
	for _, site := range sites {
		ranks = append(ranks, slices.Index(s.sites, site))
	}
	return ranks
}

// directRing orders sites so that the ring's slowest link is fast.
func directRing(table mesh.Table, sites []mesh.Site) []mesh.Site {
	return mesh.ShortRing(sites, func(from, to mesh.Site) float64 {
		if !table.Up(from, to) {
			return 1
		}
		return math.Pow(max(table[from].Links[to].Capacity, 2), -8) // the slowest link decides, and the others break ties
	})
}

// Centre returns the rank whose furthest peer is nearest.
func (s *Scheduler) Centre() int {
	table := s.access.Table
	best, least := 0, time.Duration(0)
	for rank, from := range s.sites {
		var furthest time.Duration
		for _, to := range s.sites {
			furthest = max(furthest, table[from].Links[to].RTT)
			if to != from && !table.Up(from, to) {
				furthest += time.Second
			}
		}
		if rank == 0 || furthest < least {
			best, least = rank, furthest
		}
	}
	return best
}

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
	sites := directRing(s.uplink.Table, s.sites)
	if k := s.uplink.Plan.Packing(s.set); k != nil && len(k.Ring) > 0 && multipath {
		sites = k.Ring
	}
	for _, site := range sites {
		ranks = append(ranks, slices.Index(s.sites, site))
	}
	return ranks
}

// directRing orders sites so that the ring's slowest link is fast, by moving one
// site at a time for as long as that helps.
func directRing(table mesh.Table, sites []mesh.Site) []mesh.Site {
	// A high power lets the slowest link decide, and the others break ties.
	slowness := func(ring []mesh.Site) (sum float64) {
		for i, from := range ring {
			to, capacity := ring[(i+1)%len(ring)], 1.0
			if table.Up(from, to) {
				capacity = max(table[from].Links[to].Capacity, 2)
			}
			sum += math.Pow(capacity, -8)
		}
		return sum
	}
	best, least := sites, slowness(sites)
	for improved := true; improved; {
		improved = false
		for from := range best {
			for to := range best {
				moved := slices.Insert(slices.Delete(slices.Clone(best), from, from+1), to, best[from])
				if cost := slowness(moved); cost < 0.99*least {
					best, least, improved = moved, cost, true
				}
			}
		}
	}
	return best
}

// Centre returns the rank whose furthest peer is nearest.
func (s *Scheduler) Centre() int {
	table := s.uplink.Table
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

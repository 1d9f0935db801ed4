package collective

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// ringOrder returns the ranks in the order of the step's ring: the controller's
// if the ring may take detours, and otherwise the best on direct links.
func (s *Step) ringOrder(k *mesh.Packing) []int {
	if s.ring != nil {
		return s.ring
	}
	j, t := s.job, s.job.engine.transport
	var sites []mesh.Site
	if k != nil && len(k.Ring) > 0 && t.Multipath() {
		sites = k.Ring
	} else {
		sites = directRing(t.Uplink.Table, j.sites)
	}
	for _, site := range sites {
		s.ring = append(s.ring, slices.Index(j.sites, site))
	}
	return s.ring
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

// centre returns the rank whose furthest peer is nearest.
func (j *Job) centre() int {
	table := j.engine.transport.Uplink.Table
	best, least := 0, time.Duration(0)
	for rank, from := range j.sites {
		var furthest time.Duration
		for _, to := range j.sites {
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

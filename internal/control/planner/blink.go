package planner

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A link that keeps going dark carries most of what it is given, but each outage holds up every slice that has a chunk on it, and the last
// one holds up the step. So it is given little, if other links can take its work. See journal/swings.md.

const (
	// A link blinks while it has gone down more than blinkFalls times over about blinkMemory. One cut never counts.
	blinkFalls  = 1.2
	blinkMemory = 10 * time.Second
	// It is then planned at blinkShare of its capacity.
	blinkShare = 0.05
)

// blinks is how often the links have gone down. The zero value has seen none.
type blinks struct {
	at    time.Time
	up    []bool
	falls []float64
}

// discount learns which of a network's links are down, and lowers the capacities of those that blink.
func (b *blinks) discount(now time.Time, net *network) {
	keep := math.Exp(-max(now.Sub(b.at), 0).Seconds() / blinkMemory.Seconds())
	b.at, b.up, b.falls = now, mesh.Pad(b.up, len(net.up)), mesh.Pad(b.falls, len(net.up))
	for l, up := range net.up {
		b.falls[l] *= keep
		if b.up[l] && !up {
			b.falls[l]++
		}
		b.up[l] = up
	}
	for l, falls := range b.falls {
		if falls > blinkFalls && b.around(net, l/net.sites, l%net.sites) >= net.capacity[l] {
			net.capacity[l] *= blinkShare
		}
	}
}

// around returns what steady links can carry between two sites by way of any one other.
func (b *blinks) around(net *network, from, to int) (capacity float64) {
	steady := func(l int) bool { return net.up[l] && b.falls[l] <= blinkFalls }
	for via := range net.sites {
		if first, second := net.link(from, via), net.link(via, to); steady(first) && steady(second) {
			capacity += min(net.capacity[first], net.capacity[second])
		}
	}
	return capacity
}

package schedule

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Flow is a kind of operation whose slices each have one tree, with a root that is given.
type Flow struct {
	Inward bool // they are summed towards their roots, and not spread from them
	Root   int  // or EveryRoot
}

// EveryRoot means that each rank is the root of as many slices.
const EveryRoot = -1

// rootedMix is the trees of one flow. The controller plans only all-reduces, so they are made as improvise makes its own.
type rootedMix struct {
	made   time.Time
	byRoot [mesh.MaxSites][]*Trees
	turn   [mesh.MaxSites]float64 // as a chooser's
}

// NextRooted returns the trees of the next slice that a flow has at a root.
func (s *Scheduler) NextRooted(now time.Time, flow Flow, root int) *Trees {
	mix := s.rooted[flow]
	if mix == nil {
		mix = new(rootedMix)
		s.rooted[flow] = mix
	}
	if now.Sub(mix.made) >= reviseEvery {
		// With one tree in place of two, the links move twice the bytes.
		mix.made, mix.byRoot = now, packRooted(s.Table(now), s.sites, flow, 2*s.estimate(now).Rate)
	}
	_, mix.turn[root] = math.Modf(mix.turn[root] + math.Phi)
	trees := mix.byRoot[root]
	return trees[int(mix.turn[root]*float64(len(trees)))]
}

func packRooted(table mesh.Table, sites []mesh.Site, flow Flow, rate float64) (byRoot [mesh.MaxSites][]*Trees) {
	links := newTolls(table, sites, rate*improviseHorizon/improviseParts)
	for part := range improviseParts {
		root := flow.Root
		if root == EveryRoot {
			root = part % len(sites)
		}
		grown, _ := links.grow(root, flow.Inward, make([]float64, len(sites)))
		links.regraft(grown, flow.Inward)
		links.load(grown, flow.Inward)
		byRoot[root] = append(byRoot[root], newTrees(root, grown, grown))
	}
	return byRoot
}

// regraft moves each rank to a cheaper parent, if it has one. A tree that is grown by the cheapest edge
// each time may use two of the root's, where the later one alone would do. Those are most often the limit.
func (t *tolls) regraft(parents []mesh.Site, inward bool) {
	// offer is infinite for a parent that is below the child.
	offer := func(parent, child int) float64 {
		depth := 0.0
		for at := parent; at != int(parents[at]); at, depth = int(parents[at]), depth+1 {
			if at == child {
				return math.Inf(1)
			}
		}
		return t.price(t.between(parent, child, inward)) * (1 + hopToll*depth)
	}
	for child, parent := range parents {
		if child == int(parent) {
			continue
		}
		least := offer(int(parent), child) / 2 // or trees grow deep for little
		for other := range parents {
			if price := offer(other, child); price < least {
				parents[child], least = mesh.Site(other), price
			}
		}
	}
}

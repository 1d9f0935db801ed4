// Package schedule decides which way each slice of an operation takes (trees.go).
//
// It deals slices to the controller's mix of trees (chooser.go), or with no live
// controller to a mix of its own (improvise.go). Other operations have mixes of their own (rooted.go).
// An edge of any of them may take detours (edges.go). It also orders rings (order.go),
// and says how a step is to begin (opening.go), or for one of middling size how all of it is to go (calendar.go).
//
// It is a state machine, and not safe for concurrent use.
package schedule

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// reviseEvery is how long a guess or an improvised mix is used for.
const reviseEvery = 100 * time.Millisecond

// Scheduler serves one job, for as long as its sites stay the same.
type Scheduler struct {
	access    *access.Client // for the table and the plan
	sites     []mesh.Site    // by rank
	set       mesh.SiteSet
	multipath bool
	chooser   chooser
	rooted    map[Flow]*rootedMix

	guess, mix          *mesh.Packing
	guessed, improvised time.Time
	opening             *Opening
	openedLarge         bool
	opened              time.Time
	calendar            *calendar // may be nil
	shelved             *Draft    // likewise
	dealt               int       // the calendar's last part that was

	edges   []mesh.Route // as improvised
	edgesAt time.Time
	table   mesh.Table // with some edges, and as of a bulletin
	tableOf *mesh.Route
	tableAt time.Time
}

// New returns the scheduler of these sites, which are ascending. Without multipath, its edges take no detours for speed.
func New(up *access.Client, sites []mesh.Site, multipath bool) *Scheduler {
	return &Scheduler{access: up, sites: sites, multipath: multipath, set: mesh.SetOf(sites...), rooted: map[Flow]*rootedMix{}}
}

// planned returns the last plan's packing, or nil if that has no trees for these sites.
func (s *Scheduler) planned() *mesh.Packing {
	k := s.access.Plan.Packing(s.set)
	if k == nil || !slices.ContainsFunc(k.Trees, func(t mesh.Tree) bool { return t.Weight > 0 }) {
		return nil
	}
	return k
}

// Pace returns how many bytes a second the sites can all-reduce, and how long a slice takes from leaf to leaf.
func (s *Scheduler) Pace(now time.Time) (rate float64, latency time.Duration) {
	k := s.estimate(now)
	return k.Rate, k.Latency
}

// Ahead returns how much more work to keep assigned than steady links would need.
func (s *Scheduler) Ahead(now time.Time) time.Duration { return s.estimate(now).Ahead }

// estimate returns the last plan's packing, or else one with no trees and a rough guess of the pace.
func (s *Scheduler) estimate(now time.Time) *mesh.Packing {
	if k := s.access.Plan.Packing(s.set); k != nil && k.Rate > 0 { // only the first site is sure to get its trees
		return k
	}
	if now.Sub(s.guessed) >= reviseEvery {
		s.guess, s.guessed = guess(s.access.Table, s.set), now
	}
	return s.guess
}

// Next returns the trees of the next slice of an all-reduce. With starsUp, every site sends its input straight to the root.
func (s *Scheduler) Next(now time.Time, starsUp bool) *Trees {
	k := s.planned()
	if k == nil || !s.access.Plan.Live(now) {
		if now.Sub(s.improvised) >= reviseEvery {
			s.mix, s.improvised = improvise(s.estimate(now), s.Table(now)), now
		}
		k = s.mix
	}
	s.chooser.use(k, s.sites, starsUp)
	return s.chooser.next()
}

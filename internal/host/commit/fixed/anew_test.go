package fixed

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// past is what the world needs to judge a job that begins anew.
type past struct {
	rosters map[uint64][]uint64 // the incarnations that each roster's hash stands for
	skips   map[uint64]bool     // the steps to which an offer has given a reason to skip
	runs    map[uint64]bool
}

// beginsAnew reports whether a node's view is the first to be seen of its run.
func (w *world) beginsAnew(n *node) bool {
	known := w.runs[n.Founding()]
	w.runs[n.Founding()] = true
	return !known
}

// judgeNewBeginning demands that nobody is left who could have known better.
func (w *world) judgeNewBeginning(n *node) {
	if n.view.first != 0 && !w.skips[n.view.first] {
		w.t.Fatalf("the job began anew at step %d, though no offer had lost most of its delegates:\n%s", n.view.first, w)
	}
	forgets := n.view.first == 0 && len(w.verdicts) > 0
	for _, verdicts := range w.verdicts {
		forgets = forgets || verdicts[0].Committed
	}
	w.each(func(o *node) {
		if o != n && o.Member != nil && o.hasJoined {
			w.t.Fatalf("the job began anew while %v remembers it:\n%s", o.host, w)
		}
		if forgets && o.process == 1 && o.generation == 1 {
			w.t.Fatalf("the job began anew, though %v has never restarted:\n%s", o.host, w)
		}
		// To have restarted once is not enough: it must have been since the number was used.
		for step, verdicts := range w.verdicts {
			if step >= n.view.first && w.seated(o, w.views[verdicts[0].view]) {
				w.t.Fatalf("the job began anew at step %d, though %v was a member for step %d:\n%s", n.view.first, o.host, step, w)
			}
		}
	})
}

// seated reports whether a view names a node's present incarnation, which may never have heard of it.
func (w *world) seated(n *node, v view) bool {
	if n.Member == nil || v.id == 0 {
		return false
	}
	s := v.entries[n.site]
	return s.delegate == n.cfg.Incarnation || slices.Contains(w.rosters[s.roster], n.cfg.Incarnation)
}

// noteRoster records the hosts for which a delegate now speaks.
func (w *world) noteRoster(n *node) {
	hash := n.rosterHash()
	if w.rosters[hash] != nil {
		return
	}
	for _, p := range n.locals {
		w.rosters[hash] = append(w.rosters[hash], p.Incarnation)
	}
}

// noteSkip allows a skip if most delegates of an offer have restarted: one that a node holds, or that its hosts last said they held.
func (w *world) noteSkip(n *node) {
	if n.Member == nil {
		return
	}
	w.noteSkipPast(n.gathering.offered)
	for _, p := range n.locals {
		if p.state != nil {
			w.noteSkipPast(p.state.offered)
		}
	}
}

func (w *world) noteSkipPast(offer view) {
	var restarted mesh.SiteSet
	for i, s := range offer.entries {
		if d := w.at(i, 0); d.Member == nil || d.cfg.Incarnation != s.delegate {
			restarted = restarted.With(mesh.Site(i))
		}
	}
	if 2*restarted.Len() > len(w.hosts) {
		w.skips[(offer.first/commit.Era+1)*commit.Era] = true
	}
}

package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// past is what the world needs to judge a job that begins anew.
type past struct {
	rosters map[uint64][]uint64 // the incarnations that each roster's hash stands for
	skips   map[uint64]bool     // the steps to which an offer has given a reason to skip
}

// beginsAnew reports whether a node's view has none of the job's past: it starts
// at step 0, or just after a skip and with every commit forgotten.
func (w *world) beginsAnew(n *node) bool {
	if n.view.first == 0 {
		return true
	}
	for _, verdicts := range w.verdicts {
		if verdicts[0].Committed {
			return n.view.first%era == 0 && n.Commits() == 0
		}
	}
	return false
}

// judgeNewBeginning demands that nobody is left who could have known better.
func (w *world) judgeNewBeginning(n *node) {
	if n.view.first != 0 && !w.skips[n.view.first] {
		w.t.Fatalf("the job began anew at step %d, though no offer had lost most of its delegates:\n%s", n.view.first, w)
	}
	w.each(func(o *node) {
		if o != n && o.Member != nil && o.hasJoined {
			w.t.Fatalf("the job began anew while %v remembers it:\n%s", o.host, w)
		}
		if len(w.verdicts) > 0 && o.process == 1 && o.generation == 1 {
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
		w.rosters[hash] = append(w.rosters[hash], p.incarnation)
	}
}

// noteSkip allows a skip if most delegates of the offer that a node holds have restarted.
func (w *world) noteSkip(n *node) {
	if n.Member == nil || n.offered.id == 0 {
		return
	}
	var restarted mesh.SiteSet
	for i, s := range n.offered.entries {
		if d := w.at(i, 0); d.Member == nil || d.cfg.Incarnation != s.delegate {
			restarted = restarted.With(mesh.Site(i))
		}
	}
	if 2*restarted.Len() > len(w.hosts) {
		w.skips[(n.offered.first/era+1)*era] = true
	}
}

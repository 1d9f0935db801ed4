package fixed

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

// only carries messages within a site, and along these one-way links between positions.
func only(links ...[2]int) func(from, to *node) bool {
	return func(from, to *node) bool {
		link := [2]int{int(from.host.Site) / 2, int(to.host.Site) / 2}
		return link[0] != link[1] && !slices.Contains(links, link)
	}
}

// staysBetweenViews demands that a host is shown no outcome, however long it waits: others may yet commit its next number.
func (w *world) staysBetweenViews(n *node) {
	w.t.Helper()
	next := n.Next()
	w.pass(3 * patience)
	if inView(n) || n.Next() != next {
		w.t.Fatalf("%v has gone on from step %d:\n%s", n.host, next, w)
	}
}

func TestRestartsShowNoAbortToAHostBetweenViews(t *testing.T) {
	w := joined(t, 2, 1, 1, 1, 1)
	w.amnesia = true
	w.commitOne()
	b, c, d, e := w.at(1, 0), w.at(2, 0), w.at(3, 0), w.at(4, 0)
	w.route = isolating(2, 4)
	w.start(w.at(0, 1))
	w.await("the view's end", 2*patience, func(n *node) bool { return n == c || n == e || !inView(n) })
	w.route = dropping(only([2]int{1, 2}, [2]int{2, 1}, [2]int{4, 2}, [2]int{2, 3}))
	w.start(b)
	w.open(c)
	w.staysBetweenViews(d)
	w.route = dropping(only([2]int{0, 4}))
	w.start(c)
	w.start(d)
	w.pass(patience)
	w.route = steady
	w.commitOne()
}

func TestAbandonedOfferShowsNoAbort(t *testing.T) {
	w := joined(t, 2, 1, 1, 1, 1)
	w.amnesia = true
	w.commitOne()
	c, e := w.at(2, 0), w.at(4, 0)
	// e never hears that c is ready, and so proposes nothing.
	w.route = dropping(func(from, to *node) bool { return from == c && to == e })
	w.start(w.at(0, 1))
	w.await("the offer", 2*patience, func(n *node) bool { return n != c || n.gathering.offered.id != 0 })
	w.route = dropping(func(from, to *node) bool { return to == e || (from == c && to.host.Site == siteAt(0)) })
	for _, n := range []*node{w.at(1, 0), w.at(3, 0), w.at(0, 0)} {
		w.start(n)
	}
	w.staysBetweenViews(c)
	w.start(c)
	w.pass(patience)
	w.route = steady
	w.commitOne()
}

// abortUnheard has every site but the first enter a new view and abort its first
// step, while the given hosts of the first site hear nothing of that view.
func (w *world) abortUnheard(unaware ...*node) {
	w.t.Helper()
	old := maps.Clone(w.views)
	entered := func(n *node) bool { return n.inView() && old[n.view.id].id == 0 }
	w.route = dropping(func(from, to *node) bool {
		if !slices.Contains(unaware, to) {
			return false
		}
		if from == w.gates[from.host.Site] { // they would tell of the view
			return slices.ContainsFunc(w.nodes, entered) || w.at(1, 0).gathering.agreed().id != 0
		}
		if entered(from) || from.site == 0 {
			return entered(from)
		}
		// A delegate hears that the others are ready, but not what they then propose; unless it must echo that, to end an earlier run.
		heard := to.remotes[from.site].state
		return from.gathering.proposal.id != 0 && len(from.gathering.founding.Word().Found) == 0 && heard != nil && heard.ready && heard.incarnation == from.cfg.Incarnation
	})
	w.await("the view", 2*patience, func(n *node) bool { return n.site == 0 || entered(n) })
	step := w.at(1, 0).Next()
	w.abort(w.at(1, 0), commit.Requested)
	w.await("the abort", patience, func(n *node) bool { return n.site == 0 || knows(step)(n) })
	if slices.ContainsFunc(unaware, entered) {
		w.t.Fatalf("the script went astray:\n%s", w)
	}
}

// Each survivor agreed to a view, and never heard that the others had aborted a step in it.
func TestNoSurvivorLetsAnAbortedNumberBeUsedAgain(t *testing.T) {
	for _, c := range []struct {
		name      string
		hasPast   bool
		survivors []int // hosts of the first site
	}{
		{"a restarted delegate and its hosts", true, []int{0, 1, 2}},
		{"plain hosts alone", true, []int{1, 2}},
		{"a delegate of a new job", false, []int{0}},
		{"a plain host of a new job", false, []int{2}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 1, 1)
			w.amnesia = true
			w.each(w.start)
			if c.hasPast {
				w.commitOne()
				w.start(w.at(0, 0))
			}
			var survivors []*node
			for _, host := range c.survivors {
				survivors = append(survivors, w.at(0, host))
			}
			// The second round shows that a skip is itself remembered before its numbers are used.
			for range 2 {
				w.abortUnheard(survivors...)
				w.each(func(n *node) {
					if !slices.Contains(survivors, n) {
						w.start(n)
					}
				})
			}
			w.route = steady
			w.commitOne()
		})
	}
}

// Were the view installed without it, the survivor would have no reason to skip.
func TestNoViewIsInstalledUntilEveryHostHasNotedIt(t *testing.T) {
	w := joined(t, 2, 1, 1)
	w.amnesia = true
	w.commitOne()
	survivor, other := w.at(0, 1), w.at(1, 0)
	old := other.view.id
	w.route = dropping(func(from, to *node) bool {
		return to == survivor && (from.gathering.offered.id != 0 || from.view.id != old)
	})
	w.start(w.at(2, 0))
	w.pass(time.Second)
	w.abort(other, commit.Requested)
	w.pass(time.Second)
	for site := range w.hosts {
		w.start(w.at(site, 0))
	}
	w.route = steady
	w.commitOne()
}

// The survivor knows nothing of the job's past but an offer, and the second time that is from a later era.
func TestASurvivorThatHasRestartedBeforeStillSkips(t *testing.T) {
	w := joined(t, 2, 1, 1)
	w.amnesia = true
	survivor := w.at(0, 0)
	for range 2 {
		w.commitOne()
		w.start(survivor)
		w.abortUnheard(survivor)
		w.each(func(n *node) {
			if n != survivor {
				w.start(n)
			}
		})
		w.route = steady
	}
	w.commitOne()
}

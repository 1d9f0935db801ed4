package commit

import (
	"slices"
	"testing"
)

// only carries messages within a site, and along these one-way links between positions.
func only(links ...[2]int) func(from, to *node) bool {
	return func(from, to *node) bool {
		link := [2]int{int(from.host.Site) / 2, int(to.host.Site) / 2}
		return link[0] != link[1] && !slices.Contains(links, link)
	}
}

// awaitSkip waits for a host between views to skip. It has begun no step, so it is
// judged on those that its caller, who asks Skip first, would now begin.
func (w *world) awaitSkip(n *node) {
	w.t.Helper()
	next := n.Next()
	if inView(n) || next >= era {
		w.t.Fatalf("the script went astray:\n%s", w)
	}
	n.judged = era
	w.await("the skip", 3*patience, func(o *node) bool { return o != n || n.Next() == era })
	n.judged = n.Skip(next)
	w.judge(n)
}

// A host between views has no step open. Were it shown an abort when it hears of
// a skip, those who never hear of the skip could commit that number.
func TestSkipShowsNoAbortToAHostBetweenViews(t *testing.T) {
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
	w.awaitSkip(d)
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
	w.await("the offer", 2*patience, func(n *node) bool { return n != c || n.offered.id != 0 })
	w.route = dropping(func(from, to *node) bool { return to == e || from == c && to.host.Site == siteAt(0) })
	for _, n := range []*node{w.at(1, 0), w.at(3, 0), w.at(0, 0)} {
		w.start(n)
	}
	w.awaitSkip(c)
	w.start(c)
	w.pass(patience)
	w.route = steady
	w.commitOne()
}

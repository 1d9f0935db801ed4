package fixed

import (
	"github.com/braid-net/braid/internal/host/commit"
)

// A view can be installed, and abort steps, without some of its members ever
// hearing of it. If all who did hear then restart, the rest would use those
// steps' numbers again. So no delegate proposes a view until each of its hosts
// has noted the offer of it, and a member keeps that note until it enters a view.
// Whoever finds that most delegates of an offer have restarted raises leastStep:
// a new run must begin in a later era.

// offers is what a free member knows of the views that it may have been part of.
type offers struct {
	offered   view   // the first offer since its last view, with the highest first step of any
	leastStep uint64 // no view may begin before this step
}

// noteOffer keeps the earliest offer's entries, since whoever has left a later
// offer's has left those too.
func (o *offers) noteOffer(v view) {
	if v.id == 0 || v.first < o.leastStep {
		return
	}
	if o.offered.id == 0 {
		o.offered = v
	}
	o.offered.first = max(o.offered.first, v.first)
}

// covers reports whether the offer that is kept stands for v too.
func (o *offers) covers(v view) bool {
	return v.first < o.leastStep || (o.offered.id != 0 && o.offered.first >= v.first)
}

// raiseLeastStep gives up the numbers before a step, for any run that this member may found.
func (g *gathering) raiseLeastStep(leastStep uint64) {
	if !g.hasJoined && leastStep > g.leastStep {
		g.leastStep = leastStep
		if g.offered.first < leastStep {
			g.offered = view{}
		}
	}
}

// firstLedger returns that of a new run.
func (g *gathering) firstLedger() (l commit.Ledger) {
	if g.leastStep == 0 {
		return l
	}
	return l.SkippedTo(g.leastStep, l.LastFault(g.cfg.Hosts[0][0].Site))
}

// judgeOffers raises leastStep past every offer, of this delegate or its hosts,
// whose view could have aborted steps that nobody remembers.
func (g *gathering) judgeOffers() {
	judge := func(v view) {
		if v.id != 0 && g.quorumLost(g.gone(v)) {
			g.raiseLeastStep(commit.NextEra(v.first))
		}
	}
	judge(g.offered)
	for _, p := range g.locals {
		if p.state != nil {
			judge(p.state.offered)
		}
	}
}

// hearOffers takes in a neighbour's leastStep, and a plain host its delegate's offer.
func (g *gathering) hearOffers(o offers) {
	g.raiseLeastStep(o.leastStep)
	if !g.delegate && !g.hasJoined {
		g.noteOffer(o.offered)
	}
}

// openOffers returns what this member tells others. One that is leaving tells
// nothing, so that a job started again under the same name begins at step 0.
func (m *Member) openOffers() offers {
	if !m.free() {
		return offers{}
	}
	return m.gathering.offers
}

// Offered reports whether other hosts may have installed a view with this one, which it has yet to hear of.
func (m *Member) Offered() bool {
	return m.free() && !m.hasJoined && (m.gathering.offered.id != 0 || m.gathering.noted != 0)
}

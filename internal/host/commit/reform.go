package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// A fixed job needs a new view when a host has restarted. If a majority of the delegates is left, they end the old
// view's steps with a final abort, and the next is chosen once every host is back. Otherwise only a decree can settle
// the open step. That does not wait for the hosts: if some are missing, the successor has the old seats and a closed ledger.

// gatherTime is how long a settlement waits for hosts that are about to be ready, which saves a second decree.
const gatherTime = 500 * time.Millisecond

// reformer is the part of a delegate that does so.
type reformer struct{ host *Member }

// reform does a delegate's work on the view of which it knows, and reports whether there is a new one.
func (r *reformer) reform(past *memory) bool {
	m := r.host
	v := &m.views
	if m.site == 0 && m.inView() && !v.sealed {
		v.move(m.now, r.seatedNews, func() panel.View { return m.gathering.draft(m.view, m.ledger) })
	}
	if v.wiped() {
		m.failure = lost
	}
	w := r.wish(past)
	v.pursue(m.now, w, r.turn(past))
	if w == stay && !v.sealing {
		return false
	}
	// A delegate that is not in the view has no seal of its own. A view whose ledger came closed has had only one panel.
	if (m.hasJoined && v.sealed) || past.sealed {
		v.propose(m.now, func() (panel.View, bool) { return r.successor(past) })
	}
	mayMove := m.inView() && !v.sealed && m.round.brokenAt.IsZero() && m.round.complaint().Cause != Restarted // once a silent host is heard again
	if v.proposer.Wiped() && !mayMove {
		m.failure = lost
	}
	next, chosen := v.proposer.Chosen()
	return chosen && m.learn(v.run, v.secret, next)
}

func (r *reformer) wish(past *memory) wish {
	m := r.host
	switch {
	case !past.inView() && m.gathering.noted != 0:
		return change
	case m.leaving && m.round.openedAt.IsZero():
	case m.inView() && m.round.lacksMajority(), past.inView() && past.sealed && m.quorumLost(m.gone(past.view)):
		return change
	case m.inView() && m.views.noteStalled(m.now, m.ledger.commits) && slices.Contains([]Cause{Restarted, Silent}, m.round.complaint().Cause):
		return change
	case m.hasJoined && (!m.inView() || !m.round.brokenAt.IsZero()):
		return prepare
	}
	return stay
}

// turn counts the delegates that propose before this one. Those of the view come first: they hear of a restart sooner.
func (r *reformer) turn(past *memory) (turn int) {
	m := r.host
	for i, p := range m.remotes {
		if p == nil || p.state == nil || p.failed || m.quiet(p) {
			continue
		}
		if joined := p.state.joined && p.state.run == past.run; (joined && !m.hasJoined) || (joined == m.hasJoined && i < m.site) {
			turn++
		}
	}
	return turn
}

// successor returns the next view, if the old one can be settled and there is a reason to.
func (r *reformer) successor(past *memory) (panel.View, bool) {
	m := r.host
	l, settled := r.settle(past)
	next := m.gathering.agreed()
	switch {
	case !settled:
		return panel.View{}, false
	case next.id != 0 && l.next < nextEra(next.first): // the hosts' offers cover no later era
		next.first = l.next
	case !past.inView(), r.nearlyReady() && !m.reachedOrWakeAt(m.round.noteSettled(m.now).Add(gatherTime)):
		return panel.View{}, false
	default:
		next = past.view
	}
	return m.views.successor(m.gathering.draft(next, l), r.siteNews)
}

func (r *reformer) nearlyReady() bool {
	m := r.host
	return m.gathering.agreed().id == 0 && !slices.ContainsFunc(m.neighbours, func(p *peer) bool { return p.state == nil || m.quiet(p) })
}

// settle returns the closed ledger with which a view ends, once the seals allow.
func (r *reformer) settle(past *memory) (l ledger, ok bool) {
	m := r.host
	l = past.ledger
	if !past.inView() {
		return l, true
	}
	s, awaited := r.seals(past)
	gone, f := m.gone(past.view), m.round.complaint().or(Fault{m.cfg.Self.Site, Late, "the sites have not agreed yet"})
	if gone != 0 {
		f = m.round.restartOf(gone)
	}
	switch s.settle(len(m.remotes), func() testimony { return r.readNotes(past) }) {
	case unknown:
		return l, false
	case abandoned:
		return l.abandoned(f), m.quorumLost(gone) || (!awaited && m.round.heardOut())
	case noted:
		return l.committed().abandoned(f), true
	case decided:
		l = l.decided(s.latest.value)
	case undecided:
	}
	if l.closedAt <= past.view.first { // a host may have told its caller so already: see refuse
		l = l.aborted(f, true)
	}
	return l, true
}

// readNotes asks the voters of the sites whose delegates have not sealed, or have accepted, if the step cannot end without that.
func (r *reformer) readNotes(past *memory) testimony {
	m := r.host
	if !m.quorumLost(m.gone(past.view)) || !past.sameView(&m.views.viewNews) {
		return unread
	}
	s, _ := r.seals(past)
	return m.views.readNotes(m.now, m.sites&^s.blank, past.ledger.commits)
}

// seals gathers those of a view, and reports whether a delegate that can be heard has yet to give one.
func (r *reformer) seals(past *memory) (s seals[Fault], awaited bool) {
	m := r.host
	for i, p := range m.remotes {
		var site report
		joined := m.hasJoined
		if p == nil {
			site = m.siteReport()
		} else if p.state != nil {
			site, joined = p.state.report, p.state.joined
		}
		switch {
		case !site.sameView(&past.viewNews) || !site.sealed || site.ledger.next != past.ledger.next:
			awaited = awaited || (p != nil && p.state != nil && joined && !p.failed && !m.quiet(p))
		case joined:
			s.add(m.cfg.Hosts[i][0].Site, &site.acceptor, site.voted)
		default:
			s.add(m.cfg.Hosts[i][0].Site, nil, site.voted)
		}
	}
	return s, awaited
}

// siteNews returns what a site's present delegate says, or nil.
func (r *reformer) siteNews(site mesh.Site) *viewNews {
	m := r.host
	switch p := m.remotes[m.position(site)]; {
	case p == nil:
		return &m.views.viewNews
	case p.state != nil:
		return &p.state.viewNews
	}
	return nil
}

// seatedNews is siteNews for the view's own delegates, if they are heard.
func (r *reformer) seatedNews(site mesh.Site) *viewNews {
	m := r.host
	if p := m.remotes[m.position(site)]; p != nil && (m.quiet(p) || p.incarnation != m.view.entries[p.index].delegate) {
		return nil
	}
	return r.siteNews(site)
}

// required returns the newest panel that every host of this delegate's site requires.
func (r *reformer) required() uint64 {
	m := r.host
	stamp := m.views.stamp
	lags := func(p *peer) bool {
		return !m.enrolled(p) || p.state == nil || !p.state.sameView(&m.views.viewNews) || p.state.stamp.Newest < stamp.Newest
	}
	if stamp.Oldest != stamp.Newest && slices.ContainsFunc(m.locals, lags) {
		return stamp.Oldest
	}
	return stamp.Newest
}

// spentAt returns one more than the current step if the view has lost its quorum and
// neither a host of this site nor the relays' notes can settle that step, and otherwise zero.
func (r *reformer) spentAt() uint64 {
	m := r.host
	k := m.pooled(m.neighbours)
	if !k.inView() || !m.quorumLost(m.gone(k.view)) || (m.hasJoined && !m.round.parts[m.site].voted) {
		if m.inView() && !m.views.keeper.Closed() && !m.views.fenced {
			m.cfg.Reading.seen = nil
		}
		return 0
	}
	// A site that has just been reconnected may hear of the restarts before its relays have the wills.
	if (m.inView() && !m.round.heardOut()) || !m.cfg.Reading.finish(m.now) {
		return 0
	}
	for _, p := range m.locals {
		if s := p.state; s == nil || (s.inView() && (s.ledger.next != k.ledger.next || !s.voted)) {
			return 0
		}
	}
	if r.readNotes(&k) != unreadable {
		return 0
	}
	return k.ledger.next + 1
}

// judgeLoss gives the job up once every site is spent at the same step. Those
// who forgot may have seen it commit, or abort.
func (r *reformer) judgeLoss() {
	m := r.host
	at := r.spentAt()
	if at != 0 && !slices.ContainsFunc(m.remotes, func(p *peer) bool {
		return p != nil && (p.state == nil || p.state.spentAt != at)
	}) {
		m.failure = lost
	}
}

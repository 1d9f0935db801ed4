package fixed

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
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
	if m.site == 0 && m.inView() && !v.Sealed {
		v.Move(m.now, r.seatedNews, func() panel.View { return m.gathering.draft(m.view, m.ledger) })
	}
	if v.Wiped() {
		m.failure = commit.Lost
	}
	w := r.wish(past)
	v.Pursue(m.now, w, r.turn(past))
	if w == commit.Stay && !v.Sealing {
		return false
	}
	// A delegate that is not in the view has no seal of its own. A view whose ledger came closed has had only one panel.
	if (m.hasJoined && v.Sealed) || past.Sealed {
		v.Propose(m.now, func() (panel.View, bool) { return r.successor(past) })
	}
	mayMove := m.inView() && !v.Sealed && m.round.brokenAt.IsZero() && m.round.complaint().Cause != commit.Restarted // once a silent host is heard again
	if v.Proposer.Wiped() && !mayMove {
		m.failure = commit.Lost
	}
	next, chosen := v.Proposer.Chosen()
	return chosen && m.learn(v.Run, v.Secret, next)
}

func (r *reformer) wish(past *memory) commit.Wish {
	m := r.host
	switch {
	case !past.inView() && m.gathering.noted != 0:
		return commit.Change
	case m.leaving && m.round.openedAt.IsZero():
	case m.inView() && m.round.lacksMajority(), past.inView() && past.Sealed && m.quorumLost(m.gone(past.view)):
		return commit.Change
	case m.inView() && m.views.NoteStalled(m.now, m.ledger.Commits) && slices.Contains([]commit.Cause{commit.Restarted, commit.Silent}, m.round.complaint().Cause):
		return commit.Change
	case m.hasJoined && (!m.inView() || !m.round.brokenAt.IsZero()):
		return commit.Prepare
	}
	return commit.Stay
}

// turn counts the delegates that propose before this one. Those of the view come first: they hear of a restart sooner.
func (r *reformer) turn(past *memory) (turn int) {
	m := r.host
	for i, p := range m.remotes {
		if p == nil || p.state == nil || p.failed || m.quiet(p) {
			continue
		}
		if joined := p.state.joined && p.state.Run == past.Run; (joined && !m.hasJoined) || (joined == m.hasJoined && i < m.site) {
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
	case next.id != 0 && l.Next < commit.NextEra(next.first): // the hosts' offers cover no later era
		next.first = l.Next
	case !past.inView(), r.nearlyReady() && !m.reachedOrWakeAt(m.round.noteSettled(m.now).Add(gatherTime)):
		return panel.View{}, false
	default:
		next = past.view
	}
	return m.views.Successor(m.gathering.draft(next, l), r.siteNews)
}

func (r *reformer) nearlyReady() bool {
	m := r.host
	return m.gathering.agreed().id == 0 && !slices.ContainsFunc(m.neighbours, func(p *peer) bool { return p.state == nil || m.quiet(p) })
}

// settle returns the closed ledger with which a view ends, once the seals allow.
func (r *reformer) settle(past *memory) (l commit.Ledger, ok bool) {
	m := r.host
	l = past.ledger
	if !past.inView() {
		return l, true
	}
	s, awaited := r.seals(past)
	// A restart is complained of in every step. A silence is not, and the step that it held up may have been decided since the first seal.
	silence := commit.Fault{Site: m.cfg.Self.Site, Cause: commit.Silent, Detail: "the sites could not hear each other while the last step was being decided"}
	gone, f := m.gone(past.view), cmp.Or(m.round.complaint(), silence)
	if gone != 0 {
		f = m.round.restartOf(gone)
	}
	switch s.Settle(len(m.remotes), func() commit.Testimony { return r.readNotes(past) }) {
	case commit.Unknown:
		return l, false
	case commit.Abandoned:
		return l.Abandoned(f), m.quorumLost(gone) || (!awaited && m.round.heardOut())
	case commit.Noted:
		return l.Committed().Abandoned(f), true
	case commit.Decided:
		l = l.Decided(s.Latest.Value)
	case commit.Undecided:
	}
	if l.ClosedAt <= past.view.first { // a host may have told its caller so already: see refuse
		l = l.Aborted(f, true)
	}
	return l, true
}

// ReadNotes asks the voters of the sites whose delegates have not sealed, or have accepted, if the step cannot end without that.
func (r *reformer) readNotes(past *memory) commit.Testimony {
	m := r.host
	if !m.quorumLost(m.gone(past.view)) || !past.SameView(&m.views.ViewNews) {
		return commit.Unread
	}
	s, _ := r.seals(past)
	return m.views.ReadNotes(m.now, m.sites&^s.Blank, past.ledger.Commits)
}

// seals gathers those of a view, and reports whether a delegate that can be heard has yet to give one.
func (r *reformer) seals(past *memory) (s commit.Seals[commit.Fault], awaited bool) {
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
		case !site.SameView(&past.ViewNews) || !site.Sealed || site.ledger.Next != past.ledger.Next:
			awaited = awaited || (p != nil && p.state != nil && joined && !p.failed && !m.quiet(p))
		case joined:
			s.Add(m.cfg.Hosts[i][0].Site, &site.acceptor, site.Voted)
		default:
			s.Add(m.cfg.Hosts[i][0].Site, nil, site.Voted)
		}
	}
	return s, awaited
}

// siteNews returns what a site's present delegate says, or nil.
func (r *reformer) siteNews(site mesh.Site) *commit.ViewNews {
	m := r.host
	switch p := m.remotes[m.position(site)]; {
	case p == nil:
		return &m.views.ViewNews
	case p.state != nil:
		return &p.state.ViewNews
	}
	return nil
}

// seatedNews is siteNews for the view's own delegates, if they are heard.
func (r *reformer) seatedNews(site mesh.Site) *commit.ViewNews {
	m := r.host
	if p := m.remotes[m.position(site)]; p != nil && (m.quiet(p) || p.Incarnation != m.view.entries[p.index].delegate) {
		return nil
	}
	return r.siteNews(site)
}

// required returns the newest panel that every host of this delegate's site requires.
func (r *reformer) required() uint64 {
	m := r.host
	stamp := m.views.Stamp
	lags := func(p *peer) bool {
		return !m.enrolled(p) || p.state == nil || !p.state.SameView(&m.views.ViewNews) || p.state.Stamp.Newest < stamp.Newest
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
	if !k.inView() || !m.quorumLost(m.gone(k.view)) || (m.hasJoined && !m.round.parts[m.site].Voted) {
		if m.inView() && !m.views.Keeper.Closed() && !m.views.Fenced {
			m.cfg.Reading.Reset()
		}
		return 0
	}
	// A site that has just been reconnected may hear of the restarts before its relays have the wills.
	if (m.inView() && !m.round.heardOut()) || !m.cfg.Reading.Finish(m.now) {
		return 0
	}
	for _, p := range m.locals {
		if s := p.state; s == nil || (s.inView() && (s.ledger.Next != k.ledger.Next || !s.Voted)) {
			return 0
		}
	}
	if r.readNotes(&k) != commit.Unreadable {
		return 0
	}
	return k.ledger.Next + 1
}

// judgeLoss gives the job up once every site is spent at the same step. Those
// who forgot may have seen it commit, or abort.
func (r *reformer) judgeLoss() {
	m := r.host
	at := r.spentAt()
	if at != 0 && !slices.ContainsFunc(m.remotes, func(p *peer) bool {
		return p != nil && (p.state == nil || p.state.spentAt != at)
	}) {
		m.failure = commit.Lost
	}
}

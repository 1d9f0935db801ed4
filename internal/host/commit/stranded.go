package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// quorumLost reports whether so many delegates have gone that no quorum is left.
func (m *Member) quorumLost(gone mesh.SiteSet) bool { return 2*gone.Len() > len(m.cfg.Hosts) }

// stranded returns a fault if this member should end the view on its own
// authority. It may only while it holds back a vote that a commit would need,
// and does only where waiting for Paxos would not help.
func (m *Member) stranded() Fault {
	r := &m.round
	if !m.delegate {
		s := m.head.state
		switch {
		case r.own.voted:
		case s != nil && s.hasJoined && s.view.id == m.view.id && m.quorumLost(s.gone):
			return m.restartOf(s.gone)
		case len(m.cfg.Hosts) == 1 && m.givenUp(m.head):
			return absent.fault(m.head.host)
		}
		return Fault{}
	}
	site := &r.sites[m.site]
	if site.voted {
		return Fault{}
	}
	if gone := m.gone(m.view); m.quorumLost(gone) || (gone != 0 && m.forgetfulMajority()) {
		return m.restartOf(gone)
	}
	// Two sites have no majority without each other. The last two conditions
	// keep this one from getting ahead of any abort that the other would find
	// by itself, were this one then to restart.
	if len(m.remotes) == 2 {
		p := m.remotes[1-m.site]
		if m.gone(m.view) == 0 && m.givenUp(p) &&
			site.acceptor.accepted == 0 && p.state != nil && p.state.view.id == m.view.id {
			// A wish to abort cuts Patience short, and is then the cause.
			return absent.fault(p.host).or(r.own.complaint).or(site.complaint)
		}
	}
	return Fault{}
}

// forgetfulMajority reports whether most sites can talk, but have no quorum
// because some of them have restarted, and the rest are given up. All who remain
// must be known to be in the view: were this delegate to restart too, they would
// otherwise use the step's number again.
func (m *Member) forgetfulMajority() bool {
	// A site that has just been reconnected may hear of the restart before it hears the rest.
	if broken := m.round.brokenAt; broken.IsZero() || !m.reachedOrWakeAt(broken.Add(m.cfg.quietTime())) {
		return false
	}
	gone, talking := m.gone(m.view), 0
	for i, p := range m.remotes {
		if p == nil || !m.quiet(p) {
			talking++
		}
		if p != nil && !gone.Has(mesh.Site(i)) &&
			(p.state == nil || p.state.view.id != m.view.id || (m.quiet(p) && !m.givenUp(p))) {
			return false
		}
	}
	v := m.voters()
	return 2*talking > len(m.remotes) && !v.quorum(v.audible)
}

// strand ends the view for a fault that stranded gave. After a restart, later steps may have been aborted and forgotten.
func (m *Member) strand(f Fault) {
	switch {
	case m.delegate && m.gone(m.view) == 0:
		m.adopt(m.ledger.aborted(f, true))
	case !m.delegate && f.Cause != Restarted:
		// Its delegate will tell it of later aborts. In case that restarts first, it keeps the view as it would an offer.
		m.adopt(m.ledger.aborted(f, true))
		m.noteOffer(view{m.view.id, m.ledger.next, m.view.origin, m.view.entries})
	default:
		m.adopt(m.ledger.abandoned(f))
	}
}

// givenUp reports whether a peer has been silent for too long: for Patience, or
// noticeably while someone here wants the step to end.
func (m *Member) givenUp(p *peer) bool {
	r := &m.round
	wanted := r.own.expired || r.own.complaint.exists() || (m.delegate && r.sites[m.site].complaint.exists())
	return m.silent(p) || (wanted && m.quiet(p))
}

// spentAt returns one more than the current step if the view has lost its quorum and
// no host of this site can decide that step, and otherwise zero.
func (m *Member) spentAt() uint64 {
	k := m.pooled(m.neighbours)
	if !k.inView() || !m.quorumLost(m.gone(k.view)) || (m.hasJoined && !m.round.sites[m.site].voted) {
		if m.inView() {
			m.cfg.Reading.seen = nil
		}
		return 0
	}
	// A site that has just been reconnected may hear of the restarts before its relays have the wills.
	if m.inView() && !m.reachedOrWakeAt(m.round.brokenAt.Add(m.cfg.quietTime())) {
		return 0
	}
	if !m.cfg.Reading.finish(m.now) {
		return 0
	}
	for _, p := range m.locals {
		if s := p.state; s == nil || (s.inView() && (s.ledger.next != k.ledger.next || !s.voted)) {
			return 0
		}
	}
	return k.ledger.next + 1
}

// judgeLoss gives the job up once every site is spent at the same step. Those
// who forgot may have seen it commit, or abort.
func (m *Member) judgeLoss() {
	at := m.spentAt()
	if at != 0 && !slices.ContainsFunc(m.remotes, func(p *peer) bool {
		return p != nil && (p.state == nil || p.state.spentAt != at)
	}) {
		m.failure = lost
	}
}

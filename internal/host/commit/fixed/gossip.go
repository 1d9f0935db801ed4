package fixed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// PeerRestarted says that h is now another process. From then on the caller must
// pass on no message of the old one.
func (m *Member) PeerRestarted(now time.Time, h mesh.Host) {
	if p := m.byHost[h]; p != nil {
		*p = peer{host: h, local: p.local, index: p.index, heard: p.heard}
		m.Tick(now)
	}
}

// Receive takes a message, which it borrows. An error means that the message was
// malformed, and has changed nothing.
func (m *Member) Receive(now time.Time, from mesh.Host, b []byte) error {
	if m.takeRecital(now, from, b) {
		m.Tick(now)
		return nil
	}
	msg, err := decode(b)
	if err != nil && m.meetElastic(now, from, b) {
		return nil
	}
	if err == nil && msg.settings == m.settings && !msg.fits(m.sites) {
		err = commit.ErrMalformed
	}
	if err != nil {
		return fmt.Errorf("from host %v: %w", from, err)
	}
	m.now = now
	m.noteClosed(from, msg)
	p := m.byHost[from]
	if p != nil {
		m.round.noteMissed() // while it still shows: a process that slept has had no Tick
		routine := m.routine(p, msg)
		if news := m.hear(p, msg); routine && !news {
			return nil
		}
	} else {
		m.overhear(msg)
	}
	m.Tick(now)
	if p == nil && !msg.answer && from != m.cfg.Self {
		m.answer(from, msg)
	}
	return nil
}

// meetElastic takes a message if it is an elastic job's notice, and reports whether it was.
func (m *Member) meetElastic(now time.Time, from mesh.Host, b []byte) bool {
	g, ok := m.disown(from, b)
	if ok && g.ToNeighbour && m.byHost[from] != nil {
		m.clash.Note(now, from, g.Begun)
	}
	return ok
}

// disown tells the sender of an elastic job's notice that this host is in no such job, if it minds.
func (m *Member) disown(to mesh.Host, b []byte) (commit.Glimpse, bool) {
	g, ok := m.cfg.Glimpse(b)
	if g.Answer != nil {
		m.cfg.Send(to, g.Answer)
	}
	return g, ok
}

// Recall is Receive for a member that has been discarded. It tells a host of its last view the outcomes
// that it has missed, and helps to end a step that has been given up, so that nobody is left in doubt for ever.
func (m *Member) Recall(now time.Time, from mesh.Host, b []byte) {
	msg, err := decode(b)
	if err != nil && !m.takeRecital(now, from, b) {
		m.disown(from, b)
	}
	if err != nil || !m.ofLastView(msg) {
		return
	}
	m.now = now
	m.recallClosed(now, from, msg)
	switch {
	case msg.next() < m.Next():
		m.answer(from, msg)
	case m.delegate && m.byHost[from] != nil && (msg.Complaint.Exists() || msg.acceptor.Led()):
		// Until then it is silent, as is a host that is about to join again.
		if m.Receive(now, from, b) == nil {
			m.Abort(now, msg.ledger.Next, commit.HostFault(m.cfg.Self, commit.Silent, "has closed the job"))
		}
	}
}

// Remind is Recall for one whose host has since joined the job anew, and so must decide nothing more.
// It reports whether it has answered.
func (m *Member) Remind(now time.Time, from mesh.Host, b []byte) bool {
	msg, err := decode(b)
	behind := err == nil && m.ofLastView(msg) && msg.failure == commit.Healthy && msg.next() < m.Next()
	if behind {
		m.Recall(now, from, b)
	} else if err == nil {
		m.recallClosed(now, from, msg)
	}
	return behind
}

func (m *Member) ofLastView(msg *message) bool {
	return m.hasJoined && msg.inView() && msg.Run == m.views.Run && !msg.answer
}

func (m *Member) answer(to mesh.Host, msg *message) {
	r := report{failure: m.failure, memory: m.pooled(nil)}
	r.ViewNews = m.cfg.Told(r.ViewNews)
	m.scratch = r.append(m.scratch[:0])
	m.send(to, envelope{echo: msg.incarnation, answer: true}, m.scratch, r.wholeFor(msg))
}

// routine reports whether a message that is about to be heard only says that one of this delegate's hosts is
// still there, and how far it has come. A Tick looks at all of them, so it follows only if that is news for the site.
func (m *Member) routine(p *peer, msg *message) bool {
	last := p.state
	return m.delegate && p.local && m.inView() && m.failure == commit.Healthy && !m.leaving && last != nil && !m.quiet(p) &&
		msg.failure == commit.Healthy && msg.incarnation == p.Incarnation && msg.echo == m.cfg.Incarnation && msg.settings == m.settings &&
		msg.SameView(&m.views.ViewNews) && msg.Stamp == last.Stamp && !msg.Sealing && !msg.Sealed && !msg.Fenced && msg.next() <= m.Next()
}

// hear takes in a neighbour's message, and reports whether it has news of the open step.
func (m *Member) hear(p *peer, msg *message) (news bool) {
	if !p.Advance(msg.incarnation, msg.generation, msg.sequence) {
		if msg.answer {
			m.overhear(msg) // it may be from the job that its host closed before this one
		}
		return false
	}
	p.state = nil
	if msg.echo != m.cfg.Incarnation {
		return false
	}
	p.heard, p.failed = m.now, msg.failure != commit.Healthy
	if msg.settings == m.settings && (m.hasJoined || !msg.hasJoined || msg.whole != nil) {
		p.state = msg
	}
	switch {
	case m.failure != commit.Healthy:
	case msg.settings != m.settings:
		// A running job is not brought down by one badly configured newcomer.
		if !m.hasJoined && (!msg.hasJoined || m.now.Sub(m.born) >= min(commit.Handover, m.cfg.Patience)) {
			m.failure = commit.Difference(msg.settings, m.settings)
		}
	case msg.failure.OfSettings() && !m.hasJoined:
		m.failure = msg.failure
	default:
		m.remember(&msg.memory)
		m.gathering.hearOffers(msg.offers)
		switch {
		case msg.failure == commit.Lost && (!m.hasJoined || msg.Run == m.views.Run):
			m.failure = cmp.Or(m.failure, commit.Lost)
		case !m.delegate:
			m.gathering.note(msg.proposal)
		case m.inView() && msg.SameView(&m.views.ViewNews) && msg.ledger.Next == m.ledger.Next:
			return m.round.record(p, msg)
		}
	}
	return false
}

// overhear takes in a message between a delegate and another site's plain host.
// Such messages are not ordered, but whatever was once true of a view stays true.
func (m *Member) overhear(msg *message) {
	if m.failure != commit.Healthy || msg.settings != m.settings || !m.inView() || !msg.hasJoined || msg.Run != m.views.Run {
		return
	}
	m.remember(&msg.memory)
	if msg.failure == commit.Lost {
		m.failure = commit.Lost
	}
	if msg.Opened && m.inView() && msg.ledger.Next == m.ledger.Next {
		m.round.noteOpen(m.now)
	}
}

// gossip sends each neighbour this member's report, if it changed or is due.
func (m *Member) gossip() {
	if !m.delegate {
		m.gossipUp()
		return
	}
	m.gossipWide()
	if len(m.locals) > 0 {
		m.gossipLocal()
	}
}

// siteReport returns what a delegate tells the others.
func (m *Member) siteReport() report {
	r := report{failure: m.failure, memory: m.pooled(m.locals), closed: m.hasClosed()}
	if m.inView() {
		s := &m.round.parts[m.site]
		r.Opened, r.stage, r.Voted, r.Digest, r.Labels = s.Opened, s.stage, s.Voted, s.Digest, s.Labels
		r.Complaint, r.missed, r.acceptor = s.Complaint, s.missed, s.acceptor
		if s.acceptor.Led() {
			r.held = s.voters // any sooner, each vote would cost a message between every two sites
		} else if s.stage == commit.Waiting && m.now.Sub(m.round.openedAt) < m.cfg.QuietTime() {
			r.stage = commit.Working // and so would this, in every step
		}
	} else if r.inView() { // it passes on its hosts' seals
		r.Voted = !slices.ContainsFunc(m.locals, func(p *peer) bool {
			s := p.state
			return s != nil && s.Sealed && s.SameView(&r.ViewNews) && s.ledger.Next == r.ledger.Next && !s.Voted
		})
	}
	if m.free() && allReady(m.locals, &r.memory) {
		r.ready, r.roster, r.process, r.proposal = true, m.rosterHash(), m.cfg.Process, m.gathering.proposal.id
	}
	if !m.hasJoined {
		r.leastStep, r.word = m.openOffers().leastStep, m.gathering.founding.Word()
	}
	return r
}

func (m *Member) gossipWide() {
	r := m.siteReport()
	r.spentAt = m.reformer.spentAt()
	changed := m.revise(&m.wide, &r)
	pending := r.proposal != 0 || r.Voted || r.Complaint.Exists() || r.acceptor.Promised != 0 || r.Sealing
	for _, p := range m.remotes {
		if p != nil && m.claimTurn(p, changed, pending || p.behind(&r), commit.WideRepeat) {
			e := envelope{echo: p.Incarnation, awaited: changed && r.Opened}
			if m.inView() {
				e.suspect = m.round.localSuspect()
			} else if !m.hasJoined {
				e.suspect = m.gathering.foundingWait()
			}
			m.send(p.host, e, m.wide, r.wholeFor(p.state))
		}
	}
	if m.inView() && m.round.own.Opened && m.audible().Len() < len(m.remotes) {
		m.plead(m.wide, true)
	}
}

// gossipLocal tells the hosts only of views and outcomes, so that one host's vote
// does not cost a message to each of the others.
func (m *Member) gossipLocal() {
	r := report{failure: m.failure, memory: m.pooled(m.neighbours), ready: m.free(), offers: m.openOffers()}
	r.Required, r.Voters = 0, nil
	if r.ready { // one that has failed no longer follows its hosts' restarts
		r.proposal = m.gathering.noted
	}
	changed := m.revise(&m.local, &r)
	var suspect commit.Fault
	for _, p := range m.locals {
		if m.claimTurn(p, changed, p.behind(&r), localRepeat) {
			if !suspect.Exists() {
				suspect = m.Suspect(m.now)
			}
			m.send(p.host, envelope{echo: p.Incarnation, suspect: suspect, awaited: changed && m.inView()}, m.local, r.wholeFor(p.state))
		}
	}
}

func (m *Member) gossipUp() {
	r := report{failure: m.failure, memory: m.memory(), ready: m.free(), proposal: m.gathering.noted, offers: m.openOffers(), StepState: m.round.own,
		closed: m.hasClosed()}
	pending := r.ready || !m.inView() || r.Pending()
	if changed := m.revise(&m.local, &r); m.claimTurn(m.head, changed, pending, localRepeat) {
		m.send(m.head.host, envelope{echo: m.head.Incarnation, awaited: changed && r.Pending()}, m.local, r.wholeFor(m.head.state))
	}
	if m.inView() && m.quiet(m.head) {
		m.plead(m.local, m.round.own.Opened)
	}
}

// behind reports whether the peer has yet to show that it knows r's view, ledger and offer.
func (p *peer) behind(r *report) bool {
	s := p.state
	return s == nil || (r.inView() && s.view.id != r.view.id) || (r.proposal != 0 && s.proposal != r.proposal) ||
		(s.hasJoined && (s.ledger.Next < r.ledger.Next || (s.joined && !s.Sealed && (r.Sealing || s.Lacks(&r.ViewNews)))))
}

// wholeFor returns the view, if a host that last said this needs it. One that has no past of its own keeps none.
func (k *memory) wholeFor(last *message) *panel.View {
	if last == nil || !last.joined || last.Lacks(&k.ViewNews) {
		return k.whole
	}
	return nil
}

package commit

import (
	"bytes"
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Every change is sent at once. These only repair loss and show signs of life,
// and all shrink to fit a short Patience.
const (
	wideRepeat  = 50 * time.Millisecond  // between delegates, while something is pending
	localRepeat = 100 * time.Millisecond // a LAN rarely loses, and has many hosts
	idleRepeat  = 500 * time.Millisecond
	quietAfter  = 3 * idleRepeat // without a word, a peer is no longer relied on

	// handover is how long a newcomer bears with an earlier member whose settings
	// differ: it may belong to a job of the same name that is just closing.
	handover = 5 * time.Second
)

func (m *Member) quiet(p *peer) bool { return m.reachedOrWakeAt(p.heard.Add(m.cfg.quietTime())) }

// peer is a neighbour: one to whom this member repeats its state.
type peer struct {
	host  mesh.Host
	local bool
	index int // in Member.locals or Member.remotes

	origin
	state  *message // its latest, or nil if that was not written for this member
	failed bool
	heard  time.Time
}

// origin is what is known of the process that a host's messages come from, in both kinds of job.
type origin struct {
	incarnation          uint64 // zero if unknown
	generation, sequence uint64
	sent                 time.Time // zero when a message is owed to it
}

// advance takes in the stamps of a message, and reports whether it is the newest.
func (o *origin) advance(incarnation, generation, sequence uint64) bool {
	if generation < o.generation || (generation == o.generation && sequence <= o.sequence) {
		return false
	}
	if incarnation != o.incarnation {
		o.sent = time.Time{}
	}
	o.incarnation, o.generation, o.sequence = incarnation, generation, sequence
	return true
}

// outbox holds what sending needs between calls.
type outbox struct {
	sequence      uint64
	wide, local   []byte // the reports last sent to other sites and within this one
	scratch, wire []byte
	pleaded       time.Time // when it last turned to hosts that are not neighbours
	pleas         int
}

func (m *Member) addPeer(h mesh.Host, index int) *peer {
	p := &peer{host: h, local: h.Site == m.cfg.Self.Site, index: index, heard: m.now}
	m.neighbours, m.byHost[h] = append(m.neighbours, p), p
	return p
}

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
		err = errMalformed
	}
	if err != nil {
		return fmt.Errorf("from host %v: %w", from, err)
	}
	m.now = now
	p := m.byHost[from]
	if p != nil {
		m.noteMissed() // while it still shows: a process that slept has had no Tick
		m.hear(p, msg)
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
	n, err := decodeNotice(b)
	if err == nil && !n.asks && !n.answer && m.byHost[from] != nil {
		m.clash.note(now, from, n.record.exists())
	}
	m.cfg.disown(from, b)
	return err == nil
}

func (c *Config) disown(to mesh.Host, b []byte) {
	if answer := Disown(b, c.protocolWith(to)); answer != nil {
		c.Send(to, answer)
	}
}

// Recall is Receive for a member that has been discarded. It tells a host of its last view the outcomes
// that it has missed, and helps to end a step that has been given up, so that nobody is left in doubt for ever.
func (m *Member) Recall(now time.Time, from mesh.Host, b []byte) {
	msg, err := decode(b)
	if err != nil && !m.takeRecital(now, from, b) {
		m.cfg.disown(from, b)
	}
	if err != nil || !m.ofLastView(msg) {
		return
	}
	m.now = now
	switch {
	case msg.ledger.next < m.ledger.next:
		m.answer(from, msg)
	case m.delegate && m.byHost[from] != nil && (msg.complaint.exists() || msg.acceptor.led()):
		// Until then it is silent, as is a host that is about to join again.
		if m.Receive(now, from, b) == nil {
			m.Abort(now, msg.ledger.next, hostFault(m.cfg.Self, Silent, "has closed the job"))
		}
	}
}

// Remind is Recall for one whose host has since joined the job anew, and so must decide nothing more.
// It reports whether it has answered.
func (m *Member) Remind(now time.Time, from mesh.Host, b []byte) bool {
	msg, err := decode(b)
	behind := err == nil && m.ofLastView(msg) && msg.failure == healthy && msg.ledger.next < m.ledger.next
	if behind {
		m.Recall(now, from, b)
	}
	return behind
}

func (m *Member) ofLastView(msg *message) bool {
	return m.hasJoined && msg.inView() && msg.view.id == m.view.id && !msg.answer
}

func (m *Member) answer(to mesh.Host, msg *message) {
	r := report{failure: m.failure, memory: m.memory}
	m.scratch = wire.Append(m.scratch[:0], wire.Newest, r)
	m.send(to, envelope{echo: msg.incarnation, answer: true}, m.scratch)
}

// hear takes in a neighbour's message.
func (m *Member) hear(p *peer, msg *message) {
	if !p.advance(msg.incarnation, msg.generation, msg.sequence) {
		if msg.answer {
			m.overhear(msg) // it may be from the job that its host closed before this one
		}
		return
	}
	p.state = nil
	if msg.echo != m.cfg.Incarnation {
		return
	}
	p.heard, p.failed = m.now, msg.failure != healthy
	if msg.settings == m.settings {
		p.state = msg
	}
	switch {
	case m.failure != healthy:
	case msg.settings != m.settings:
		// A running job is not brought down by one badly configured newcomer.
		if !m.hasJoined && (!msg.hasJoined || m.now.Sub(m.born) >= min(handover, m.cfg.Patience)) {
			m.failure = difference(msg.settings, m.settings)
		}
	case msg.failure.ofSettings() && !m.hasJoined:
		m.failure = msg.failure
	default:
		if m.invitedBy(msg) {
			m.enter(msg.view, msg.ledger)
		} else if m.hasJoined && msg.hasJoined {
			m.adopt(msg.ledger)
		}
		m.hearOffers(msg.offers)
		if msg.failure == lost {
			m.failure = lost
		} else if m.delegate {
			m.record(p, msg)
		}
	}
}

// overhear takes in a message between a delegate and another site's plain host.
// Such messages are not ordered, but whatever was once true of a view stays true.
func (m *Member) overhear(msg *message) {
	if m.failure != healthy || msg.settings != m.settings || !m.inView() || !msg.hasJoined || msg.view.id != m.view.id {
		return
	}
	m.adopt(msg.ledger)
	if msg.failure == lost {
		m.failure = lost
	}
	if msg.opened && m.inView() && msg.ledger.next == m.ledger.next {
		m.round.noteOpen(m.now)
	}
}

// gossip sends each neighbour this member's report, if it changed or is due.
func (m *Member) gossip() {
	if m.delegate {
		m.gossipWide()
		m.gossipLocal()
	} else {
		m.gossipUp()
	}
}

func (m *Member) gossipWide() {
	r := report{failure: m.failure, memory: m.pooled(m.locals), spentAt: m.spentAt()}
	r.leastStep = m.openOffers().leastStep
	if m.inView() {
		s := &m.round.sites[m.site]
		r.opened, r.stage, r.voted, r.digest = s.opened, s.stage, s.voted, s.digest
		r.complaint, r.missed, r.acceptor = s.complaint, s.missed, s.acceptor
		if s.acceptor.led() {
			r.voters = s.voters // any sooner, each vote would cost a message between every two sites
		} else if s.stage == waiting && m.now.Sub(m.round.openedAt) < m.cfg.quietTime() {
			r.stage = working // and so would this, in every step
		}
	} else if m.siteReady() {
		r.ready, r.roster, r.birth, r.proposal = true, m.rosterHash(), m.birth(), m.proposal().id
	}
	changed := m.revise(&m.wide, &r)
	pending := r.proposal != 0 || r.voted || r.complaint.exists() || r.acceptor.promised != 0
	for _, p := range m.remotes {
		if p != nil && m.claimTurn(p, changed, pending || p.behind(&r), wideRepeat) {
			e := envelope{echo: p.incarnation}
			if m.inView() {
				e.suspect = m.localSuspect()
			}
			m.send(p.host, e, m.wide)
		}
	}
	if m.inView() && m.round.own.opened && m.audible().Len() < len(m.remotes) {
		m.plead(m.wide)
	}
}

// gossipLocal tells the hosts only of views and outcomes, so that one host's vote
// does not cost a message to each of the others.
func (m *Member) gossipLocal() {
	r := report{failure: m.failure, memory: m.pooled(m.neighbours), ready: m.free(), offers: m.openOffers()}
	if r.inView() {
		if gone := m.gone(r.view); m.quorumLost(gone) {
			r.gone = gone
		}
	}
	changed := m.revise(&m.local, &r)
	var suspect Fault
	for _, p := range m.locals {
		if m.claimTurn(p, changed, p.behind(&r), localRepeat) {
			if !suspect.exists() {
				suspect = m.Suspect(m.now)
			}
			m.send(p.host, envelope{echo: p.incarnation, admitted: m.inView() && m.enrolled(p), suspect: suspect}, m.local)
		}
	}
}

func (m *Member) gossipUp() {
	r := report{failure: m.failure, memory: m.memory, ready: m.free(), offers: m.openOffers(), stepState: m.round.own}
	pending := !m.inView() || r.pending()
	if m.claimTurn(m.head, m.revise(&m.local, &r), pending, localRepeat) {
		m.send(m.head.host, envelope{echo: m.head.incarnation}, m.local)
	}
	if m.inView() && m.quiet(m.head) {
		m.plead(m.local)
	}
}

// plead asks other sites for outcomes, now and then, where the usual way to them is silent. Besides
// their delegates it asks each other host in turn: that may be the only one whose endpoint still runs.
func (m *Member) plead(report []byte) {
	if !m.reachedOrWakeAt(m.pleaded.Add(m.cfg.heartbeat())) {
		return
	}
	m.pleaded = m.now
	m.pleas++
	for i, hosts := range m.cfg.Hosts {
		if i == m.site || (m.delegate && !m.quiet(m.remotes[i])) {
			continue
		}
		if !m.delegate {
			m.send(hosts[0], envelope{}, report)
		}
		if len(hosts) > 1 && m.round.own.opened {
			m.send(inTurn(hosts[1:], m.pleas), envelope{}, report)
		}
	}
}

// inTurn stays with each host for a few turns, since the first message to one only opens a session.
func inTurn(hosts []mesh.Host, turn int) mesh.Host { return hosts[turn/3%len(hosts)] }

// behind reports whether the peer has yet to show that it knows r's view, ledger and offer.
func (p *peer) behind(r *report) bool {
	s := p.state
	return s == nil || (r.inView() && s.view.id != r.view.id) || (s.hasJoined && s.ledger.next < r.ledger.next) ||
		(r.offered.id != 0 && !s.covers(r.offered))
}

// revise encodes r into last, and reports whether that changed it.
func (m *Member) revise(last *[]byte, r *report) bool {
	m.scratch = wire.Append(m.scratch[:0], wire.Newest, *r)
	if bytes.Equal(m.scratch, *last) {
		return false
	}
	*last, m.scratch = m.scratch, *last
	return true
}

// claimTurn reports whether p is to be sent a message now, and if so notes it as sent.
func (m *Member) claimTurn(p *peer, changed, pending bool, repeat time.Duration) bool {
	interval := m.cfg.heartbeat()
	if pending && !m.quiet(p) {
		interval = min(interval, repeat)
	}
	if !changed && !p.sent.IsZero() && !m.reachedOrWakeAt(p.sent.Add(interval)) {
		return false
	}
	p.sent = m.now
	m.wakeAt(m.now.Add(interval))
	return true
}

func (m *Member) send(to mesh.Host, e envelope, report []byte) {
	m.sequence++
	e.kind, e.settings, e.incarnation = kindMessage, m.settings, m.cfg.Incarnation
	e.generation, e.sequence = m.cfg.Generation, m.sequence
	m.wire = append(wire.Append(m.wire[:0], m.cfg.protocolWith(to), e), report...)
	m.cfg.Send(to, m.wire)
}

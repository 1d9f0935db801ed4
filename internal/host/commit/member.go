package commit

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// DefaultPatience stands in for a Config.Patience of zero.
const DefaultPatience = 30 * time.Second

// Config describes one host's part in one job.
type Config struct {
	Self        mesh.Host
	Hosts       [][]mesh.Host // by site, ascending; Hosts[i][0] is the site's delegate
	Settings    uint64        // a hash of the job's configuration, which all members must share
	Codec       uint8         // likewise, and apart so that the error can name it
	Incarnation uint64        // random, for each Member
	Secret      Secret        // likewise, and nobody can guess it: see secret.go
	Generation  uint64        // greater for each Member of this job that one process makes
	Patience    time.Duration // an open step aborts when a host has been silent this long

	// Send may lose, reorder and duplicate messages. It borrows msg, and must
	// not call the Member.
	Send func(to mesh.Host, msg []byte)
	// Ask sends a question to a site's relays, with no promise. Their answers go to Answered.
	Ask     func(to mesh.Site, q panel.Question)
	Process uint32 // names this host's process to them
	Cluster Cluster
	Paused  time.Duration // see naming.Config
	// Reading, if set, is shared with the host's earlier Members of this job, so that a Join which is tried again need not begin it anew.
	Reading *Reading
	// Protocol returns the one in force with a host. If it is nil, that is the oldest.
	Protocol func(mesh.Host) wire.Protocol

	elastic bool
	runs    uint64 // that it has taken up
}

// Cluster is what a host knows of its surroundings.
type Cluster interface {
	naming.Cluster
	// Attached reports whether any of its site's relays is in touch with this host.
	Attached() bool
	// Reaches reports whether there is a path to a site.
	Reaches(mesh.Site) bool
	// SiteName returns a site's, for errors.
	SiteName(mesh.Site) string
}

// position returns this site's in Hosts.
func (c *Config) position() int {
	site := slices.IndexFunc(c.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, c.Self) })
	if site < 0 {
		panic("commit: this host is not one of the job's")
	}
	return site
}

// given reports whether a host is among Hosts.
func (c *Config) given(h mesh.Host) bool {
	return slices.ContainsFunc(c.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, h) })
}

// heartbeat and quietTime shrink to fit a short Patience.
func (c *Config) heartbeat() time.Duration {
	return max(min(idleRepeat, c.Patience/8), time.Millisecond)
}
func (c *Config) quietTime() time.Duration { return min(quietAfter, c.Patience/2) }

func (c *Config) protocolWith(h mesh.Host) wire.Protocol {
	if c.Protocol == nil {
		return wire.Oldest
	}
	return c.Protocol(h)
}

// Member is one host's state in one job. Goroutines may not share it. Any method
// that takes the time may send messages, decide steps and move the Deadline.
type Member struct {
	calls
	neighbourhood
	round     round     // the open step
	views     views     // the run's, as its relays keep them
	gathering gathering // the hosts of the next
	reformer  reformer

	ledger  ledger
	first   uint64 // the first step of its first view
	history chronicle
	hearsay stored // at a delegate that has yet to join: the view that it has borrowed
	failure failure
	clash   clash
	leaving bool
	born    time.Time
	ticked  time.Time
}

// New returns a member that knows nothing. It sends nothing before its first
// Tick, which is due at once. New keeps cfg.Hosts, and panics if cfg.Self is not
// among them.
func New(cfg Config, now time.Time) *Member {
	if cfg.Patience <= 0 {
		cfg.Patience = DefaultPatience
	}
	cfg.Reading = cmp.Or(cfg.Reading, new(Reading))
	cfg.Incarnation = max(cfg.Incarnation, 1) // zero means unknown
	m := &Member{neighbourhood: neighbourhood{cfg: cfg, now: now, alarm: now, byHost: map[mesh.Host]*peer{}}, born: now}
	m.round.neighbourhood, m.reformer.host = &m.neighbourhood, m
	m.gathering = gathering{neighbourhood: &m.neighbourhood, named: map[uint64]bool{}}
	m.calls, m.site = calls{m.act}, cfg.position()
	m.settings = mix(0, cfg.Settings)
	for _, hosts := range cfg.Hosts {
		m.sites = m.sites.With(hosts[0].Site)
		for _, h := range hosts {
			m.settings = mix(m.settings, uint64(h.Site)<<16|uint64(h.ID))
		}
	}
	m.settings = m.settings<<8 | uint64(cfg.Codec)
	m.delegate = cfg.Hosts[m.site][0] == cfg.Self
	if !m.delegate {
		m.head = m.addPeer(cfg.Hosts[m.site][0], 0)
		return m
	}
	m.gathering.founding, m.remotes = naming.NewFounding(cfg.naming(asFounder), m.informants(), m.cfg.given), make([]*peer, len(cfg.Hosts))
	for i, hosts := range cfg.Hosts {
		if i != m.site {
			m.remotes[i] = m.addPeer(hosts[0], i)
		}
	}
	for i, h := range cfg.Hosts[m.site][1:] {
		m.locals = append(m.locals, m.addPeer(h, i))
	}
	m.round.reset()
	return m
}

// Tick does whatever is due.
func (m *Member) Tick(now time.Time) {
	m.now, m.ticked, m.alarm = now, now, now.Add(m.cfg.heartbeat())
	switch {
	case m.failure != healthy:
	case !m.hasJoined && m.clash.certain(now):
		m.failure = mixed
	case m.delegate:
		for m.lead() && m.failure == healthy {
		}
	default:
		m.follow()
	}
	m.endIfClosed()
	m.alarm = m.views.deadline(now, m.alarm)
	m.history.ask(now, &m.cfg, m.view.id, m.informants)
	m.gossip()
}

// Deadline returns when Tick is next due.
func (m *Member) Deadline() time.Time { return m.alarm }

// View identifies the incarnations that run the current step. Steps may open
// only while ok is true; otherwise the job is waiting for a host to join.
func (m *Member) View() (id uint64, ok bool) {
	if !m.inView() || m.failure != healthy || m.round.refused.exists() {
		return 0, false
	}
	return m.view.id, true
}

// Next returns the first undecided step. Like Commits and LastCommit, it knows
// of the job's past only once View has been ok.
func (m *Member) Next() uint64 { return untold(&m.ledger, m.round.refused) }

// FirstStep returns the step with which this member came in. Others may have aborted it before it heard so.
func (m *Member) FirstStep() uint64 { return m.first }

// Skip returns the first step from the given one on that a caller should begin.
// It passes over the numbers that were given up for want of a quorum, but not
// those before them, so that a host that lags sees the aborts that the others saw.
func (m *Member) Skip(step uint64) uint64 {
	for start := nextEra(step); start <= m.ledger.next && step > max(m.ledger.since, m.history.runStart(start-1)); start += era {
		step = start
	}
	return step
}

// Founding tells this run from others of the same name. It is zero until the member has joined.
func (m *Member) Founding() uint64 {
	if !m.hasJoined {
		return 0
	}
	return binary.BigEndian.Uint64(m.views.run[:])
}

// Commits returns how many steps have committed.
func (m *Member) Commits() uint64 { return m.ledger.commits }

// LastCommit returns the last step that committed, if any has.
func (m *Member) LastCommit() (step uint64, ok bool) { return m.ledger.lastCommit() }

// Outcome returns how a step ended. It knows every decided step from the start
// of this member's first view.
func (m *Member) Outcome(step uint64) (o Outcome, decided bool) {
	return m.history.outcome(step, m.Next(), m.cfg.Self.Site)
}

// Dismiss stops the member, because another process has taken its host's place.
func (m *Member) Dismiss() { m.failure = cmp.Or(m.failure, replaced) }

// Err returns one of this package's errors once the member has stopped for good. It
// should still be run until Settled, so that it tells the others.
func (m *Member) Err() error { return m.failure.err() }

// Await says whether this host's caller is waiting for the step, so that a deadline is put down to one that is not.
func (m *Member) Await(now time.Time, step uint64, waiting bool) {
	if m.round.own.waiting != waiting {
		m.act(now, step, func(s *stepState) { s.waiting = waiting })
	}
}

// Suspect returns whom the job is waiting for: a host that is silent or has
// restarted, else one that has not opened the step, else one that has not voted.
func (m *Member) Suspect(now time.Time) Fault {
	m.now = now
	if f, ok := m.clash.suspect(now); ok && !m.hasJoined {
		return f
	}
	switch wait := m.views.changeWait(&m.cfg); {
	case wait.exists():
		return wait
	case m.delegate && m.inView():
		return m.round.suspect()
	case m.delegate:
		return m.gathering.suspect()
	case m.quiet(m.head) || m.head.state == nil || !m.head.state.suspect.exists():
		return absent.fault(m.head.host)
	}
	return m.head.state.suspect
}

// Abort asks for the step to abort. A fault that the others could not read is put down to this site.
func (m *Member) Abort(now time.Time, step uint64, f Fault) {
	if !f.Cause.valid() {
		f.Cause = Requested
	}
	if !m.sites.Has(f.Site) {
		f.Site = m.cfg.Self.Site
	}
	m.calls.Abort(now, step, f)
}

func (m *Member) act(now time.Time, step uint64, change func(*stepState)) {
	if _, ok := m.View(); !ok || step != m.ledger.next {
		return
	}
	m.now = now
	m.round.own.opened = true
	m.round.noteOpen(now)
	voted := m.round.own.voted
	change(&m.round.own)
	m.round.own.voted = voted || (m.round.own.voted && !m.views.sealed)
	m.Tick(now)
}

// Leave says that this member is about to be discarded. It goes on answering
// for its steps but helps to form no new view, so that a job started again under
// the same name does not inherit this one's past.
func (m *Member) Leave(now time.Time) {
	m.leaving = true
	m.Tick(now)
}

// Settled reports whether everyone this member answers for knows what it knows,
// so that discarding it leaves nobody in doubt. While one of them is dead that
// never comes, so the caller must limit its wait.
func (m *Member) Settled() bool {
	if _, ok := m.View(); ok && m.leaving && m.round.own.opened {
		return false // the others may need it to decide that step
	}
	for _, p := range m.neighbours {
		switch s := p.state; {
		case m.failure != healthy:
			if !p.failed && m.now.Sub(p.heard) < m.cfg.quietTime() {
				return false
			}
		case !m.hasJoined:
		case s == nil:
			return false
		case s.hasJoined && s.next() < m.Next(), !s.hasJoined && !s.ready:
			return false
		}
	}
	return true
}

// lead does one piece of a delegate's work, and reports whether the view or the
// ledger changed, so that there may be more.
func (m *Member) lead() bool {
	if !m.hasJoined {
		m.gathering.judgeOffers()
		m.borrow()
	}
	if changed := m.consultRelays(); changed || (m.hasJoined && m.views.fenced) {
		return changed
	}
	if m.inView() && m.decide() {
		return true
	}
	past := m.pooled(m.neighbours)
	m.gathering.review(m.free(), &past)
	if !past.hasJoined {
		run, first, done := m.gathering.found()
		if m.gathering.founding.Replaced() {
			m.Dismiss()
		}
		if !done || !m.learn(run, m.gathering.firstSecret(), first) {
			return false
		}
		m.views.keeper.Inherit(m.gathering.founding)
		return true
	}
	if past.whole == nil {
		return false
	}
	m.reformer.judgeLoss()
	m.views.required = m.reformer.required()
	was := m.views.viewNews
	return m.reformer.reform(&past) || m.views.stamp != was.stamp || m.views.sealed != was.sealed
}

// decide does a delegate's work on the open step, and reports whether that has ended.
func (m *Member) decide() bool {
	r, v := &m.round, &m.views
	if !r.checking && r.readyToCheck() {
		r.checking = true
		v.keeper.Open(m.now)
	}
	r.unchecked = v.checkWait(&m.cfg)
	r.tally(!v.sealed && r.checking && v.keeper.Passed() && !m.quorumLost(m.gone(m.view))) // then only a vote that is held back can save the job
	if f := r.refusal(len(v.proposer.Stalled()) > 0); f.exists() && !r.refused.exists() {
		m.refuse(f)
		r.tally(false)
	}
	if v.sealed {
		return false
	}
	value, decided := r.agree()
	decided = decided && (value.exists() || v.noteCommit(m.now, m.ledger.commits+1, r.accepted()))
	if decided {
		m.adopt(m.ledger.decided(value))
	}
	return decided
}

// follow does a plain host's work. It turns to the relays only when its delegate may no longer speak for it.
func (m *Member) follow() {
	if !m.hasJoined {
		return
	}
	if m.views.sealed || m.views.fenced || m.quiet(m.head) {
		m.consultRelays()
	}
	if m.head.state != nil && m.head.incarnation != m.view.entries[m.site].delegate {
		m.views.sealed = true // nobody is left to count its vote
	}
	m.refuse(m.round.refusal(false))
}

// consultRelays acts on what they say of the run, and reports whether that is a later view or its end.
func (m *Member) consultRelays() bool {
	v := &m.views
	if v.keeper == nil {
		return false
	}
	switch later, ok := v.keep(m.now); {
	case ok:
		return m.learn(v.run, v.secret, later)
	case !m.hasJoined:
	case v.fenced:
		if !m.round.own.voted || v.heardOut(m.now, m.cfg.Reading) {
			m.Dismiss()
		}
	case v.keeper.Closed() && !m.leaving && m.cfg.Reading.finish(m.now):
		m.failure = lost
	}
	return m.failure != healthy
}

// Answered takes in a relay's answer.
func (m *Member) Answered(now time.Time, a panel.Answer) {
	founding := m.delegate && !m.hasJoined && m.gathering.founding.Answered(&a)
	if m.views.answered(now, &a) || founding {
		m.Tick(now)
	}
}

// adopt merges a ledger of its own run into that of a member that has been in a view.
func (m *Member) adopt(other ledger) {
	was := m.ledger
	l := was.merged(other)
	if l.next == was.next {
		return
	}
	// The only commit that can be news is of the step this host voted on.
	noCommit := l.commits == was.commits && l.since == was.since
	ownCommit := l.commits == was.commits+1 && l.since == was.next+1 && m.round.own.voted && !m.round.refused.exists()
	if !noCommit && !ownCommit {
		m.failure = lost // stopping beats running on with a different past
		return
	}
	m.history.extend(was.next, l)
	m.ledger = l
	m.views.sealed = m.views.sealed || !m.inView()
	m.round.reset()
}

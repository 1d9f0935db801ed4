package commit

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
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
	Generation  uint64        // greater for each Member of this job that one process makes
	Patience    time.Duration // an open step aborts when a host has been silent this long

	// Send may lose, reorder and duplicate messages. It borrows msg, and must
	// not call the Member.
	Send func(to mesh.Host, msg []byte)
	// Inquire, if set, sends a question to a site's relays, with no promise. Their answers go to Answered.
	Inquire func(to mesh.Site, q wire.Inquiry)
	Process uint32 // names this host's process to them
	// Connections, if Inquire is set, counts those that this host has made to its relays.
	Connections func() uint64
	// Witnessed, if Inquire is set, reports whether the site has any relays to ask.
	Witnessed func() bool
	// Reading, if set, is shared with the host's earlier Members of this job, so that a Join which is tried again need not begin it anew.
	Reading *Reading
	// Protocol returns the one in force with a host. If it is nil, that is the oldest.
	Protocol func(mesh.Host) wire.Protocol
}

// position returns this site's in Hosts.
func (c *Config) position() int {
	site := slices.IndexFunc(c.Hosts, func(hosts []mesh.Host) bool { return slices.Contains(hosts, c.Self) })
	if site < 0 {
		panic("commit: this host is not one of the job's")
	}
	return site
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
	cfg      Config
	settings uint64       // cfg.Settings and cfg.Hosts together, above cfg.Codec
	sites    mesh.SiteSet // the job's
	site     int          // this host's position in cfg.Hosts
	delegate bool

	memory
	first   uint64 // the first step of its first view
	history chronicle
	failure failure
	clash   clash
	leaving bool
	roster  []uint64 // a delegate's: its hosts' incarnations in the view, or nil if one had gone before it began
	round   round
	tenure  tenure
	lineage lineage
	offers

	// Neighbours. A delegate has locals and remotes, a plain host its head.
	head       *peer
	locals     []*peer // the site's other hosts
	remotes    []*peer // by position; nil at this site's
	neighbours []*peer
	byHost     map[mesh.Host]*peer

	outbox
	born, now time.Time
	alarm     time.Time // the earliest moment that anything waits for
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
	m := &Member{cfg: cfg, born: now, now: now, alarm: now, byHost: map[mesh.Host]*peer{}, tenure: tenure{before: map[uint8]earlier{}}}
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
	m.remotes = make([]*peer, len(cfg.Hosts))
	for i, hosts := range cfg.Hosts {
		if i != m.site {
			m.remotes[i] = m.addPeer(hosts[0], i)
		}
	}
	for i, h := range cfg.Hosts[m.site][1:] {
		m.locals = append(m.locals, m.addPeer(h, i))
	}
	m.resetRound()
	return m
}

// Tick does whatever is due.
func (m *Member) Tick(now time.Time) {
	m.now, m.alarm = now, now.Add(m.cfg.heartbeat())
	switch {
	case m.failure != healthy:
	case !m.hasJoined && m.clash.certain(now):
		m.failure = mixed
	case m.delegate:
		for m.lead() {
		}
	default:
		m.follow()
	}
	m.inquire()
	m.history.ask(now, &m.cfg, m.view.id, m.informants)
	m.gossip()
}

// Deadline returns when Tick is next due.
func (m *Member) Deadline() time.Time { return m.alarm }

// View identifies the incarnations that run the current step. Steps may open
// only while ok is true; otherwise the job is waiting for a host to join.
func (m *Member) View() (id uint64, ok bool) {
	if !m.inView() || m.failure != healthy {
		return 0, false
	}
	return m.view.id, true
}

// Next returns the first undecided step. Like Commits and LastCommit, it knows
// of the job's past only once View has been ok.
func (m *Member) Next() uint64 { return m.ledger.next }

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

// Commits returns how many steps have committed.
func (m *Member) Commits() uint64 { return m.ledger.commits }

// LastCommit returns the last step that committed, if any has.
func (m *Member) LastCommit() (step uint64, ok bool) { return m.ledger.lastCommit() }

// Outcome returns how a step ended. It knows every decided step from the start
// of this member's first view.
func (m *Member) Outcome(step uint64) (o Outcome, decided bool) {
	return m.history.outcome(step, m.ledger.next, m.cfg.Self.Site)
}

// Dismiss stops the member, because another process has taken its host's place.
func (m *Member) Dismiss() { m.failure = cmp.Or(m.failure, replaced) }

// Err returns one of this package's errors once the member has stopped for good. It
// should still be run until Settled, so that it tells the others.
func (m *Member) Err() error { return m.failure.err() }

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
	change(&m.round.own)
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
		case s.hasJoined && s.ledger.next < m.ledger.next, !s.hasJoined && !s.ready:
			return false
		}
	}
	return true
}

// lead does one piece of a delegate's work, and reports whether the view or the
// ledger changed, so that there may be more.
func (m *Member) lead() bool {
	if !m.inView() {
		m.judgeLoss()
		m.judgeOffers()
		m.judgeInheritance()
		return m.formView()
	}
	if f := m.stranded(); f.exists() {
		m.strand(f)
		return true
	}
	m.tally()
	value, decided := m.agree()
	switch {
	case !decided:
		m.judgeLoss()
	case value.exists():
		m.adopt(m.ledger.aborted(value, value.Cause == Restarted))
	default:
		m.adopt(m.ledger.committed())
	}
	return decided
}

// follow does a plain host's work.
func (m *Member) follow() {
	if !m.inView() {
		return
	}
	if f := m.stranded(); f.exists() {
		m.strand(f)
	}
}

// adopt merges a ledger into that of a member that has been in a view.
func (m *Member) adopt(other ledger) {
	was, wasInView := m.ledger, m.inView()
	l := was.merged(other)
	if l.next > was.next {
		// The only commit that can be news is of the step this host voted on.
		noCommit := l.commits == was.commits && l.since == was.since
		ownCommit := l.commits == was.commits+1 && l.since == was.next+1 && m.round.own.voted
		switch {
		case noCommit, ownCommit:
		case l.commits < was.commits: // from an old process, which has given up steps that the job had long passed
			return
		case l.commits > was.commits:
			m.failure = replaced // no step commits without every host, so another process has voted as this one
			return
		default:
			m.failure = lost // stopping beats running on with a different past
			return
		}
	} else if wasInView && l.closedAt > m.view.first && m.round.own.opened {
		// Someone left the view at an earlier step. This one can never commit,
		// and must not carry over into the next view.
		l = l.aborted(l.lastFault(m.cfg.Self.Site), true)
	}
	from := was.next
	if !wasInView {
		// Between views no step is open, and those who miss a skip may yet commit the next.
		from = l.pastSkip(from)
	}
	m.history.extend(from, l)
	m.ledger = l
	if l.next > was.next || !m.inView() {
		m.resetRound()
	}
}

// reachedOrWakeAt reports whether t has come, and if not sees that Tick is due by then.
// So whoever asks about a timeout is ticked when the answer changes, and no list of timers can go stale.
func (m *Member) reachedOrWakeAt(t time.Time) bool {
	m.wakeAt(t)
	return !m.now.Before(t)
}

func (m *Member) wakeAt(t time.Time) {
	if t.After(m.now) && t.Before(m.alarm) {
		m.alarm = t
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

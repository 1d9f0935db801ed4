package fixed

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// DefaultPatience stands in for a Config.Patience of zero.
const DefaultPatience = 30 * time.Second

// Member is one host's state in one job. Goroutines may not share it. Any method
// that takes the time may send messages, decide steps and move the Deadline.
type Member struct {
	commit.Calls
	neighbourhood
	round     round        // the open step
	views     commit.Views // the run's, as its relays keep them
	gathering gathering    // the hosts of the next
	reformer  reformer

	ledger  commit.Ledger
	first   uint64 // the first step of its first view
	history commit.Chronicle
	hearsay stored // at a delegate that has yet to join: the view that it has borrowed
	failure commit.Failure
	clash   commit.Clash
	leaving bool
	born    time.Time
}

// New returns a member that knows nothing. It sends nothing before its first
// Tick, which is due at once. New keeps cfg.Hosts, and panics if cfg.Self is not
// among them.
func New(cfg commit.Config, now time.Time) *Member {
	if cfg.Patience <= 0 {
		cfg.Patience = DefaultPatience
	}
	cfg.Reading = cmp.Or(cfg.Reading, new(commit.Reading))
	cfg.Incarnation = max(cfg.Incarnation, 1) // zero means unknown
	m := &Member{neighbourhood: neighbourhood{cfg: cfg, now: now, alarm: now, byHost: map[mesh.Host]*peer{}}, born: now}
	m.round.neighbourhood, m.reformer.host = &m.neighbourhood, m
	m.gathering = gathering{neighbourhood: &m.neighbourhood, named: map[uint64]bool{}}
	m.Calls, m.site = commit.Calls{Act: m.act}, cfg.Position()
	m.settings = commit.Mix(0, cfg.Settings)
	for _, hosts := range cfg.Hosts {
		m.sites = m.sites.With(hosts[0].Site)
		for _, h := range hosts {
			m.settings = commit.Mix(m.settings, uint64(h.Site)<<16|uint64(h.ID))
		}
	}
	m.settings = m.settings<<8 | uint64(cfg.Codec)
	m.delegate = cfg.Hosts[m.site][0] == cfg.Self
	if !m.delegate {
		m.head = m.addPeer(cfg.Hosts[m.site][0], 0)
		return m
	}
	m.gathering.founding, m.remotes = naming.NewFounding(cfg.Naming(commit.AsFounder), m.informants(), m.cfg.Given), make([]*peer, len(cfg.Hosts))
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
	m.now, m.alarm = now, now.Add(m.cfg.Heartbeat())
	switch {
	case m.failure != commit.Healthy:
	case !m.hasJoined && m.clash.Certain(now):
		m.failure = commit.Mixed
	case m.delegate:
		for m.lead() && m.failure == commit.Healthy {
		}
	default:
		m.follow()
	}
	m.endIfClosed()
	m.alarm = m.views.Deadline(now, m.alarm)
	m.history.Ask(now, &m.cfg, m.view.id, m.informants)
	m.gossip()
}

// Deadline returns when Tick is next due.
func (m *Member) Deadline() time.Time { return m.alarm }

// View identifies the incarnations that run the current step. Steps may open
// only while ok is true; otherwise the job is waiting for a host to join.
func (m *Member) View() (id uint64, ok bool) {
	if !m.inView() || m.failure != commit.Healthy || m.round.refused.Exists() {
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
	for start := commit.NextEra(step); start <= m.ledger.Next && step > max(m.ledger.Since, m.history.RunStart(start-1)); start += commit.Era {
		step = start
	}
	return step
}

// Founding tells this run from others of the same name. It is zero until the member has joined.
func (m *Member) Founding() uint64 {
	if !m.hasJoined {
		return 0
	}
	return binary.BigEndian.Uint64(m.views.Run[:])
}

// Commits returns how many steps have committed.
func (m *Member) Commits() uint64 { return m.ledger.Commits }

// LastCommit returns the last step that committed, if any has.
func (m *Member) LastCommit() (step uint64, ok bool) { return m.ledger.LastCommit() }

// Outcome returns how a step ended. It knows every decided step from the start
// of this member's first view.
func (m *Member) Outcome(step uint64) (o commit.Outcome, decided bool) {
	return m.history.Outcome(step, m.Next(), m.cfg.Self.Site)
}

// Dismiss stops the member, because another process has taken its host's place.
func (m *Member) Dismiss() { m.failure = cmp.Or(m.failure, commit.Replaced) }

// Err returns one of this package's errors once the member has stopped for good. It
// should still be run until Settled, so that it tells the others.
func (m *Member) Err() error { return m.failure.Err() }

// Await says whether this host's caller is waiting for the step, so that a deadline is put down to one that is not.
func (m *Member) Await(now time.Time, step uint64, waiting bool) {
	if m.round.own.Waiting != waiting {
		m.act(now, step, func(s *commit.StepState) { s.Waiting = waiting })
	}
}

// Suspect returns whom the job is waiting for: a host that is silent or has
// restarted, else one that has not opened the step, else one that has not voted.
func (m *Member) Suspect(now time.Time) commit.Fault {
	m.now = now
	if f, ok := m.clash.Suspect(now); ok && !m.hasJoined {
		return f
	}
	switch wait := m.views.ChangeWait(&m.cfg); {
	case wait.Exists():
		return wait
	case m.delegate && m.inView():
		return m.round.suspect()
	case m.delegate:
		return m.gathering.suspect()
	case m.quiet(m.head) || m.head.state == nil || !m.head.state.suspect.Exists():
		return commit.Absent.Fault(m.head.host)
	}
	return m.head.state.suspect
}

// Abort asks for the step to abort. A fault that the others could not read is put down to this site.
func (m *Member) Abort(now time.Time, step uint64, f commit.Fault) {
	if !f.Cause.Known() {
		f.Cause = commit.Requested
	}
	if !m.sites.Has(f.Site) {
		f.Site = m.cfg.Self.Site
	}
	m.Calls.Abort(now, step, f)
}

func (m *Member) act(now time.Time, step uint64, change func(*commit.StepState)) {
	if _, ok := m.View(); !ok || step != m.ledger.Next {
		return
	}
	m.now = now
	m.round.own.Opened = true
	m.round.noteOpen(now)
	voted := m.round.own.Voted
	change(&m.round.own)
	m.round.own.Voted = voted || (m.round.own.Voted && !m.views.Sealed)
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
	if _, ok := m.View(); ok && m.leaving && m.round.own.Opened {
		return false // the others may need it to decide that step
	}
	for _, p := range m.neighbours {
		switch s := p.state; {
		case m.failure != commit.Healthy:
			if !p.failed && m.now.Sub(p.heard) < m.cfg.QuietTime() {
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
	if changed := m.consultRelays(); changed || (m.hasJoined && m.views.Fenced) {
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
		m.views.Keeper.Inherit(m.gathering.founding)
		return true
	}
	if past.whole == nil {
		return false
	}
	m.reformer.judgeLoss()
	m.views.Required = m.reformer.required()
	was := m.views.ViewNews
	return m.reformer.reform(&past) || m.views.Stamp != was.Stamp || m.views.Sealed != was.Sealed
}

// decide does a delegate's work on the open step, and reports whether that has ended.
func (m *Member) decide() bool {
	r, v := &m.round, &m.views
	r.muster()
	if !r.checking && r.readyToCheck() {
		r.checking = true
		v.Keeper.Open(m.now)
	}
	r.unchecked = v.CheckWait(&m.cfg)
	r.tally(!v.Sealed && r.checking && v.Keeper.Passed() && !m.quorumLost(m.gone(m.view))) // then only a vote that is held back can save the job
	if f := r.refusal(len(v.Proposer.Stalled()) > 0); f.Exists() && !r.refused.Exists() {
		m.refuse(f)
		r.tally(false)
	}
	if v.Sealed {
		return false
	}
	value, decided := r.agree()
	decided = decided && (value.Exists() || v.NoteCommit(m.now, m.ledger.Commits+1, r.accepted()))
	if decided {
		m.adopt(m.ledger.Decided(value))
	}
	return decided
}

// follow does a plain host's work. It turns to the relays only when its delegate may no longer speak for it.
func (m *Member) follow() {
	if !m.hasJoined {
		return
	}
	if m.views.Sealed || m.views.Fenced || m.quiet(m.head) {
		m.consultRelays()
	}
	if m.head.state != nil && m.head.Incarnation != m.view.entries[m.site].delegate {
		m.views.Sealed = true // nobody is left to count its vote
	}
	m.refuse(m.round.refusal(false))
}

// consultRelays acts on what they say of the run, and reports whether that is a later view or its end.
func (m *Member) consultRelays() bool {
	v := &m.views
	if v.Keeper == nil {
		return false
	}
	switch later, ok := v.Keep(m.now); {
	case ok:
		return m.learn(v.Run, v.Secret, later)
	case !m.hasJoined:
	case v.Fenced:
		if !m.round.own.Voted || v.HeardOut(m.now, m.cfg.Reading) {
			m.Dismiss()
		}
	case v.Keeper.Closed() && !m.leaving && m.cfg.Reading.Finish(m.now):
		m.failure = commit.Lost
	}
	return m.failure != commit.Healthy
}

// Answered takes in a relay's answer.
func (m *Member) Answered(now time.Time, a panel.Answer) {
	founding := m.delegate && !m.hasJoined && m.gathering.founding.Answered(&a)
	if m.views.Answered(now, &a) || founding {
		m.Tick(now)
	}
}

// adopt merges a ledger of its own run into that of a member that has been in a view.
func (m *Member) adopt(other commit.Ledger) {
	was := m.ledger
	l := was.Merged(other)
	if l.Next == was.Next {
		return
	}
	// The only commit that can be news is of the step this host voted on.
	noCommit := l.Commits == was.Commits && l.Since == was.Since
	ownCommit := l.Commits == was.Commits+1 && l.Since == was.Next+1 && m.round.own.Voted && !m.round.refused.Exists()
	if !noCommit && !ownCommit {
		m.failure = commit.Lost // stopping beats running on with a different past
		return
	}
	m.history.Extend(was.Next, l)
	m.ledger = l
	m.views.Sealed = m.views.Sealed || !m.inView()
	m.round.reset()
}

package succession

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/panel"
)

const (
	// ballotTime covers a ballot's three round trips and two syncs on the longest links. Each delegate leaves that long
	// to the one before it. Every ballot that fails stretches it, so that one succeeds at last on slower links or disks.
	ballotTime = 1500 * time.Millisecond
	// maxStretch bounds that, so that a long bad spell does not slow the recovery.
	maxStretch = 8
	// lagsPerBallot is how many of a slow disk's answers a ballot is given time for. A rival waits at least half of that, and it has three phases.
	lagsPerBallot = 8
	// roundsPerPanel is more than a view's proposers ever use under one panel.
	roundsPerPanel = 1 << 32
)

// phase is how far a ballot has come.
type phase uint8

const (
	idle       phase = iota
	queued           // it waits for its turn
	preparing        // it asks for promises
	confirming       // it asks again. Those who answer twice in one life have all held the promise at one moment
	prepared         // it waits for a successor to propose
	accepting
	chosen
)

// Proposer is one delegate's part in choosing the successors of a run's views.
type Proposer struct {
	poll
	round   uint64 // the highest that it has used or heard of,
	roundOf uint64 // in this view
	renewal renewal
	attempt
}

// attempt is all that a Proposer knows of one view, with one list of panels.
type attempt struct {
	view     panel.View
	phase    phase
	turn     int
	failures int
	lag      time.Duration // the longest that a voter with a slow disk has taken to answer
	since    time.Time     // when the phase began
	overdue  bool          // this ballot has long asked for promises
	lacking  answers       // see Stalled

	ballot    panel.Ballot
	eligible  answers      // those that answered every earlier phase in one life
	answered  answers      // of those, in this phase
	removed   answers      // those that had left the cluster before the promises were confirmed
	latest    panel.Ballot // the highest in which a voter had accepted anything
	successor panel.View   // what that was, and then what this ballot proposes
}

// NewProposer returns one that is idle.
func NewProposer(cfg Config) *Proposer { return &Proposer{poll: poll{Config: cfg}} }

// Pursue begins or goes on with the choice of a view's successor, once so many other delegates have had their turns.
// It must be called again after each answer, and by the Deadline.
func (p *Proposer) Pursue(now time.Time, view panel.View, turn int) {
	if p.phase == idle || view.Stamp() != p.view.Stamp() {
		p.attempt = attempt{view: view, phase: queued, since: now}
	}
	p.turn = turn
	if (p.phase == confirming || p.phase == accepting) && !now.Before(p.since.Add(p.stretched())) {
		p.fail(now)
		p.prepare(now)
	}
	if p.phase == queued && !now.Before(p.turnAt()) {
		p.prepare(now)
	}
	p.overdue = p.phase == preparing && now.Sub(p.since) >= ballotTime
	if p.overdue {
		p.lacking = p.answered.saved().missing(view.Panels)
		for i, v := range p.lacking {
			if p.answered.index(v) >= 0 {
				p.lacking[i].Copy = 0
			}
		}
	}
	p.ask(now)
}

// Rest gives up the ballot. A promise that nobody follows up stops nothing.
func (p *Proposer) Rest() {
	if p.phase != idle {
		p.attempt = attempt{}
	}
}

// Follow gives up the ballot if the view's panels have moved, and reports whether every ballot that asks the newest alone will be higher than all so far.
// Otherwise a voter of both could put a successor that was given up before one that has been chosen since.
func (p *Proposer) Follow(moved panel.View) bool {
	if p.roundOf == moved.Number && p.round >= moved.Stamp().Newest*roundsPerPanel && len(moved.Panels) > 1 {
		return false
	}
	if moved.Stamp() != p.view.Stamp() {
		p.Rest()
	}
	return true
}

// Begun reports whether it has been pursuing a successor.
func (p *Proposer) Begun() bool { return p.phase != idle }

// Promised reports whether a quorum has, so that it is worth the hosts' while to seal.
func (p *Proposer) Promised() bool { return p.phase >= confirming }

// Propose asks the panels to accept a successor, if the ballot is ready for that: the one that may have been chosen already,
// or else the caller's, if it has one yet. The caller must know of a sealed host that requires the panels that it pursues.
func (p *Proposer) Propose(now time.Time, successor func() (panel.View, bool)) {
	if p.phase != prepared {
		return
	}
	ok := p.latest != panel.Ballot{}
	if !ok {
		p.successor, ok = successor()
	}
	if ok {
		p.enter(now, accepting)
		p.ask(now)
	}
}

// Chosen returns the successor, once it is certain.
func (p *Proposer) Chosen() (successor panel.View, ok bool) { return p.successor, p.phase == chosen }

// Stalled returns the voters for want of whose promises no ballot has got anywhere for a while, if that is so.
// One whose disk has failed has no copy.
func (p *Proposer) Stalled() []panel.Voter { return p.lacking }

// Wiped reports whether the view can have no successor, because too many voters have lost their disks.
func (p *Proposer) Wiped() bool {
	return p.overdue && p.answered.saved().wiped(p.renewal.panelsOf(p.view))
}

// Deadline returns when Pursue is next due. It may have passed, and then nothing is.
func (p *Proposer) Deadline() time.Time {
	if p.phase == queued {
		return p.turnAt()
	}
	return p.due
}

// Answered takes in a relay's answer, and ignores one that is not for this Proposer.
func (p *Proposer) Answered(now time.Time, a *panel.Answer) {
	awaited := p.current(a) && p.asking()
	if a.Unfit && !a.Unsaved && (awaited || (p.own(a) && slices.Contains(p.eligible, a.Voter))) {
		p.lag = min(max(p.lag, p.age(a)), 2*panel.HungDisk) // a write may wait behind another
	}
	if !awaited {
		return
	}
	record, _ := a.Record()
	switch {
	case a.Refusal == panel.Superseded:
		p.round = max(p.round, record.Promised.Round)
		stale := p.failures == 0 && p.phase == preparing // that promise may be to one who has long since died
		p.fail(now)
		if stale {
			p.prepare(now)
		}
	case a.Refusal != panel.Granted:
	case p.phase == preparing:
		if record.Accepted.After(p.latest) {
			p.latest, p.successor = record.Accepted, record.Successor
		}
		p.count(now, a.Voter)
	case slices.Contains(p.eligible, a.Voter):
		p.count(now, a.Voter)
	default:
		p.eligible = p.eligible.without(a.Voter)
		if !p.enough(p.eligible) {
			p.prepare(now)
		}
	}
}

func (p *Proposer) asking() bool {
	return p.phase == preparing || p.phase == confirming || p.phase == accepting
}

// count adds an answer to the phase's, and ends the phase with a quorum.
func (p *Proposer) count(now time.Time, v panel.Voter) {
	p.answered = append(p.answered.without(v), v)
	if p.enough(p.answered) {
		p.eligible, p.lacking = p.answered, nil
		p.enter(now, p.phase+1)
	}
}

func (p *Proposer) enter(now time.Time, next phase) {
	p.phase, p.since, p.answered, p.overdue = next, now, nil, false
	p.begin()
}

func (p *Proposer) prepare(now time.Time) {
	if p.view.Number > p.roundOf {
		p.round, p.roundOf = 0, p.view.Number
	}
	p.round = max(p.round, p.view.Stamp().Oldest*roundsPerPanel) + 1 // see Follow
	p.ballot, p.latest, p.successor = panel.Ballot{Round: p.round, Proposer: p.Asker}, panel.Ballot{}, panel.View{}
	p.enter(now, preparing)
}

func (p *Proposer) fail(now time.Time) {
	p.failures++
	p.enter(now, queued)
}

func (p *Proposer) stretched() time.Duration {
	return max(ballotTime*time.Duration(min(1+p.failures, maxStretch)), lagsPerBallot*p.lag)
}

// turnAt lets whoever has outbid this one finish. Two that cannot hear each other both think it their turn, so their waits differ.
func (p *Proposer) turnAt() time.Time {
	wait := ballotTime * time.Duration(p.turn)
	if p.failures > 0 {
		wait += p.stretched()/2 + time.Duration(p.Asker*p.round%uint64(p.stretched()/2))
	}
	return p.since.Add(wait)
}

func (p *Proposer) ask(now time.Time) {
	q, eligible := panel.Question{View: p.view, Ballot: p.ballot}, []panel.Panel{{Voters: p.eligible}}
	switch {
	case p.overdue: // one that has answered may have got its disk back since
		p.repeat(now, panel.Prepare, q, answers(nil).missing(p.view.Panels))
	case p.phase == preparing:
		p.repeat(now, panel.Prepare, q, p.answered.missing(p.view.Panels))
	case p.phase == confirming:
		p.repeat(now, panel.Prepare, q, p.answered.missing(eligible))
	case p.phase == accepting:
		q.Successor = p.successor
		p.repeat(now, panel.Accept, q, p.answered.missing(eligible))
	}
}

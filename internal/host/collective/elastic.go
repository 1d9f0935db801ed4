package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Elastic is what a job has if its members can change. The job's sites, ranks and
// trees are always those of the present members; this keeps them so.
type Elastic struct {
	*catchup.Replica
	*catchup.Founders

	job    *Job
	ledger *elastic.Member
	seen   membership
	usable bool // this host is a member, and its cluster file names all the others

	retired bool
	late    lateness
}

// States are the groups' states that a host has fetched.
type States = catchup.States

// follower implements catchup.Job.
type follower struct{ *Job }

func (j follower) Member() bool             { return j.elastic.seen.member }
func (j follower) InStep() bool             { return j.step != nil }
func (j follower) Knows(h mesh.Host) bool   { return j.engine.knows(h) }
func (j follower) FallBehind(now time.Time) { j.elastic.fallBehind(now) }
func (j follower) Notify()                  { j.Job.Notify() }
func (j follower) Wake()                    { j.engine.transport.TickBy(j.now) }

// membership is what an Elastic has last acted on.
type membership struct {
	view, next uint64
	member     bool
	known      bool
	exclusions int
	lapse      elastic.Lapse
}

func (j *Job) becomeElastic(now time.Time, cfg commit.Config) {
	cfg.OtherKind = fixed.Glance
	settings := elastic.Config{Config: cfg, MinSites: j.cfg.MinSites, ExcludeLate: j.cfg.ExcludeLate, Grace: j.cfg.Grace, KeepPlace: j.cfg.KeepPlace, Founding: j.cfg.Founding,
		Replaces: j.cfg.Replaces, Firsts: j.cfg.Firsts, Weight: j.listedWeight(), Groups: j.cfg.Groups,
		Knock: j.sender(j.engine.transport.Knock)}
	for _, old := range j.engine.closed {
		if old.id == j.id && old.elastic != nil && old.elastic.ledger.Knows() {
			settings.Previous.Founding, settings.Previous.Next = old.elastic.Founding(), old.ledger.Next()
		}
	}
	ledger := elastic.New(settings, now)
	replica := catchup.New(j.id, follower{j}, ledger, j.engine.transport, j.engine.transfers, &j.engine.names)
	j.ledger, j.elastic = ledger, &Elastic{Replica: replica, Founders: catchup.NewFounders(replica), job: j, ledger: ledger}
}

func (j *Job) listedWeight() int {
	if j.cfg.Weights == nil {
		return 1
	}
	return j.cfg.Weights[j.rank]
}

// Elastic returns nil unless the job has a MinSites.
func (j *Job) Elastic() *Elastic { return j.elastic }

// Changes counts the changes of members that this host has heard of.
func (e *Elastic) Changes() uint64 { return e.ledger.Changes() }

// Team is the same at the hosts of a site that replay steps together.
func (e *Elastic) Team() uint64 { return e.ledger.Team() }

func (e *Elastic) membership() membership {
	view, member := e.ledger.View()
	return membership{view, e.ledger.Next(), member, e.ledger.Knows(), e.ledger.Exclusions(), e.ledger.Lapse()}
}

// follow acts on whatever the ledger has decided. That may lead it to decide more.
func (e *Elastic) follow(now time.Time) {
	e.noteGroups(e.job.groups)
	e.noteGroups(e.Fetching())
	for again := true; again; again = e.seen != e.membership() {
		// First: the team may have ended just after all its hosts held a step.
		if s := e.job.step; e.Conclude() && s != nil && s.replay != nil && s.voted {
			s.end(committed)
		}
		if was := e.seen; was != e.membership() {
			e.seen = e.membership()
			e.followMembership(now, was)
		}
		e.Advance(now)
		e.serveLate(now)
	}
}

func (e *Elastic) noteGroups(groups []uint32) {
	for _, group := range groups {
		e.ledger.NoteGroup(group)
	}
}

func (e *Elastic) followMembership(now time.Time, was membership) {
	j, is := e.job, e.seen
	j.endDecidedStep()
	if is.exclusions != was.exclusions {
		e.BeginReserve(was.member)
		e.fallBehind(now)
	} else if is.lapse != was.lapse {
		e.lapse(now)
	}
	if is.known && !was.known {
		j.joined = true
		e.Begin(is.member)
	}
	if is.member && (!was.member || is.exclusions != was.exclusions) {
		e.late.aborted = e.ledger.FirstStep()
		if !e.late.behind {
			j.next = e.ledger.FirstStep()
		}
		e.Seated()
		if !e.IsAt(e.ledger.Commits()) { // it gave up just as it was seated
			e.fallBehind(now)
		}
	}
	if is.view != was.view || is.member != was.member {
		e.reseat(now)
	}
	e.FollowLedger()
}

// CatchUp starts to fetch these groups' states, of which there must be some. A member
// gives up its site's seat first: it can only be calling because it has lost its state.
// If it has voted, nothing starts until it calls again after the step's end.
func (e *Elastic) CatchUp(now time.Time, groups []uint32) {
	e.job.now = now
	e.CloseReserve(groups)
	if e.awaitsOutcome() {
		e.dropState(now)
	} else if !e.HasInHand(groups) {
		e.fallBehind(now)
		e.FetchState(groups)
	}
	e.job.settle(now)
}

// AskForSeat says that the caller has loaded the state that it fetched, as beginning a step does, and opens none.
// It reports whether the members have committed the caller's next step already, and otherwise whether its seat is still to come.
func (e *Elastic) AskForSeat(now time.Time) (missed, pending bool) {
	e.job.now = now
	if e.Replaying() {
		e.ledger.Ready(now)
		e.job.settle(now)
	}
	if !e.Replaying() {
		return false, false
	}
	missed = e.ledger.Commits() > e.Applied()
	return missed, !missed
}

// Withdraw gives up the site's seat, because the caller has lost its state. A vote that it has cast stands, and the step gets its true outcome.
func (e *Elastic) Withdraw(now time.Time) {
	e.job.now = now
	e.Lost()
	if e.awaitsOutcome() {
		e.dropState(now)
	} else {
		e.fallBehind(now)
	}
	e.job.settle(now)
}

// awaitsOutcome reports whether the open step may commit with this host's input, so that only the ledger can end it.
func (e *Elastic) awaitsOutcome() bool {
	s := e.job.step
	return s != nil && s.voted && s.replay == nil
}

// Retire withdraws and leaves, and reports true, unless this host awaits a verdict that the site's others may get without it.
func (e *Elastic) Retire(now time.Time) bool {
	if s := e.job.step; (s != nil && s.voted) || e.Offered() {
		return false
	}
	e.retired = true
	e.Withdraw(now)
	e.job.Leave(now)
	return true
}

// Retired reports whether it has. It must then not catch up.
func (e *Elastic) Retired() bool { return e.retired }

func (e *Elastic) dropState(now time.Time) {
	e.late = lateness{}
	e.Exempt()
	e.Drop()
	e.ledger.Resign(now)
}

// fallBehind gives up the caller's state, and any step that it has open.
func (e *Elastic) fallBehind(now time.Time) {
	e.dropState(now)
	if s := e.job.step; s != nil {
		s.excluded = true
		s.end(commit.Outcome{})
	}
	e.job.Notify()
}

// reseat makes the job that of the present members, and runs an open step again among them.
func (e *Elastic) reseat(now time.Time) {
	j := e.job
	s := j.step
	if s == nil || s.replay != nil || s.number < e.ledger.Next() { // the last has aborted, and only waits to be told why
		e.takeSeats(now)
		return
	}
	again := s.suspend()
	e.takeSeats(now)
	if !e.seen.member {
		s.Detach() // the job has failed
		return
	}
	s.resume(now, e.seen.view, again)
}

// Seats returns the members', as far as this host knows.
func (e *Elastic) Seats() []elastic.Seat { return e.ledger.Seats() }

func (e *Elastic) knowsMembers() bool {
	return !slices.ContainsFunc(e.ledger.Seats(), func(s elastic.Seat) bool { return !e.job.engine.knows(s.Hosts...) })
}

func (e *Elastic) takeSeats(now time.Time) {
	j, seats := e.job, e.ledger.Working()
	e.usable = e.seen.member && e.knowsMembers()
	if !e.usable {
		return
	}
	var hosts [][]mesh.Host
	var weights []int
	for _, seat := range seats {
		hosts, weights = append(hosts, seat.Hosts), append(weights, seat.Weight)
	}
	j.setMembers(hosts, weights)
	for _, group := range j.groups {
		j.Prepare(now, group)
	}
}

func (e *Elastic) tick(now time.Time) {
	if e.seen.member && !e.usable && e.knowsMembers() { // the cluster file has come
		e.reseat(now)
		e.job.Notify()
	}
}

// replay is Job.Begin for a host that is catching up. Its caller has loaded the state, so it asks for a seat.
func (e *Elastic) replay(now time.Time) *Step {
	if e.late.behind {
		if s := e.beginLate(now); s != nil {
			return s
		}
	}
	if !e.Replaying() {
		return nil
	}
	e.ledger.Ready(now)
	e.job.settle(now)
	due := e.Due(now)
	if due == nil {
		return nil
	}
	s := newStep(e.job, 0, 0, now)
	s.becomeReplay(now, due)
	e.job.step = s
	return s
}

// committed counts a step, whose results the caller is about to apply.
func (e *Elastic) committed(s *Step) {
	e.Committed(s.head(), s.replay, s.copies, e.job.engine.leastResults)
}

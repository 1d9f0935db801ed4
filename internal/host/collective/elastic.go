package collective

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Elastic is what a job has if its members can change. The job's sites, ranks and
// trees are always those of the present members; this keeps them so.
type Elastic struct {
	job    *Job
	ledger *elastic.Member
	seen   membership
	usable bool // this host is a member, and its cluster file names all the others

	retired bool

	founders founders

	// current says that the caller's state is the job's after applied commits.
	current bool
	applied uint64
	archive *archive // while a site is catching up
	reserve *archive // see reserve.go
	arrears arrears
	late    lateness
	owing   bool     // the last commit lacked a site that is owed its results
	catchUp *catchUp // until this host is a member again
	states  States   // that it has fetched, until the caller takes them
	// leastState is the fewest commits that a state must include to be worth fetching.
	leastState uint64
	overruns   int // since it was last a member, or told
}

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
	settings := elastic.Config{Config: cfg, MinSites: j.cfg.MinSites, ExcludeLate: j.cfg.ExcludeLate, Grace: j.cfg.Grace, Founding: j.cfg.Founding,
		Replaces: j.cfg.Replaces, Firsts: j.cfg.Firsts, Weight: j.listedWeight(), Groups: j.cfg.Groups,
		Knock: j.sender(j.engine.transport.Knock)}
	for _, old := range j.engine.closed {
		if old.id == j.id && old.elastic != nil && old.elastic.ledger.Knows() {
			settings.Previous.Founding, settings.Previous.Next = old.elastic.Founding(), old.ledger.Next()
		}
	}
	ledger := elastic.New(settings, now)
	j.ledger, j.elastic = ledger, &Elastic{job: j, ledger: ledger}
}

func (j *Job) listedWeight() int {
	if j.cfg.Weights == nil {
		return 1
	}
	return j.cfg.Weights[j.rank]
}

// Elastic returns nil unless the job has a MinSites.
func (j *Job) Elastic() *Elastic { return j.elastic }

// Founding tells this job from an earlier one of the same name.
func (e *Elastic) Founding() uint64 { return e.ledger.Founding() }

// Changes counts the changes of members that this host has heard of.
func (e *Elastic) Changes() uint64 { return e.ledger.Changes() }

// Team is the same at the hosts of a site that replay steps together.
func (e *Elastic) Team() uint64 { return e.ledger.Team() }

// Behind reports whether the caller must catch up before it begins a step.
func (e *Elastic) Behind() bool { return !e.current || e.states != nil }

// Applied returns how many commits the caller's state is to include.
func (e *Elastic) Applied() uint64 { return e.applied }

// Members returns the sites that the next step would run among.
func (e *Elastic) Members() mesh.SiteSet {
	var set mesh.SiteSet
	for _, seat := range e.ledger.Seats() {
		set = set.With(seat.Site())
	}
	return set
}

func (e *Elastic) membership() membership {
	view, member := e.ledger.View()
	return membership{view, e.ledger.Next(), member, e.ledger.Knows(), e.ledger.Exclusions(), e.ledger.Lapse()}
}

// follow acts on whatever the ledger has decided. That may lead it to decide more.
func (e *Elastic) follow(now time.Time) {
	e.noteGroups(e.job.groups)
	if e.catchUp != nil {
		e.noteGroups(e.catchUp.groups)
	}
	for again := true; again; again = e.seen != e.membership() {
		if e.catchUp != nil {
			e.catchUp.conclude() // first: the team may have ended just after all its hosts held a step
		}
		if was := e.seen; was != e.membership() {
			e.seen = e.membership()
			e.followMembership(now, was)
		}
		if e.catchUp != nil {
			e.catchUp.advance(now)
		}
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
		e.beginReserve(was)
		e.fallBehind(now)
	} else if is.lapse != was.lapse {
		e.lapse(now)
	}
	if is.known && !was.known {
		j.joined, e.current = true, is.member // a founder
	}
	if is.member && (!was.member || is.exclusions != was.exclusions) {
		e.late.aborted, e.overruns = e.ledger.FirstStep(), 0
		if !e.late.behind {
			j.next = e.ledger.FirstStep()
		}
		e.stopCatchingUp()
		if !e.current || e.applied != e.ledger.Commits() { // it gave up just as it was seated
			e.fallBehind(now)
		}
	}
	if is.view != was.view || is.member != was.member {
		e.reseat(now)
	}
	e.followKept()
	e.followOwed()
	e.followReserve()
}

func (e *Elastic) stopCatchingUp() {
	if e.catchUp != nil {
		e.catchUp.cancel()
		e.catchUp = nil
	}
}

// Withdraw gives up the site's seat, because the caller has lost its state. A vote that it has cast stands, and the step gets its true outcome.
func (e *Elastic) Withdraw(now time.Time) {
	e.job.now, e.states = now, nil
	e.dropReserve()
	if e.current { // an older state could lead it the same way again
		e.leastState = max(e.leastState, e.applied)
	}
	if c := e.catchUp; c != nil && c.loaded && e.applied == c.commits { // the caller has no use for this one
		e.leastState = max(e.leastState, e.ledger.Commits())
	}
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
	s, c := e.job.step, e.catchUp
	if (s != nil && s.voted) || (c != nil && c.offered && !c.loaded) || e.states != nil {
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
	e.founders.others = 0
	e.current, e.archive, e.late, e.arrears = false, nil, lateness{}, arrears{}
	e.stopCatchingUp()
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
		return // the job has failed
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
	if e.catchUp == nil || e.Behind() {
		return nil
	}
	e.ledger.Ready(now)
	e.job.settle(now)
	if e.catchUp == nil {
		return nil
	}
	return e.catchUp.nextStep(now)
}

// committed counts a step, whose results the caller is about to apply.
func (e *Elastic) committed(s *Step) {
	e.applied, e.owing = e.applied+1, e.owes()
	if s.replay != nil {
		e.keepReplayed(s)
	}
	e.keepResults(s)
}

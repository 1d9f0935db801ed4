package elastic

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// DefaultPatience stands in for an elastic job's Patience of zero. It is
// about twice the time that traffic takes to get round a relay that has vanished.
const DefaultPatience = 1500 * time.Millisecond

// Config describes one host's part in an elastic job. Hosts lists the sites
// that found the job, or that a later one asks for it; this site's are by place.
type Config struct {
	commit.Config
	MinSites int
	Weight   int // this site's
	Groups   int // how many the job has, or zero
	// ExcludeLate has the members leave out a site whose caller has made them miss a deadline: see assembly.overdue.
	ExcludeLate bool
	// Grace, if not zero, is how long a step waits for a site once MinSites are in it: see grace.go.
	Grace time.Duration
	// KeepPlace has the members owe this site their results if they leave it out for silence, though there is no grace.
	KeepPlace bool
	// Replaces lists the hosts, of any site, that are believed dead, and that spares stand in for.
	Replaces []mesh.Host
	// Firsts has the first host of each site in Hosts as it was listed, before any spare stood in. Nil means that none has.
	Firsts []mesh.Host
	// Previous is the last job of this name that the endpoint has closed, if any, and its first undecided step then.
	Previous struct{ Founding, Next uint64 }
	// Founding, if not zero, is the job that this host has come back for. It believes in that even if it is ending, and in no other.
	Founding uint64
	// Knock, if set, is Send for a question to a host that may well be idle.
	Knock func(to mesh.Host, msg []byte)
}

// Member is one host's state in a job whose members can change. It is used as a
// fixed.Member is, and the methods that the two share mean the same.
type Member struct {
	commit.Calls
	cfg      Config
	record   record
	views    commit.Views
	failure  commit.Failure
	standing standing
	own      commit.StepState // in this round
	roots    mesh.SiteSet     // likewise: see Insist
	history  commit.Chronicle
	// decided is the first step whose outcome this host does not know. A member
	// knows all; one that has lost its seat knows none from then on.
	decided    uint64
	exclusions int
	lapsed     Lapse
	trial      trial
	site       siteNews
	held       uint64    // see Held
	reserve    uint64    // one more than the commits in the state that it kept when it was left out
	fetchedAt  time.Time // see Fetched
	learnt     time.Time // when it first knew of the job
	fate       fate      // of its seat, if a will has said more than its record does
	met        uint64    // the last other founding that it has heard,
	metAt      time.Time // and since when
	orphaned   bool      // see revival.go
	strayedAt  time.Time // when another site last said so, unless this host's delegate has spoken since
	groups     uint64    // one more than the highest that any host is known to have
	clash      commit.Clash
	outlived   mesh.SiteSet // see wounds
	sources    []hostList   // see Sources

	missed commit.Chronicle // the steps that were decided while it was late

	post     *post
	delegate *delegate // nil at a plain host
	deadline time.Time
}

// standing is what a host, or a whole site, says of its place in the job.
type standing struct {
	seat   uint64 // the one it holds, or zero
	health health

	// Of one that holds no seat.
	wants uint64 // the least record.kept that is of use to it; zero unless it is catching up
	progress
	ready bool // its caller has loaded the state, and asks for a seat
	late  bool // the state is the one that it had as a member
}

// wouldKeep reports whether the caller is sure to have the state, and so may be asked for it if the team ends.
func (s standing) wouldKeep() bool { return s.ready || s.late }

// progress says how far a host, or all the hosts of a site, have caught up.
//
// They do so as a team, which has the id of the seat that it would get. A host that restarts or
// gives up ends the team, and the others give up too. A fetched state or a replayed step counts
// only once the delegate says that all hold it, so that a site's ranks never disagree on one.
type progress struct {
	team  uint64
	holds uint64 // one more than the commits in its state; zero while it has none
}

// siteNews is what a host has last been told of its own site.
type siteNews struct {
	team     uint64
	replayed progress // of the last team whose hosts all held something
	watched  bool     // in this round
	spoilt   bool     // some host lacks the state that it had as a member
}

// health says whether a member can take part in a step. A site's is the worst of its hosts'.
type health uint8

const (
	fit         health = iota
	missingHost        // which may yet come back
	resigned           // for good: it is leaving, or has lost a host's state
)

// New returns a host that knows nothing, as fixed.New does.
func New(cfg Config, now time.Time) *Member {
	if cfg.Patience <= 0 {
		cfg.Patience = DefaultPatience
	}
	cfg.Reading = cmp.Or(cfg.Reading, new(commit.Reading))
	if cfg.Firsts == nil {
		for _, hosts := range cfg.Hosts {
			cfg.Firsts = append(cfg.Firsts, hosts[0])
		}
	}
	cfg.Elastic = true
	e := &Member{cfg: cfg, deadline: now, missed: commit.Chronicle{Patience: missedPatience}}
	e.Calls, e.post = commit.Calls{Act: e.act}, newPost(cfg, &e.record, now)
	if e.post.place == 0 {
		e.delegate = &delegate{host: e, roll: rollCall{host: e}, strays: map[mesh.Host]hostReport{}, awayAt: map[mesh.Host]time.Time{},
			watch: naming.NewWatch(cfg.Naming(commit.AsWatcher))}
		e.delegate.founding = naming.NewFounding(cfg.Naming(commit.AsFounder), cfg.Firsts, e.delegate.roll.vacant)
		e.delegate.muster()
	}
	return e
}

// Tick does whatever is due.
func (e *Member) Tick(now time.Time) {
	e.post.setTime(now)
	if e.failure == commit.Healthy && !e.Knows() && e.clash.Certain(now) {
		e.failure = commit.Mixed
	}
	for e.delegate != nil && e.failure == commit.Healthy && e.delegate.work() {
	}
	e.heedFence()
	e.callRivals()
	e.history.Ask(now, &e.cfg.Config, e.record.job, e.record.informants)
	e.missed.Ask(now, &e.cfg.Config, e.record.job, e.record.informants)
	busy := e.own.Opened
	if e.delegate == nil {
		e.tellDelegate()
	} else {
		busy = e.delegate.gossip()
	}
	e.deadline = e.views.Deadline(now, now.Add(e.post.interval(busy)))
	if f := e.founding(); f != nil && f.Deadline().After(now) && f.Deadline().Before(e.deadline) {
		e.deadline = f.Deadline()
	}
}

// founding returns the one that this host is working on, or nil.
func (e *Member) founding() *naming.Founding {
	switch {
	case e.delegate == nil:
		return nil
	case e.Knows():
		return e.delegate.revival.founding
	}
	return e.delegate.founding
}

// Answered takes in a relay's answer.
func (e *Member) Answered(now time.Time, a panel.Answer) {
	if e.delegate != nil {
		e.delegate.answered.note(now)
		e.delegate.watch.Answered(&a)
	}
	founding := e.founding() != nil && e.founding().Answered(&a)
	sought := e.delegate != nil && e.delegate.revival.search != nil && e.delegate.revival.search.Answered(&a)
	if e.views.Answered(now, &a) || founding || sought {
		e.Tick(now)
	}
}

// Deadline returns when Tick is next due.
func (e *Member) Deadline() time.Time { return e.deadline }

// Knows reports whether this host has helped to found the job, or has heard of it.
func (e *Member) Knows() bool { return e.record.exists() }

// Founding tells this job from an earlier one of the same name.
func (e *Member) Founding() uint64 { return e.record.job }

// View identifies the present members. ok is true if this host is among them.
func (e *Member) View() (id uint64, ok bool) {
	return e.trial.runID(&e.record), e.standing.seat != 0 && e.failure == commit.Healthy
}

// Seats returns the members, by ascending site. The caller must not modify them.
func (e *Member) Seats() []Seat { return e.record.seats }

// Outsiders returns the sites that have lost their seats, and those that are catching up. Only a delegate knows of these.
func (e *Member) Outsiders(now time.Time) (left, returning mesh.SiteSet) {
	e.post.now = now
	for _, x := range e.record.exits {
		left = left.With(x.site())
	}
	for _, c := range e.post.remotes {
		if e.post.hears(c) && c.latest.standing.wants != 0 {
			returning = returning.With(c.host.Site)
		}
	}
	return left &^ e.record.sites(), returning &^ e.record.sites()
}

// Changes counts the changes of members.
func (e *Member) Changes() uint64 { return e.record.view }

// FirstStep returns the step with which this site, a member, was admitted.
func (e *Member) FirstStep() uint64 {
	seat, _ := e.record.seatOf(e.cfg.Self.Site)
	return seat.step
}

// Exclusions counts the times that this host has lost its seat, but for a Lapse, or the team that was catching up.
func (e *Member) Exclusions() int { return e.exclusions }

// Kept returns the number of commits after which members are to keep the state, if they are.
func (e *Member) Kept() (commits uint64, ok bool) {
	if e.orphaned {
		return e.Commits(), true
	}
	return e.record.kept - 1, e.record.kept != 0
}

// Next returns the first undecided step.
func (e *Member) Next() uint64 { return e.record.steps.Next }

// Skip returns step, or the first after it if a settlement has passed over its number.
func (e *Member) Skip(step uint64) uint64 {
	for e.record.steps.PastSkip(step) != step {
		step = e.record.steps.PastSkip(step)
	}
	return step
}

// Commits returns how many steps have committed, with this site or without.
func (e *Member) Commits() uint64 { return e.record.steps.Commits }

// LastCommit returns the last step that committed, if any has.
func (e *Member) LastCommit() (step uint64, ok bool) { return e.record.steps.LastCommit() }

// Outcome returns how a step ended that this host took part in.
func (e *Member) Outcome(step uint64) (o commit.Outcome, decided bool) {
	return e.history.Outcome(step, e.decided, e.cfg.Self.Site)
}

// Dismiss stops this host, because another process has taken its place.
func (e *Member) Dismiss() { e.failure = cmp.Or(e.failure, commit.Replaced) }

// Err returns one of this package's errors once the host has stopped for good.
func (e *Member) Err() error {
	if e.fate == jobFinished || (e.failure == commit.Lost && e.record.steps.Finished()) {
		return commit.ErrEnded
	}
	if e.fate == jobLost {
		return commit.ErrLost
	}
	return e.failure.Err()
}

// Watch says that this host's caller waits for a result before the commit.
func (e *Member) Watch(now time.Time, step uint64) {
	e.act(now, step, func(s *commit.StepState) { s.Watched = true })
}

// Await says that this host's caller has come to wait for the step, so that a deadline is put down to one that has not.
func (e *Member) Await(now time.Time, step uint64) {
	e.act(now, step, func(s *commit.StepState) { s.Waiting = true })
}

// Watched reports whether any host of this site has said so of the open step.
func (e *Member) Watched() bool { return e.site.watched }

func (e *Member) act(now time.Time, step uint64, change func(*commit.StepState)) {
	// One that is leaving has given its buffers back, and must not ask for an abort because it cannot run the step again.
	if _, ok := e.View(); !ok || step != e.Next() || e.post.leaving {
		return
	}
	before := e.own
	e.own.Opened = true
	change(&e.own)
	if e.own != before {
		e.Tick(now)
	}
}

// Learn says that this host, which holds no seat, needs a state from after at least so many commits.
func (e *Member) Learn(now time.Time, commits uint64) {
	if e.standing.wants != commits+1 {
		e.standing.wants = commits + 1
		e.Tick(now)
	}
}

// Hold says that this host has all that it needs for the state after so many commits. Either
// Held comes to say the same of the site, or Exclusions grows, and at every host alike.
func (e *Member) Hold(now time.Time, commits uint64) {
	if held := (progress{e.site.team, commits + 1}); e.standing.seat == 0 && e.standing.health != resigned {
		e.standing.progress = held
		e.Tick(now)
	}
}

// Held returns the commits that all the site's hosts were last found to Hold together with this one.
func (e *Member) Held() (commits uint64, ok bool) { return e.held - 1, e.held != 0 }

// Team identifies the processes with which this host holds a state, while it is catching up.
func (e *Member) Team() uint64 { return e.standing.team }

// Ready asks for a seat, which the site gets once it holds the state after every commit.
func (e *Member) Ready(now time.Time) {
	if !e.standing.ready {
		e.standing.ready = true
		e.Tick(now)
	}
}

// Resign gives up the site's seat, or all that it has done towards one. The others go on without it.
func (e *Member) Resign(now time.Time) {
	s := &e.standing
	s.wants, s.ready, s.late, e.held = 0, false, false, 0
	if s.health != resigned && (s.seat != 0 || s.holds != 0) {
		s.health = resigned
		e.Tick(now)
	}
}

// Leave resigns, and asks for no seat again.
func (e *Member) Leave(now time.Time) {
	e.post.leaving = true
	e.standing = standing{seat: e.standing.seat, health: resigned}
	e.Tick(now)
}

// Settled reports whether this host can be discarded at no cost to the others:
// it holds no seat, and all who count on it know so.
func (e *Member) Settled() bool {
	if k := e.views.Keeper; k != nil && e.failure == commit.Healthy && k.Ending() && e.cfg.Cluster.Attached() {
		return false // a later founder would wait for this host
	}
	if e.failure != commit.Healthy {
		untold := func(c *contact) bool {
			if !e.post.hears(c) || c.latest.failure != commit.Healthy || c.latest.record.job != e.record.job {
				return false
			}
			seat, _ := c.latest.record.seatOf(e.cfg.Self.Site)
			return e.failure != commit.Replaced || (e.standing.seat != 0 && seat.id == e.standing.seat)
		}
		return !slices.ContainsFunc(e.post.contacts(), untold)
	}
	behind := func(c *contact) bool {
		// One that cannot hear this host's new incarnation still needs telling, so any notice shows that it is there.
		n, there := c.last, e.post.now.Sub(c.lastAt) < e.cfg.Patience
		return n != nil && there && n.standing.seat != 0 && n.record.job == e.record.job && (n.record.view < e.record.view || (n.place != 0 && e.delegate != nil && e.delegate.revival.abdicated))
	}
	// A member may be about to seat this site, until it has heard that the site is leaving.
	seating := func(c *contact) bool {
		return e.delegate != nil && e.delegate.offered && e.post.leaving && e.post.hears(c) && c.latest.standing.seat != 0 &&
			c.latest.record.job == e.record.job && (c.latest.read != e.post.token() || c.latest.Sealed)
	}
	return e.standing.seat == 0 && !slices.ContainsFunc(e.post.contacts(), behind) && !slices.ContainsFunc(e.post.remotes, seating)
}

// Suspect returns whom the job is waiting for.
func (e *Member) Suspect(now time.Time) commit.Fault {
	e.post.now = now
	if f, ok := e.clash.Suspect(now); ok && !e.Knows() {
		return f
	}
	if e.delegate != nil {
		e.delegate.muster()
		return e.delegate.suspect()
	}
	head := e.post.locals[0]
	if !e.post.hears(head) || !head.latest.suspect.Exists() {
		return commit.Absent.Fault(head.host)
	}
	return head.latest.suspect
}

// PeerRestarted says that h is now another process.
func (e *Member) PeerRestarted(now time.Time, h mesh.Host) {
	e.post.forget(h)
	if e.delegate != nil {
		delete(e.delegate.strays, h)
	}
	e.Tick(now)
}

// Receive takes a message, which it borrows. An error means that it was malformed.
func (e *Member) Receive(now time.Time, from mesh.Host, b []byte) error {
	if e.takeRecital(now, from, b) {
		e.Tick(now)
		return nil
	}
	b, ok := e.post.restore(from, b)
	if !ok {
		return nil
	}
	n, err := decodeNotice(b)
	if err == nil && ((n.offer.id != 0 && n.offer.Hosts[0] != from) || (len(n.report.hosts) > 0 && n.report.hosts[0] != from)) {
		err = commit.ErrMalformed
	}
	if err != nil {
		g, ok := e.cfg.Glimpse(b)
		if !ok {
			return fmt.Errorf("from host %v: %w", from, err)
		}
		if find(e.post.contacts(), from) != nil {
			e.clash.Note(now, from, g.Begun)
		}
		return nil
	}
	e.post.setTime(now)
	p := e.post
	if n.contests && n.place != p.place {
		return nil
	}
	ownSpare := n.contests && slices.Contains(n.replaces, e.cfg.Self.ID)
	if n.record.exists() && n.record.job != e.record.job && !n.answer && !ownSpare && !e.cfg.related(&e.record, from, n) {
		if answer := Disown(b); answer != nil { // it may still call a host that was once its spare
			e.cfg.Send(from, answer)
		}
		if e.cfg.Given(from) {
			e.clash.NoteRunner(now, from, "runs a job of this name that lists other hosts; give the same Hosts, with Spares, or another name")
		}
		return nil
	}
	if !e.Knows() && e.failure == commit.Healthy && n.record.exists() && n.record.job == e.cfg.Founding && (n.leaving || n.failure == commit.Lost) {
		e.follow(n)
	}
	routine := e.delegate != nil && e.delegate.routine(from, n)
	c, current := p.take(from, n)
	if current && n.record.exists() && !e.Knows() && e.cfg.Given(from) && (n.failure == commit.Lost || e.cfg.closing(n)) {
		e.clash.NoteRunner(now, from, "is still in an earlier job of this name, and has yet to close it or to take a step")
	}
	rival := c != nil && c == find(p.rivals, from)
	answered := n.answer && n.read == p.token()
	if answered && n.fenced {
		e.Dismiss()
	}
	if answered && e.delegate != nil {
		e.delegate.roll.noteAnswer(from, n)
		current = current || (!e.Knows() && e.cfg.related(&e.record, from, n) && (n.place == 0 || n.established))
	}
	switch {
	case e.failure != commit.Healthy:
	case e.Knows() && n.record.exists() && n.record.job != e.record.job:
		if (current && !rival) || (answered && e.delegate == nil && from == p.locals[0].host) {
			e.meetFounding(n)
		}
	case n.settings != p.settings:
		// A running job is not brought down by one badly configured newcomer.
		if current && !rival && !e.Knows() && !n.leaving {
			e.failure = commit.Difference(n.settings, p.settings)
		}
	case (current && !rival) || (e.Knows() && n.record.job == e.record.job):
		e.hear(n, current && c != nil && c == p.locals[0])
	}
	if current && rival {
		e.meetContender(from, n)
	}
	p.noteEnded(from, n)
	if e.delegate != nil {
		e.delegate.noteStray(from, n)
	}
	if routine && e.failure == commit.Healthy && !e.delegate.count(n.place) {
		return nil
	}
	e.Tick(now)
	if c == nil && !n.answer && from != e.cfg.Self {
		p.answer(from, n, address{read: n.token, fenced: p.fences(from, n)}, e.ownWord())
	}
	return nil
}

// Recall is Receive for a host that has been discarded. It only passes on its last record, and says that it has gone.
func (e *Member) Recall(now time.Time, from mesh.Host, b []byte) {
	n, err := decodeNotice(b)
	if e.takeRecital(now, from, b) || err != nil || n.answer {
		return
	}
	e.post.now, e.post.leaving = now, true
	if n.minds() || (n.record.job == e.record.job && n.record.round < e.record.round) {
		e.post.answer(from, n, address{read: n.token, vacant: true}, e.news())
	}
}

// Remind is Recall for one whose host has since joined the job anew, and so has not gone. It reports whether it has answered.
func (e *Member) Remind(now time.Time, from mesh.Host, b []byte) bool {
	n, err := decodeNotice(b)
	behind := err == nil && !n.answer && n.failure == commit.Healthy && n.standing.seat != 0 && n.record.job == e.record.job && n.record.round < e.record.round
	if behind {
		e.post.now = now
		e.post.answer(from, n, address{}, e.news())
	}
	return behind
}

// hear takes in a notice that is either current, or about the job that this host knows.
func (e *Member) hear(n *notice, fromDelegate bool) {
	p := e.post
	switch {
	case e.Knows() && n.record.job != e.record.job:
		return
	case e.Knows():
	case n.failure.OfSettings() && !n.vacant:
		e.failure = n.failure
		return
	case fromDelegate && e.cfg.cameForAnother(n) && !n.leaving && (n.record.exists() || n.failure == commit.Lost):
		e.failure = commit.Lost
		return
	case n.leaving || n.failure != commit.Healthy:
		return // a job that is ending must not pass its past to a new one of the same name
	case n.record.exists() && e.delegate != nil && !e.delegate.believes(n):
		return
	}
	if founded := p.now.Add(-time.Duration(n.age) * time.Millisecond); n.record.exists() && (!e.Knows() || founded.Before(p.founded)) {
		p.founded = founded
	}
	e.follow(n)
	e.groups = max(e.groups, n.groups)
	if n.failure == commit.Lost && n.record.round == e.record.round && !e.knowsBetter(fromDelegate) {
		e.failure = cmp.Or(e.failure, commit.Lost)
	}
	// One that has taken a revival's fence for a second founding stops alone.
	if n.failure == commit.Second && (fromDelegate || (n.seated != 0 && n.Run == e.views.Run && !e.orphaned)) {
		e.failure = cmp.Or(e.failure, commit.Second)
	}
	e.hearOfOrphanage(n, fromDelegate)
	if !fromDelegate {
		return
	}
	e.sources = n.sources
	e.hearWounds(n)
	if n.record.round == e.record.round {
		e.try(n.trial)
	}
	e.hearSite(siteNews{n.team, n.replayed, n.stepState.Watched && n.record.round == e.record.round, n.spoilt})
	if seat, ok := e.record.seatOf(e.cfg.Self.Site); ok && n.team == seat.id {
		e.sit(seat)
	}
}

// hearSite takes in the delegate's word. A team's last progress is still told after it has ended.
func (e *Member) hearSite(n siteNews) {
	e.site = n
	s := &e.standing
	if s.holds == 0 {
		return
	}
	// It may have the state before its delegate has heard of its new incarnation; or, if it is late, of the other hosts'.
	if s.team == 0 || (s.late && e.held == 0) {
		s.team = n.team
	}
	if n.replayed.team == s.team && s.health != resigned {
		e.held = n.replayed.holds
	}
	if n.team != s.team || (s.late && n.spoilt) {
		if s.wouldKeep() {
			e.reserve = max(e.reserve, s.holds)
		}
		*s = standing{}
		e.exclusions++
	}
}

// adopt moves on to a later record.
func (e *Member) adopt(next record) {
	was, voted := e.record.steps, e.own.Voted
	if !e.Knows() {
		e.learnt, e.post.founded = e.post.now, cmp.Or(e.post.founded, e.post.now)
	}
	switch id := next.runID(next.view, 0); {
	case next.steps.Next == was.Next && id == e.record.runID(e.record.view, 0): // the same members go on with the same step
	case next.steps.Next == was.Next && id == e.trial.runID(&e.record): // the trial has come true
		e.trial = trial{}
	default:
		e.own, e.roots, e.site.watched, e.trial = commit.StepState{}, 0, false, trial{}
	}
	idle := e.standing.seat == 0 && e.record.idlesTo(&next)
	e.record, e.orphaned = next, e.orphaned && idle
	e.followMend(&next)
	seat, _ := next.seatOf(e.cfg.Self.Site)
	switch {
	case e.standing.seat == 0:
	case e.standing.seat != seat.id && !slices.ContainsFunc(next.exits, func(x exit) bool { return x.seat == e.standing.seat }):
		e.Dismiss() // its site has had a seat without it since, and nobody remembers how its last step ended
	case e.standing.seat != seat.id:
		e.exclude(was, voted)
	case next.steps.Commits > was.Commits && (!voted || next.steps.Since != was.Next+1):
		e.failure = commit.Lost // a commit without this member's vote: stopping beats running on with another past
	default:
		e.history.Extend(was.Next, next.steps)
		e.decided = next.steps.Next
	}
	if e.standing.late {
		e.missed.Extend(was.Next, next.steps)
	}
	if e.delegate != nil {
		e.delegate.beginRound(idle)
		if seat.delegate == e.post.incarnation {
			e.sit(seat)
		}
	}
	succeeded := e.post.claim.seated != 0 && seat.round > e.post.claim.seated && seat.Hosts[0] == e.cfg.Self && seat.process != e.cfg.Process
	if succeeded || next.displaces(e.cfg.Self, e.post.claim.seated) {
		e.Dismiss()
	}
	if !e.post.leaving && len(next.seats) == 0 {
		e.failure = cmp.Or(e.failure, commit.Lost)
	}
}

// sit takes the seat that this host has been given.
func (e *Member) sit(seat Seat) {
	if e.standing.seat == 0 {
		e.standing = standing{seat: seat.id, health: e.standing.health}
		e.history, e.decided, e.post.claim.seated, e.fate = commit.Chronicle{}, e.record.steps.Next, seat.round, stillSeated
		e.history.Extend(seat.step, e.record.steps)
	}
}

// exclude takes in the loss of this host's seat. It goes on under a new
// incarnation, so that nothing it said as a member can count for its next seat.
func (e *Member) exclude(was commit.Ledger, voted bool) {
	committedFirst := func(x exit) bool { return x.seat == e.standing.seat && x.commits == was.Commits+1 }
	if voted && slices.ContainsFunc(e.record.exits, committedFirst) {
		e.history.Extend(was.Next, was.Committed())
		e.decided = was.Next + 1
	}
	seated := e.standing
	e.trial.aside, e.trial.spare = 0, 0
	e.standing, e.site, e.post.claim.established = standing{}, siteNews{}, false
	if !e.lapse(seated) {
		e.exclusions++
		e.KeepReserve()
	}
	e.post.renew()
}

// news returns what this host tells everyone.
func (e *Member) news() news {
	return news{failure: e.failure, record: e.record, groups: e.groups, ViewNews: e.cfg.Told(e.views.ViewNews), whole: &e.views.Present, serves: e.serves(), keepsPlace: e.cfg.KeepPlace}
}

// ownWord is news for a host that is no contact. Since a plain host's delegate may be away, it adds whether it has a seat and
// has voted, and a delegate adds whether the job is orphaned.
func (e *Member) ownWord() news {
	n := e.news()
	if d := e.delegate; d != nil {
		n.orphaned, n.abdicated = e.orphaned && d.site.orphaned, d.revival.abdicated
	} else {
		n.standing, n.hasVoted = standing{seat: e.standing.seat, health: e.standing.health}, e.own.Voted
	}
	return n
}

// tellDelegate sends a plain host's state to its delegate.
func (e *Member) tellDelegate() {
	n, head := e.news(), e.post.locals[0]
	n.standing, n.stepState, n.wounds.outlived, n.spare, n.roots = e.standing, e.own, e.outlived, e.trial.spare, e.roots
	n.outrun = e.standing.seat == 0 && e.post.now.Sub(e.fetchedAt) < chaseTime
	e.post.claim.established = e.standing.seat != 0 && e.post.hears(head) && head.latest.established
	e.post.tell(&e.post.local, e.post.locals[:1], &n, e.own.Pending(), address{})
	if e.Knows() && !e.post.hears(head) {
		e.orphaned = e.orphaned && (e.strayedAt.IsZero() || e.post.now.Sub(e.strayedAt) < keepTime)
		e.post.askAround(e.ownWord(), e.own.Opened) // without its delegate, a host can still learn its fate
	}
}

// LastAborts returns the reasons for the aborts since the job's last commit, whether or not this host took part in them.
func (e *Member) LastAborts() (faults []commit.Fault) {
	for _, r := range e.record.steps.Runs {
		faults = append(faults, r.Fault)
	}
	return faults
}

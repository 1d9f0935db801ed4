package elastic

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// delegate is the part of an elastic host that speaks for its site.
type delegate struct {
	host        *Member
	site        news      // what it tells the other sites
	openedAt    time.Time // when any member was first known to have opened this round's step
	tally       commit.Tally
	musteredAt  time.Time
	acceptor    commit.Acceptor[ruling]
	voted       bool         // the site has, whatever it says now
	begun       mesh.SiteSet // the members at which every host is known to have begun the step
	checking    bool         // it has asked its relays whether the run still has its name
	sealedAt    time.Time
	reseatingAt time.Time // since when it has wanted to change the seats
	proposer    commit.Proposer
	grace       graceClock
	hopelessAt  time.Time // since when the round has seemed so
	endingAt    time.Time // since when it has wanted a view with no seats, in any round

	outnumberedAt time.Time // see giveUp

	// A delegate that was paused or cut off has heard nobody, through no fault of theirs.
	// So others' silence, or lateness, counts only since it has been in touch with a quorum without a break.
	inTouchSince, inTouchAt time.Time
	longSilent              mesh.SiteSet // the members that have been so for keepTime

	roll                      rollCall
	sightedFirst, sightedLast time.Time // see believes
	founding                  *naming.Founding
	awaited                   commit.Fault // why a founder waits, if it does
	lastAwaited               commit.Fault // or last did, before another gave up

	wounds   wounds                   // what it tells its hosts
	strays   map[mesh.Host]hostReport // see noteStray
	awayAt   map[mesh.Host]time.Time  // see outlasted
	answered presence                 // by relays
	revival  revival

	// See absentees.go.
	watch    *naming.Watch
	absentee commit.Fault

	// While the site is catching up.
	offered   bool   // it has asked for a seat
	teams     uint64 // that have ended because a host gave up
	replayed  progress
	chase     chase
	summingAt time.Time // since when the members have all been in this round's step
}

// beginRound is told whether the new one differs from the last only by steps that did not commit.
func (d *delegate) beginRound(idle bool) {
	d.openedAt, d.hopelessAt, d.reseatingAt, d.sealedAt = time.Time{}, time.Time{}, time.Time{}, time.Time{}
	d.acceptor, d.proposer, d.voted, d.summingAt = commit.Acceptor[ruling]{}, commit.Proposer{}, false, time.Time{}
	d.begun, d.checking, d.revival = 0, false, d.revival.afterRound(idle)
	d.grace.beginRound(d.host.post.now, &d.host.record)
	for _, s := range d.host.record.seats {
		d.host.post.meet(s.Hosts[0])
	}
	for _, h := range d.host.record.delegates { // they may found the job again
		d.host.post.meet(h)
	}
}

// work does what is due, and reports whether the record has changed, so that there may be more.
func (d *delegate) work() bool {
	e, v := d.host, &d.host.views
	if !e.Knows() {
		d.sumUpSite()
		return d.found()
	}
	if later, ok := v.Keep(e.post.now); ok && e.learn(v.Run, v.Secret, later) {
		return true
	}
	d.absentee = commit.Fault{}
	if f := d.revival.founding; f != nil && (d.revival.failed || (f.LastViews() == nil && v.Keeper.Ended())) {
		reviver{d}.withdraw()
	}
	if d.followHeir() {
		return true
	}
	if (v.Fenced && !(reviver{d}).outlastsFence()) || e.failure != commit.Healthy {
		e.orphaned, d.site.orphaned, d.revival.possible = false, false, false
		return false
	}
	v.Required = v.Stamp.Newest
	d.sumUpSite()
	a, seated := d.assembly(), e.standing.seat != 0
	e.post.claim.established = seated && a.enough(a.Audible)
	if seated {
		if d.openedAt.IsZero() && a.opened() {
			d.openedAt = a.now
		}
		d.noteSilence(a)
		d.considerTrial(a)
	}
	d.sumUpWounds(a)
	hopeful, revived := false, false
	if !seated {
		d.watchMembers(a)
		hopeful, revived = reviver{d}.tendOrphan(a)
	}
	if revived {
		return true
	}
	d.seekState(a)
	if !seated && (hopeful || v.Fenced) {
		d.hopelessAt = time.Time{}
		return false
	}
	if seated && ((reviver{d}).abdicates(a) || d.stepsAside() || d.decide(a) || v.Stamp != d.site.Stamp || v.Sealed != d.site.Sealed) {
		return true
	}
	d.judgeLoss(a)
	return false
}

// decide does a member's work on the step and on the view, and reports whether either has ended.
func (d *delegate) decide(a *assembly) bool {
	e, g := d.host, d.agenda(a)
	if !e.views.Sealed {
		if ruling, chosen := d.agree(a, &g); chosen && (!ruling.commits() || e.views.NoteCommit(a.now, e.Commits()+1, a.where(attendee.hasAccepted))) {
			e.adopt(e.record.ruled(ruling))
			return true
		}
	}
	next, chosen := d.regroup(a, &g)
	return chosen && e.learn(e.views.Run, e.views.Secret, next)
}

// judgeLoss gives the job up once it has been hopeless for long enough.
func (d *delegate) judgeLoss(a *assembly) {
	switch e := d.host; {
	case !d.hopeless(a):
		d.hopelessAt = time.Time{}
		if e.standing.seat != 0 {
			e.cfg.Reading.Reset()
		}
	case d.hopelessAt.IsZero() || !e.cfg.Reading.Finish(a.now):
		d.hopelessAt = a.now
	case a.now.Sub(d.hopelessAt) >= e.cfg.Patience: // news of a later round may have been on its way
		e.failure = commit.Lost
	}
}

func (d *delegate) hosts() []*contact { return d.host.post.locals[1:] }

// presentSeat returns the seat that the site's present processes would have.
func (d *delegate) presentSeat() Seat {
	e := d.host
	s := Seat{Hosts: []mesh.Host{e.cfg.Self}, Weight: e.cfg.Weight, listed: e.cfg.ownFirst().ID, process: e.cfg.Process, delegate: e.post.incarnation, id: d.presentSeatID()}
	for _, c := range d.hosts() {
		s.Hosts = append(s.Hosts, c.host)
	}
	return s
}

func (d *delegate) presentSeatID() uint64 {
	id := commit.Mix(d.teams, d.host.post.incarnation)
	for _, c := range d.hosts() {
		id = commit.Mix(id, c.Incarnation)
	}
	return max(id, 1)
}

// sumUpSite makes the site's news from its hosts'.
func (d *delegate) sumUpSite() {
	e := d.host
	d.site = e.news()
	d.muster()
	if e.standing.seat == 0 {
		d.sumUpOutsider()
	} else {
		d.site.standing = e.standing
		d.sumUpMending()
		d.sumUpMember()
	}
	spoilt := e.standing.seat == 0 && d.spoilt()
	if spoilt && e.standing.late { // what the team has held must not count for the states that its hosts now fetch
		d.teams++
	}
	e.hearSite(siteNews{d.presentSeatID(), d.replayed, d.site.stepState.Watched, spoilt})
	d.site.report = d.sumUpReports()
}

// sumUpOutsider finds how far the site has caught up. It makes an
// offer if every host is there, and is as new to the job as this one.
func (d *delegate) sumUpOutsider() {
	if d.hesitates() {
		d.site.stage = commit.Absent
	}
	if !d.mendsItsSite() && d.sumUpTeam([]standing{d.host.standing}, d.hosts()) {
		d.site.offer = d.presentSeat()
	}
	d.site.standing.late = d.host.standing.late
	if d.yields() {
		d.site.standing.ready = false
	}
}

// sumUpTeam does so for some hosts, and for this one if all has its standing.
func (d *delegate) sumUpTeam(all []standing, hosts []*contact) (present bool) {
	e, sum := d.host, &d.site.standing
	team, present := d.presentSeatID(), !e.post.leaving
	for _, c := range hosts {
		n := c.latest
		if n == nil && e.post.now.Sub(c.heard) < keepTime {
			d.site.stage = commit.Absent // it may know of a round that this delegate has forgotten: see hopeless
		}
		if n == nil || n.leaving || n.failure != commit.Healthy || n.standing.seat != 0 || n.record.job != e.record.job ||
			e.post.now.Sub(c.heard) >= keepTime {
			all, present = append(all, standing{}), false
		} else {
			all, present = append(all, n.standing), present && e.post.hears(c)
		}
	}
	holding := !slices.ContainsFunc(all, func(s standing) bool { return s.team != team || s.holds == 0 })
	alike := !slices.ContainsFunc(all, func(s standing) bool { return s.holds != all[0].holds })
	switch {
	case slices.ContainsFunc(all, func(s standing) bool { return s.team == team && s.health == resigned }),
		holding && !alike && d.replayed.team != team: // the members kept a newer state between two hosts' fetches
		d.teams++
		team = d.presentSeatID()
	case holding && alike:
		d.replayed = progress{team, all[0].holds}
	}
	// No state is kept for a site until all its hosts can take it.
	if !slices.ContainsFunc(all, func(s standing) bool { return s.wants == 0 }) {
		sum.wants = slices.MaxFunc(all, func(a, b standing) int { return cmp.Compare(a.wants, b.wants) }).wants
	}
	sum.ready = d.replayed.team == team && !slices.ContainsFunc(all, func(s standing) bool { return !s.ready })
	if sum.ready {
		sum.progress, d.offered = d.replayed, true
	}
	d.followChase(team, hosts)
	return present
}

func (d *delegate) sumUpMember() {
	sum, state := d.tally.Sum(d.host.cfg.Self.Site), &d.site.standing
	if d.presentSeatID() != state.seat { // a host has restarted, or gave up just as the site was seated
		state.health, sum.Voted = resigned, false
	}
	d.site.roots = d.host.roots
	for _, c := range d.hosts() {
		if d.stateOf(c).Opened {
			d.site.roots |= c.latest.roots
		}
		if c.latest != nil {
			state.health = max(state.health, c.latest.standing.health)
		}
	}
	v := &d.host.views
	if sum.Voted && !d.checking && d.othersHaveBegun() {
		d.checking = true
		v.Keeper.Open(d.host.post.now)
	}
	d.voted = d.voted || (sum.Voted && !v.Sealed && d.checking && v.Keeper.Passed() && !d.assembly().mostHaveGone())
	d.site.hasVoted, sum.Voted, sum.Waiting = d.voted, sum.Voted && d.voted, false // the stage tells of that
	if !sum.Voted {
		sum.Digest, sum.Labels = commit.Digest{}, commit.Labels{} // or each host's vote would be news for every site
	}
	d.site.stepState, d.site.acceptor = sum, d.acceptor
	d.site.stage, _ = d.straggler()
}

// othersHaveBegun reports whether every host of the other members is known to be in this round's step.
func (d *delegate) othersHaveBegun() bool {
	a := d.assembly()
	d.begun |= a.where(func(m attendee) bool { return m.hasVoted || m.stage.Begun() })
	return d.begun.With(a.Self) == a.All
}

// noteSilence finds the hosts and members that have used up this delegate's patience.
func (d *delegate) noteSilence(a *assembly) {
	p := d.host.post
	if a.now.Sub(d.inTouchAt) >= p.cfg.QuietTime() {
		d.inTouchSince, d.grace.enoughAt = a.now, time.Time{}
	}
	if a.enough(a.Audible) || d.hearsMostSites(a) {
		d.inTouchAt = a.now
	}
	if !d.openedAt.IsZero() {
		d.site.quiet = a.All &^ a.Audible
	}
	since := d.inTouchSince
	if slices.ContainsFunc(d.hosts(), func(c *contact) bool { return p.outwaited(c, since) }) {
		d.site.standing.health = max(d.site.standing.health, missingHost)
	}
	d.longSilent = a.where(func(m attendee) bool {
		c := p.remote(m.seat.Hosts[0])
		return c != nil && a.now.Sub(commit.Later(c.heard, since)) >= keepTime
	})
	for _, m := range a.members {
		c := p.remote(m.seat.Hosts[0])
		if c != nil && p.outwaited(c, since) {
			d.site.unheard = d.site.unheard.With(c.host.Site)
		}
	}
}

// stateOf returns what a host of this site has done in this round.
func (d *delegate) stateOf(c *contact) commit.StepState {
	e, n := d.host, c.latest
	if n == nil || n.standing.seat != e.standing.seat || n.record.round != e.record.round {
		return commit.StepState{}
	}
	return n.stepState
}

// straggler returns this site's slowest host, and how far it has come.
func (d *delegate) straggler() (commit.Stage, mesh.Host) {
	worst, place := d.tally.Slowest()
	if place == 0 {
		return worst, d.host.cfg.Self
	}
	return worst, d.host.post.locals[place].host
}

func (d *delegate) localSuspect() commit.Fault {
	if d.awaited.Exists() && d.host.founding() != nil {
		return d.awaited
	}
	s, h := d.straggler()
	if s == commit.Finished {
		return d.host.views.CheckWait(&d.host.cfg.Config).Or(s.Fault(h))
	}
	return s.Fault(h)
}

func (d *delegate) suspect() commit.Fault {
	e := d.host
	if d.absentee.Exists() {
		return d.absentee
	}
	if d.awaited.Exists() && e.founding() != nil {
		return d.awaited
	}
	if f := e.views.ChangeWait(&e.cfg.Config); f.Exists() {
		return f
	}
	if e.standing.seat != 0 {
		a := d.assembly()
		if awaited := d.applicants().awaited; awaited != 0 && a.allVoted() {
			return commit.Fault{Site: awaited.Sites()[0], Cause: commit.Late, Detail: "the members have paused while it catches up"}
		}
		return a.suspect()
	}
	for _, c := range e.post.contacts() {
		if !e.post.hears(c) {
			return commit.Absent.Fault(c.host)
		}
	}
	for _, c := range e.post.remotes {
		if (!e.Knows() || e.orphaned) && c.latest.suspect.Cause == commit.Silent { // another founder waits for relays
			return c.latest.suspect
		}
	}
	if !e.Knows() && d.lastAwaited.Exists() {
		return d.lastAwaited
	}
	return commit.Fault{Site: e.cfg.Self.Site, Cause: commit.Late, Detail: "the site is not a member yet"}
}

// hopeless reports whether so many members have restarted that the rest, who have all voted, cannot settle the step even by the relays' notes, and no site knows of a later round.
// A site with no seat that has been silent for keepTime is not waited for: it may have left for good.
func (d *delegate) hopeless(a *assembly) bool {
	p := d.host.post
	if d.stuck(a) {
		return true
	}
	if !a.mostHaveGone() || a.Audible&a.where(func(m attendee) bool { return !m.hasVoted }) != 0 {
		return false
	}
	if a.Audible != 0 && (!a.Audible.Has(a.Self) || d.readNotes(a) != commit.Unreadable) { // a member that is left will say
		return false
	}
	unasked := func(n *news) bool { return n.standing.seat == 0 && n.stage == commit.Absent }
	return !unasked(&d.site) && !slices.ContainsFunc(p.remotes, func(c *contact) bool {
		if speaker := p.speaker(c.host.Site); speaker != nil {
			return unasked(&speaker.latest.news)
		}
		return p.presence.lasted(c.heard) < keepTime && (c.last == nil || !c.last.leaving)
	}) && !d.awaitsMember(a)
}

// gossip tells the other delegates and the site's hosts, and reports whether a round is under way.
func (d *delegate) gossip() (busy bool) {
	e := d.host
	if d.site.record.round != e.record.round { // it has stopped on hearing of this record, and the last was not what failed
		d.site = e.news()
	}
	d.site.failure, d.site.ViewNews = e.failure, e.cfg.Told(e.views.ViewNews)
	pending := (!e.Knows() && d.site.offer.id != 0) || d.site.Sealing || d.site.stepState.Pending() || d.site.acceptor.Promised != 0
	e.post.tell(&e.post.wide, e.post.remotes, &d.site, pending, address{suspect: d.localSuspect()})
	if e.standing.seat == 0 && !e.post.leaving {
		e.post.seek(e.cfg.Cluster.Hosts(), e.ownWord())
	} else if e.own.Opened && !e.post.claim.established {
		e.post.askAround(e.news(), true)
	}
	d.roll.askOn()
	if len(d.hosts()) > 0 {
		n := e.news()
		n.team, n.replayed, n.stepState.Watched = e.site.team, e.site.replayed, e.site.watched
		n.wounds, n.spoilt, n.trial = d.wounds, e.site.spoilt, e.trial.called
		n.orphaned, n.abdicated, n.sources = e.orphaned, d.revival.abdicated, e.sources
		e.post.tell(&e.post.local, d.hosts(), &n, false, address{suspect: d.suspect()})
	}
	return pending || !d.openedAt.IsZero()
}

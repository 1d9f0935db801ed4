package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A job is orphaned if every member's delegate has gone, though hosts without seats still have its state (reserve.go).
// Nobody is left who may propose a view. So the members' other hosts put their parts in reserve too, every site catches up from the
// reserves, and the first that is level founds a new run, whose record follows the old one's. As any founder does, it
// fences the old run first. That shows it the old run's last views, and it goes on only if none can have committed any more.
// A host that has voted can be excluded only then. If its part is needed, its site fences the old run at once, and leaves the rest to the heir.
// While a host's own delegate is away, the other sites' do all that for it.

// revival is a delegate's part in that, in one round.
type revival struct {
	readyAt   time.Time // since when its site has been level
	founding  *naming.Founding
	fencing   bool   // that founding only fences
	attempt   uint64 // the first that its next founding may use
	failed    bool
	possible  bool // the state survives, and no relay has ruled a revival out
	lent      bool // see lendState
	leaps     bool // an idle view has used the next era's numbers
	proposed  bool // the panel may have accepted a next view of its making
	abdicated bool // the open step cannot commit: it gave up its seat without voting, or the run has been fenced
	urgent    bool // some part is only at hosts in doubt, which are of its site or are strays

	strays hostList // other sites' hosts in doubt, which have turned to it since their own delegates are away
}

// afterRound returns what is left of that in the next round. A delegate that was replaced may wake, and abort steps
// by itself. A founding outlives that, since it may have ended the old run, and nobody else could then follow that.
func (r *revival) afterRound(idle bool) revival {
	switch {
	case !idle:
		return revival{}
	case r.founding == nil:
		return revival{attempt: r.attempt}
	}
	return revival{readyAt: r.readyAt, founding: r.founding, fencing: r.fencing, attempt: r.attempt, failed: r.failed, leaps: r.leaps}
}

// mayCommit reports whether a record has seats enough.
func (c *Config) mayCommit(r *record) bool { return len(r.seats) >= c.MinSites }

// lastWord returns NoneNoted if members that have all gone have left the job as this host knows it, and unread while that may be so.
func (d *delegate) lastWord(a *assembly) commit.Testimony {
	e, v := d.host, &d.host.views
	switch {
	case e.record.steps.Finished() || v.Keeper.Closed() || d.revival.failed:
		return commit.Unreadable
	case !e.cfg.mayCommit(&e.record):
		return commit.NoneNoted
	}
	return e.readAllNotes()
}

// readAllNotes reads every member's. It waits for no voter once another has shown that it cannot say.
func (e *Member) readAllNotes(others ...panel.Panel) commit.Testimony {
	said := e.views.ReadNotes(e.post.now, e.record.sites(), e.Commits(), others...)
	if e.views.NotesIncomplete() {
		return commit.Unreadable
	}
	return said
}

// stateSurvives reports whether some site has caught up, or could from the reserves that there are and that the members' hosts would keep.
func (d *delegate) stateSurvives() bool {
	return d.survivesWith(func(int) bool { return false }, d.offerers()...)
}

// offerers returns the hosts of the other sites that offer to take a seat, and have some of the state.
func (d *delegate) offerers() (sites [][]mesh.Host) {
	e := d.host
	for _, c := range e.post.remotes {
		// A delegate that is leaving cannot wait for a silent site (awaitsOutsider), and takes its last word.
		lastWord := e.post.leaving && c.last != nil && d.catchesUp(c) && c.last.record.steps.Commits == e.Commits()
		if (e.post.hears(c) || lastWord) && c.last.offer.id != 0 && len(c.last.inReserve) > 0 {
			sites = append(sites, c.last.offer.Hosts)
		}
	}
	return sites
}

// survivesWith is stateSurvives with only these of them, and if some groups are held besides.
func (d *delegate) survivesWith(held func(group int) bool, offerers ...[]mesh.Host) bool {
	e := d.host
	sites := append(append(e.record.holders(), d.presentSeat().Hosts), offerers...)
	return e.cfg.everyGroup(e.groups, sites, func(group int) bool {
		return held(group) || slices.ContainsFunc(sites, func(hosts []mesh.Host) bool { return d.mayKeep(hosts, group) })
	})
}

// hearsOfRevival reports whether another site is founding the next run, so that a fence is no reason to stop.
func (d *delegate) hearsOfRevival() bool {
	return d.hearsOfOrphanage((*notice).revives)
}

func (n *notice) revives() bool { return n.word.Run != panel.RunID{} }

// hearsOfOrphanage reports whether another site has lately found the job orphaned, in a notice that matches.
func (d *delegate) hearsOfOrphanage(match func(*notice) bool) bool {
	p := d.host.post
	return slices.ContainsFunc(p.remotes, func(c *contact) bool {
		return d.saysOrphaned(c.last) && (p.now.Sub(c.lastAt) < keepTime || c == d.silentHeir) && match(c.last)
	})
}

// saysOrphaned reports whether a notice says so of this round. An heir's word also holds for the rounds that its founding outlives.
func (d *delegate) saysOrphaned(n *notice) bool {
	own := &d.host.record
	return n != nil && n.orphaned && !n.leaving && n.failure == commit.Healthy && n.record.job == own.job &&
		(n.record.round == own.round || (n.revives() && n.record.round < own.round && n.record.idlesTo(own)))
}

// tendOrphan does the work of a delegate without a seat. It reports whether the job may yet be revived, and whether it just has been.
func (d *delegate) tendOrphan(a *assembly) (hopeful, revived bool) {
	e, found := d.host, commit.Unread
	told := d.hearsOfOrphanage(func(*notice) bool { return true })
	d.reviewDoubts(a)
	survives := a.gone == a.All && d.stateSurvives()
	if a.gone == a.All && (survives || told) {
		found = d.lastWord(a)
	}
	d.revival.possible = survives && (found == commit.NoneNoted || found == commit.Unread)
	hopeful = ((survives || told) && (found == commit.NoneNoted || found == commit.Unread)) || d.hearsOfRevival()
	d.site.orphaned, d.awaited = survives && found == commit.NoneNoted, commit.Fault{}
	if f := d.revival.founding; f != nil {
		d.site.word = f.Word()
	}
	e.orphaned = d.site.orphaned || (told && hopeful)
	if r := &d.revival; d.site.orphaned && (r.fencing || (r.urgent && r.founding == nil)) {
		d.endDoubts()
		return true, false
	}
	if !d.site.orphaned || !d.isLevel(&d.site) {
		d.revival.readyAt = time.Time{}
		if f := d.revival.founding; d.site.orphaned && f != nil && f.LastViews() == nil { // it has ended nothing, so another site can
			d.withdraw()
		}
		return hopeful, false
	}
	d.lendState()
	return true, d.isHeir() && d.revive(a)
}

// withdraw drops this delegate's founding. A rival may end its claim, so a later one needs another id.
func (d *delegate) withdraw() {
	r := &d.revival
	r.founding, r.attempt, d.site.word = nil, r.founding.Word().Attempt+1, naming.Word{}
}

// lendState has this site, which is level, serve the state to an heir that has ended the old run and must catch up again.
// A host that has fetched its part serves it only from its reserve, and is asked for that when its team ends.
func (d *delegate) lendState() {
	e, r := d.host, &d.revival
	needed := d.hearsOfOrphanage(func(n *notice) bool { return n.revives() && !d.isLevel(&n.news) })
	unserved := !e.InReserve() || slices.ContainsFunc(d.hosts(), func(c *contact) bool { return c.latest != nil && len(c.latest.inReserve) == 0 })
	if needed && unserved && !r.lent && r.founding == nil {
		d.teams++
		r.lent = true
	}
	r.lent = r.lent && needed
}

// reviewDoubts finds whether the job needs the hosts of this site that are in doubt, and whether they may be excluded.
func (d *delegate) reviewDoubts(a *assembly) {
	r := &d.revival
	if a.gone != a.All {
		return
	}
	r.abdicated = r.abdicated || d.hearsOfOrphanage(func(n *notice) bool { return n.abdicated && n.record.round == d.host.record.round })
	r.urgent = !r.abdicated && (len(r.strays) > 0 || slices.ContainsFunc(d.hosts(), d.doubts)) && (r.urgent || !d.stateSurvives())
	d.site.abdicated = r.abdicated
}

func (d *delegate) isLevel(n *news) bool {
	return n.offer.id != 0 && n.offer.mends.seat == 0 && n.standing.ready && n.standing.holds == d.host.Commits()+1
}

// isHeir reports whether this site, which is level, is the one to found the next run. Two that tried at once might end each other's.
func (d *delegate) isHeir() bool {
	p := d.host.post
	goesFirst := func(c *contact) bool {
		return p.hears(c) && c.latest.orphaned && d.isLevel(&c.latest.news) && c.host.Site < p.cfg.Self.Site
	}
	rival := func(c *contact) bool { return goesFirst(c) && c.latest.revives() }
	if f := d.revival.founding; f != nil && f.Word().Stage == 0 && f.LastViews() == nil && slices.ContainsFunc(p.remotes, rival) { // they began on two sides of a partition
		d.withdraw()
	}
	announced := p.now.Sub(commit.FirstTime(&d.revival.readyAt, p.now)) >= steadyTime
	return d.revival.founding != nil || (announced && !d.hearsOfRevival() && !slices.ContainsFunc(p.remotes, goesFirst))
}

// revive works towards that run, and reports whether it has begun.
func (d *delegate) revive(a *assembly) bool {
	e, r := d.host, &d.revival
	f, last, leapt := commit.Fault{Site: a.gone.Sites()[0], Cause: commit.TooFew, Detail: "every member has lost its first host"}, e.record, r.leaps
	if leapt {
		last = last.abandoned(f)
	}
	next := last.abandoned(f).reseated(a.All, []Seat{d.presentSeat()})
	next.kept = 0
	if r.founding == nil {
		d.beginFounding(next.delegates)
	}
	founding := r.founding
	if !d.leftAsKnown(founding.LikelyViews()) || r.leaps != leapt {
		return false
	}
	run, whole, done := founding.Advance(a.now, next.draft(), make([]naming.Word, 1))
	d.site.word = founding.Word()
	if !d.hasStoppedRun() || !done || r.leaps != leapt || !e.learn(run, e.views.Secret, whole) {
		return false
	}
	e.views.Keeper.Inherit(founding)
	return true
}

// endDoubts fences the run, so that the hosts that have voted can be excluded.
func (d *delegate) endDoubts() {
	e, r := d.host, &d.revival
	if !r.fencing {
		r.fencing = true
		d.beginFounding(e.record.delegates)
	}
	if !d.leftAsKnown(r.founding.LikelyViews()) {
		return
	}
	r.founding.Fence(e.post.now)
	if d.hasStoppedRun() {
		r.founding, r.fencing = nil, false
	}
}

func (d *delegate) beginFounding(firsts []mesh.Host) {
	e := d.host
	e.cfg.RenewAskers() // or it would take the answers to an earlier founding for its own
	d.revival.founding = naming.NewFounding(e.cfg.Naming(commit.AsFounder), firsts, func(h mesh.Host) bool {
		seat, ok := e.record.seatOf(h.Site)
		c := e.post.remote(h)
		gaveUp := c != nil && e.post.hears(c) && c.latest.record.round == e.record.round && !c.latest.revives()
		return h == e.cfg.Self || (ok && seat.Hosts[0] == h) || gaveUp
	})
	d.revival.founding.Follow(e.views.Run, d.revival.attempt, func(site mesh.Site) bool {
		c := e.post.speaker(site)
		return c == nil || c.latest.revives() || c.latest.record.round > e.record.round
	})
}

// hasStoppedRun reports whether that founding has fenced the old run, with no commit that this host does not know of.
func (d *delegate) hasStoppedRun() bool {
	r := &d.revival
	d.awaited, r.failed = d.host.cfg.FaultOf(r.founding.Wait()), r.founding.Replaced()
	stopped := !r.failed && r.founding.LastViews() != nil && d.leftAsKnown(r.founding.LastViews())
	r.abdicated = r.abdicated || stopped
	return stopped
}

// outlastsFence reports whether a fence is no reason for this delegate to stop: the job is being revived, or still can be.
func (d *delegate) outlastsFence() bool {
	e, r, a := d.host, &d.revival, d.assembly()
	open := r.founding != nil || (a.gone == a.All && !e.views.Keeper.Ended())
	return e.standing.seat == 0 && ((open && !r.failed) || d.hearsOfRevival())
}

// leftAsKnown reports whether some views that relays have are known to have decided nothing that a revival would undo. If one may have, that fails.
func (d *delegate) leftAsKnown(views []naming.LastView) bool {
	for _, v := range views {
		if said := d.beyondRecord(v); said != commit.NoneNoted {
			d.revival.failed = said != commit.Unread
			return false
		}
	}
	return true
}

// beyondRecord returns what can be told of a view's commits, beyond those in this host's record.
func (d *delegate) beyondRecord(v naming.LastView) commit.Testimony {
	e := d.host
	r, err := wire.DecodeStored[record](v.State)
	seat, _ := r.seatOf(e.cfg.Self.Site)
	switch own := &e.record; {
	case v.Number == 0:
		return commit.NoneNoted
	case err != nil || r.job != own.job || r.steps.Commits > own.steps.Commits || len(r.seats) == 0:
		return commit.Unreadable
	case commit.Jumps(r.round, own.round), seat.delegate == e.post.incarnation && len(r.seats) == 1: // one that is long past, or its own from an earlier try
		return commit.NoneNoted
	case commit.Jumps(own.round, r.round) || commit.Jumps(own.steps.Next, r.steps.Next):
		if !v.Idle || commit.Jumps(commit.NextEra(own.round), r.round) || commit.Jumps(commit.NextEra(own.steps.Next), r.steps.Next) {
			return commit.Unreadable
		}
		d.revival.leaps = true
		return commit.NoneNoted
	case v.Idle || !e.cfg.mayCommit(&r) || seat.delegate == e.post.incarnation || !v.Stamp().After(e.views.Stamp):
		return commit.NoneNoted
	case v.Number == e.views.Stamp.View: // it has missed a move
		return e.readAllNotes(v.Panels...)
	}
	return commit.Unreadable
}

// needsRevival reports whether no member can go on or be mended, though the job could be revived. A view without them would end it.
// The other members' hosts count even if they are in doubt: they are excluded once every delegate has gone.
func (d *delegate) needsRevival(a *assembly) bool {
	if a.resigned() != a.All || d.host.record.steps.Finished() || d.mendable(a) {
		return false
	}
	heldAt := func(sites mesh.SiteSet) func(int) bool {
		return func(group int) bool {
			return sites&a.where(func(m attendee) bool { return d.mayHold(a, m, group%len(m.seat.Hosts)) }) != 0
		}
	}
	members, offerers := a.Audible|a.gone, d.offerers()
	// Nobody fetches from a site that has missed a commit, but it can add this delegate's part to its own.
	completes := func(hosts []mesh.Host) bool { return d.survivesWith(heldAt(members), hosts) }
	return d.survivesWith(heldAt(members&^mesh.SetOf(a.Self)), offerers...) || slices.ContainsFunc(offerers, completes)
}

// abdicates then gives up this delegate's seat. One that has voted first ends the step, with the seats as they are: see agenda.
// One that has proposed a view first learns which was chosen, since an heir cannot always tell that nothing has committed there.
func (d *delegate) abdicates(a *assembly) bool {
	e := d.host
	if e.inDoubt(d.voted) || d.revival.proposed || !d.needsRevival(a) {
		return false
	}
	e.giveUpSeat()
	d.revival.abdicated = true
	return true
}

// inDoubt reports whether the open step may commit, for all that is known from one vote.
func (e *Member) inDoubt(voted bool) bool { return voted && e.cfg.mayCommit(&e.record) }

// hearOfOrphanage takes in what a delegate has found, and excludes this host if the open step cannot commit with it.
func (e *Member) hearOfOrphanage(n *notice, fromDelegate bool) {
	switch {
	case e.delegate != nil || n.record.round != e.record.round:
		return
	case fromDelegate:
		e.orphaned, e.strayedAt = n.orphaned, time.Time{}
	case n.orphaned && n.failure == commit.Healthy && !n.leaving && n.Run == e.views.Run && !e.post.hears(e.post.locals[0]):
		e.orphaned, e.strayedAt = true, e.post.now
	default:
		return
	}
	if e.standing.seat != 0 && (n.abdicated || (n.orphaned && !e.inDoubt(e.own.Voted))) {
		e.giveUpSeat()
	}
}

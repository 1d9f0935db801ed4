package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/custody"
	"github.com/braid-net/braid/internal/host/naming"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A job is orphaned if every member's delegate has gone, though hosts without seats still have its state (reports.go).
// Nobody is left who may propose a view. So the members' other hosts put their parts in reserve too, every site catches up from the
// reserves, and the first that is level founds a new run, whose record follows the old one's. As any founder does, it
// fences the old run first. That shows it the old run's last views, and it goes on only if none can have committed any more.
// A host that has voted can be excluded only then. If its part is needed, its site fences the old run at once, and leaves the rest to the heir.
// While a host's own delegate is away, the other sites' do all that for it.

// revival is a delegate's part in that, in one round.
type revival struct {
	readyAt   time.Time // since when its site has been level
	founding  *naming.Founding
	fencing   bool    // that founding only fences
	attempt   uint64  // the first that its next founding may use
	first     *record // of that run, once relays may have it
	failed    bool
	possible  bool // the state survives, and no relay has ruled a revival out
	leaps     bool // an idle view has used the next era's numbers
	proposed  bool // the panel may have accepted a next view of its making
	abdicated bool // the open step cannot commit: it gave up its seat without voting, or the run has been fenced
	urgent    bool // some part is only at hosts in doubt, which are of its site or are strays

	search   *naming.Founding // see followHeir
	soughtAt time.Time
}

// reviver is a delegate at that work.
type reviver struct{ *delegate }

// afterRound returns what is left of that in the next round. A delegate that was replaced may wake, and abort steps
// by itself. A founding outlives that.
func (r *revival) afterRound(idle bool) revival {
	switch {
	case !idle:
		return revival{}
	case r.founding == nil:
		return revival{attempt: r.attempt}
	}
	return revival{readyAt: r.readyAt, founding: r.founding, fencing: r.fencing, attempt: r.attempt, first: r.first, failed: r.failed, leaps: r.leaps}
}

// mayCommit reports whether a record has seats enough.
func (c *Config) mayCommit(r *record) bool { return len(r.seats) >= c.MinSites }

// lastWord returns NoneNoted if members that have all gone have left the job as this host knows it, and unread while that may be so.
func (d reviver) lastWord(a *assembly) commit.Testimony {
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

// hearsOfRevival reports whether another site is founding the next run, so that a fence is no reason to stop.
func (d reviver) hearsOfRevival() bool {
	return d.hearsOfOrphanage((*notice).revives)
}

func (n *notice) revives() bool { return n.word.Run != panel.RunID{} }

// hearsOfOrphanage reports whether another site has lately found the job orphaned, in a notice that matches.
func (d reviver) hearsOfOrphanage(match func(*notice) bool) bool {
	p := d.host.post
	return slices.ContainsFunc(p.remotes, func(c *contact) bool {
		return d.saysOrphaned(c.last) && p.now.Sub(c.lastAt) < keepTime && match(c.last)
	})
}

// saysOrphaned reports whether a notice says so of this round. An heir's word also holds for the rounds that its founding outlives.
func (d reviver) saysOrphaned(n *notice) bool {
	own := &d.host.record
	return n != nil && n.orphaned && !n.leaving && n.failure == commit.Healthy && n.record.job == own.job &&
		(n.record.round == own.round || (n.revives() && n.record.round < own.round && n.record.idlesTo(own)))
}

// tendOrphan does the work of a delegate without a seat. It reports whether the job may yet be revived, and whether it just has been.
func (d reviver) tendOrphan(a *assembly) (hopeful, revived bool) {
	e, found := d.host, commit.Unread
	told := d.hearsOfOrphanage(func(*notice) bool { return true })
	survives := a.gone == a.All && d.verdict(a).Survives()
	d.reviewDoubts(a)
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
	r := &d.revival
	if r.founding == nil && e.views.Keeper.Ended() {
		return hopeful, false
	}
	if d.site.orphaned && (r.fencing || (r.urgent && r.founding == nil)) {
		d.endDoubts()
		return true, false
	}
	level := d.isLevel(&d.site)
	if r.first != nil { // it goes on, though a host is silent
		level = r.first.seats[0].id == d.presentSeatID()
	}
	if !d.site.orphaned || !level {
		r.readyAt = time.Time{}
		if d.site.orphaned && r.founding != nil {
			d.withdraw()
		}
		return hopeful, false
	}
	return true, d.isHeir() && d.revive(a)
}

// withdraw drops this delegate's founding. A rival may end its claim, so a later one needs another id.
func (d reviver) withdraw() {
	r := &d.revival
	r.attempt = max(r.attempt, r.founding.Word().Attempt) + 1
	r.founding, r.first, r.fencing, r.readyAt, d.site.word = nil, nil, false, time.Time{}, naming.Word{}
}

// reviewDoubts finds whether the job needs the hosts of this site that are in doubt, and whether they may be excluded.
func (d reviver) reviewDoubts(a *assembly) {
	r := &d.revival
	if a.gone != a.All {
		return
	}
	r.abdicated = r.abdicated || d.hearsOfOrphanage(func(n *notice) bool { return n.abdicated && n.record.round == d.host.record.round })
	doubters := slices.Contains(d.site.report.words, custody.Doubts)
	for h := range d.strays {
		w, _ := d.strayWord(h)
		doubters = doubters || w == custody.Doubts
	}
	r.urgent = !r.abdicated && doubters && (r.urgent || d.verdict(a).Doubted)
	d.site.abdicated = r.abdicated
}

func (d reviver) isLevel(n *news) bool {
	return n.offer.id != 0 && n.offer.mends.seat == 0 && n.standing.ready && n.standing.holds == d.host.Commits()+1
}

// isHeir reports whether this site, which is level, is the one to found the next run. Two that tried at once might end each other's.
func (d reviver) isHeir() bool {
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
func (d reviver) revive(a *assembly) bool {
	e, r := d.host, &d.revival
	f, last, leapt := commit.Fault{Site: a.gone.Sites()[0], Cause: commit.TooFew, Detail: "every member has lost its first host"}, e.record, r.leaps
	if leapt {
		last = last.abandoned(f)
	}
	next := last.abandoned(f).reseated(a.All, []Seat{d.presentSeat()})
	next.kept = 0
	if r.first != nil {
		next = *r.first
	}
	if r.founding == nil {
		d.beginFounding(next.delegates)
	}
	founding := r.founding
	if founding.LastViews() == nil && (!d.leftAsKnown(founding.LikelyViews()) || r.leaps != leapt) {
		return false
	}
	run, whole, done := founding.Advance(a.now, next.draft(), make([]naming.Word, 1))
	d.site.word = founding.Word()
	if !d.hasStoppedRun() || r.leaps != leapt {
		return false
	}
	r.first = &next
	founding.Clear()
	if !done || !e.learn(run, e.views.Secret, whole) {
		return false
	}
	e.views.Keeper.Inherit(founding)
	return true
}

// endDoubts fences the run, so that the hosts that have voted can be excluded.
func (d reviver) endDoubts() {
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

func (d reviver) beginFounding(firsts []mesh.Host) {
	e := d.host
	e.cfg.RenewAskers() // or it would take the answers to an earlier founding for its own
	d.revival.founding = naming.NewFounding(e.cfg.Naming(commit.AsFounder), firsts, func(h mesh.Host) bool {
		seat, ok := e.record.seatOf(h.Site)
		c := e.post.remote(h)
		gaveUp := c != nil && e.post.hears(c) && c.latest.record.round == e.record.round && !c.latest.revives()
		spare := e.post.speaker(h.Site)
		replaced := slices.Contains(e.cfg.Replaces, h) || (spare != nil && spare.host != h && slices.Contains(spare.replaces, h.ID))
		return h == e.cfg.Self || (ok && seat.Hosts[0] == h) || gaveUp || replaced
	})
	d.revival.founding.Follow(e.views.Run, d.revival.attempt, func(site mesh.Site) bool {
		c := e.post.speaker(site)
		return c == nil || c.latest.revives() || c.latest.record.round > e.record.round
	})
}

// hasStoppedRun reports whether that founding has fenced the old run, with no commit that this host does not know of.
// One that a rival has fenced is withdrawn, and may be tried again.
func (d reviver) hasStoppedRun() bool {
	r, f := &d.revival, d.revival.founding
	d.awaited, r.failed = d.host.cfg.FaultOf(f.Wait()), f.Forfeit()
	if f.Replaced() {
		d.withdraw()
		return false
	}
	stopped := !r.failed && f.LastViews() != nil && d.leftAsKnown(f.LastViews())
	r.abdicated = r.abdicated || stopped
	return stopped
}

// outlastsFence reports whether a fence is no reason for this delegate to stop: the job is being revived, or still can be.
func (d reviver) outlastsFence() bool {
	e, r, a := d.host, &d.revival, d.assembly()
	open := r.founding != nil || (a.gone == a.All && !e.views.Keeper.Ended())
	return e.standing.seat == 0 && ((open && !r.failed) || d.hearsOfRevival())
}

// leftAsKnown reports whether some views that relays have are known to have decided nothing that a revival would undo. If one may have, that fails.
func (d reviver) leftAsKnown(views []naming.LastView) bool {
	for _, v := range views {
		if said := d.beyondRecord(v); said != commit.NoneNoted {
			d.revival.failed = said != commit.Unread
			return false
		}
	}
	return true
}

// beyondRecord returns what can be told of a view's commits, beyond those in this host's record.
func (d reviver) beyondRecord(v naming.LastView) commit.Testimony {
	e := d.host
	r, err := wire.DecodeStored[record](v.State)
	seat, _ := r.seatOf(e.cfg.Self.Site)
	switch own := &e.record; {
	case v.Number == 0:
		return commit.NoneNoted
	case err != nil || r.job != own.job || r.steps.Commits > own.steps.Commits || len(r.seats) == 0:
		return commit.Unreadable
	case v.Rival, commit.Jumps(r.round, own.round):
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

// mustAbdicate reports whether no member can go on or be mended, though the job could be revived. A view without them would end it.
func (d reviver) mustAbdicate(a *assembly) bool {
	return a.resigned() == a.All && d.remedy(a) == reviveJob
}

// abdicates then gives up this delegate's seat. One that has voted first ends the step, with the seats as they are: see agenda.
// One that has proposed a view first learns which was chosen, since an heir cannot always tell that nothing has committed there.
func (d reviver) abdicates(a *assembly) bool {
	e := d.host
	if e.inDoubt(d.voted) || d.revival.proposed || !d.mustAbdicate(a) {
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

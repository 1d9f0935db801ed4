package elastic

import (
	"fmt"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// keepTime is how long the members keep a state for a site that has fallen silent while it
// catches up. With the job's patience here, each short pause would make it fetch all again.
const keepTime = 30 * time.Second

// applicants sums up the sites that are catching up.
type applicants struct {
	level   []Seat       // of those that hold the present state, and ask for one
	awaited mesh.SiteSet // those, and any that will not draw level unless the members wait
	near    bool         // some are replaying
	wants   uint64       // the least record.kept that is of use to all; zero if there are none
}

func (d *delegate) applicants() (all applicants) {
	e, members := d.host, d.host.record.sites()
	for _, c := range e.post.remotes {
		// A site asks for nothing while one of its hosts starts again. Were the state dropped for that, the site
		// could fetch it before it had heard so, and then find no results to replay.
		if e.post.now.Sub(c.wantedAt) < keepTime && !members.Has(c.host.Site) {
			all.wants = max(all.wants, 1)
		}
		// The last notice will do for what a site wants, though this host has since become another incarnation.
		n := c.last
		if n == nil || e.post.now.Sub(c.lastAt) >= keepTime || n.record.job != e.record.job || members.Has(c.host.Site) {
			continue
		}
		all.wants = max(all.wants, n.standing.wants)
		ended := n.offer.id == c.ended           // it would be seated and left out again without end
		ended = ended || n.offer.mends.seat != 0 // its hosts have yet to hear that they have lost their seat
		// It is skipping its replay. The state that it wants is kept only with an outcome.
		if e.post.hears(c) && n.outrun && !n.standing.ready && n.standing.wants <= e.record.kept {
			all.awaited = all.awaited.With(c.host.Site)
		}
		if !e.post.hears(c) || n.offer.id == 0 || len(n.Voters) == 0 || ended || !n.standing.ready || all.awaited.Has(c.host.Site) {
			continue
		}
		all.near = true
		level := n.standing.holds == e.Commits()+1
		if level {
			all.level = append(all.level, n.offer)
		}
		if level || n.outrun {
			all.awaited = all.awaited.With(c.host.Site)
		}
	}
	return all
}

// agenda is what a delegate would make of the present round.
//
// A site is seated only if it holds the state after every commit, so never along with a commit. The members
// pause for it by not committing their open step, which is then run again with it. A caller's deadline ends the pause.
type agenda struct {
	ruling
	unanimous bool // the step may commit
	paused    bool
	leave     mesh.SiteSet
	enter     []Seat
	owed      mesh.SiteSet // those that are owed results if they leave
	imminent  bool         // a member is about to be left out
	unripe    bool         // the reason for the seals may yet come
	partial   bool         // some that fell silent with those that leave have yet to use up the patience, and the step waits for them too
	wary      bool         // the open step lacks a member's host
	near      bool         // some site is replaying
}

// due reports whether the step is to end, as the ruling says.
func (g *agenda) due() bool     { return g.unanimous || g.fault.Exists() }
func (g *agenda) reseats() bool { return g.leave != 0 || len(g.enter) > 0 }

func (d *delegate) agenda(a *assembly) (g agenda) {
	r, applicants := a.record, d.applicants()
	d.addMending(a, &applicants)
	a.keepOut(&applicants)
	g.fault, g.enter = a.complaint(), applicants.level
	if !g.fault.Exists() {
		g.fault = d.stall(a, len(g.enter)).Or(d.lostRoot(a))
	}
	if wait := d.host.views.ChangeWait(&d.host.cfg.Config); wait.Exists() && g.fault.Cause == commit.Silent {
		g.fault.Detail = commit.Clip(g.fault.Detail + ", and " + wait.Detail)
	}
	lost := d.losses(a, len(g.enter))
	g.leave = lost &^ d.donors(a, lost)
	if len(g.enter) == 0 && (reviver{d}).mustAbdicate(a) {
		g.leave, g.fault = 0, g.fault.Or(commit.Fault{Site: a.Self, Cause: commit.TooFew, Detail: "no member can take part"})
	}
	if lost != a.All || len(g.enter) > 0 {
		d.endingAt = time.Time{}
	} else if d.awaitsOutsider() && g.leave == a.All {
		g.leave = 0
	}
	fading := a.where(func(m attendee) bool {
		return a.enough(a.Audible & a.where(func(other attendee) bool { return other.quiet.Has(m.seat.Site()) }))
	})
	doomed := d.site.unheard & fading
	g.imminent = doomed&^d.donors(a, doomed) != 0 && (a.All&^doomed).Len() >= a.minSites
	g.paused = applicants.awaited != 0 && !g.fault.Exists() && (d.host.views.Sealed || !d.reseatingFor(pausePatience))
	g.unanimous = a.unanimous() && !g.paused
	g.near = applicants.near
	g.wary = !d.openedAt.IsZero() && a.where(func(m attendee) bool { return m.stage != commit.Absent })&a.Audible != a.All
	if !g.fault.Exists() {
		g.leave |= d.tardy(a, g.leave)
	}
	g.owed, g.forgone = d.creditors(a), d.forgone()
	commits := r.steps.Commits
	if g.unanimous {
		g.fault, commits = commit.Fault{}, commits+1
	} else if g.fault.Exists() && d.host.cfg.ExcludeLate {
		g.leave |= a.overdue(g.fault, g.leave)
	}
	// A member may have sealed for accusations that this one cannot hear. Were its wish ignored, it would do so again without end.
	d.site.unwanted = g.leave
	for _, m := range a.members {
		if m.Sealed {
			g.leave |= m.unwanted & a.All
		}
	}
	// Sites may each have found another late. Together those wishes must not leave too few, or nobody.
	if fit := a.where(a.isFit); (d.host.cfg.Grace > 0 && (fit&^g.leave).Len() < a.fewest()) || (d.host.cfg.ExcludeLate && (fit&^g.leave).Len() < a.minSites) {
		g.leave = d.site.unwanted | g.leave&^fit
	}
	if d.host.views.Sealed && a.now.Sub(commit.FirstTime(&d.sealedAt, a.now)) < commit.QuietAfter {
		g.unripe = g.imminent || a.Audible&^a.where(func(m attendee) bool { return m.Sealed }) != 0
		g.partial = g.leave&fading != 0 && fading&^(lost|g.leave) != 0
	}
	// Callers look between steps whether their state is wanted, so kept changes only with an outcome.
	if applicants.wants > r.kept {
		g.kept = commits + 1
	} else if applicants.wants != 0 {
		g.kept = r.kept
	}
	if g.reseats() {
		commit.FirstTime(&d.reseatingAt, a.now)
	}
	return g
}

// reseatingFor reports whether a change of seats has been wanted for so long. One that cannot be made must stop nothing.
func (d *delegate) reseatingFor(limit time.Duration) bool {
	return !d.reseatingAt.IsZero() && d.host.post.now.Sub(d.reseatingAt) >= limit
}

// agree plays this delegate's part in deciding the step, and returns the ruling once it is chosen.
func (d *delegate) agree(a *assembly, g *agenda) (next ruling, chosen bool) {
	decree := commit.Decree[ruling]{Voters: a.Voters, Proposer: &d.proposer}
	for _, m := range a.members {
		decree.Acceptors[m.seat.Site()] = &m.acceptor
	}
	decree.Acceptors[a.Self] = &d.acceptor
	// An abort is left to the view that is on its way, so that those who lose their seats for it begin no other step.
	aborts := g.fault.Exists() && (!g.reseats() || d.reseatingFor(commit.QuietAfter))
	value := g.ruling
	again := !g.unanimous && !aborts && a.refuted() && (!g.reseats() || d.reseatingFor(commit.QuietAfter))
	if again {
		value = ruling{again: true}
	}
	// The fast ballot is shut as soon as a plain commit will not do.
	plain := ruling{kept: a.record.kept}
	m := commit.Motion[ruling]{Unanimous: g.unanimous, Commit: plain, NeedsLeader: aborts || again || (!d.acceptor.Led() && (g.paused || g.kept != plain.kept || g.forgone != 0)),
		Value: func(commit.Ballot) (ruling, bool) { return value, g.unanimous || aborts || again }}
	next, chosen = decree.Agree(a.now, m)
	d.site.acceptor = d.acceptor
	return next, chosen
}

// losses returns the members to leave out, if so many others are admitted. A silent one is given up at once
// only if a step waits for it, and the job can then go on. But it never keeps its seat for longer than
// keepTime: that is a share of the majority, and the job would not survive the next restart.
func (d *delegate) losses(a *assembly, admitted int) mesh.SiteSet {
	lost := a.resigned() | a.silent()
	if d.openedAt.IsZero() || (a.All&^lost).Len()+admitted < a.minSites {
		return a.resigned() | (a.silent() & d.longSilent)
	}
	return lost
}

// stall returns why the open step cannot commit, once it has waited for the job's patience.
// Aborting it lets callers come round their loop, and hand their state to a site that would help.
func (d *delegate) stall(a *assembly, admitted int) commit.Fault {
	if d.openedAt.IsZero() || a.now.Sub(d.openedAt) < d.host.cfg.Patience {
		return commit.Fault{}
	}
	lost := a.resigned() | a.silent()
	left := (a.All &^ lost).Len() + admitted
	if left >= a.minSites {
		return commit.Fault{}
	}
	f := commit.Fault{Site: a.Self, Cause: commit.TooFew, Detail: fmt.Sprintf("%d of the %d sites needed can take part", left, a.minSites)}
	if lost != 0 {
		f.Site = lost.Sites()[0]
	} else if exits := a.record.exits; len(exits) > 0 {
		f.Site = exits[len(exits)-1].site()
	}
	return f
}

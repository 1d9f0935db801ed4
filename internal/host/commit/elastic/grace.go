package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// In a job with a grace, a site that keeps a step waiting for longer loses its seat as any other would, by a change of view. So
// no rule of voting changes. But its hosts keep their state, and the members owe it their results (record.owed). It is then
// a site that is catching up and has fetched the state already: it replays the step, and is seated once it is level.
// So is a silent site that has asked to keep its place, in any job.
//
// A step aborts if its broadcast's root is left out. The root's caller must then be told of that abort too, and falls further behind
// with each. So a retry insists on its roots: it gives them no limit, and waits for one that is out to come back.

// leastKept is the fewest members that lateness may leave, whatever MinSites is. A sole member holds the only
// copy of what it commits, so one host's death would lose a job in which nothing else had failed.
const leastKept = 2

func (a *assembly) fewest() int { return max(a.minSites, leastKept) }

// graceClock is what a delegate remembers of the open step, for the grace.
type graceClock struct {
	step, round uint64
	begun       time.Time                    // when it heard that the last step had ended
	handicap    [mesh.MaxSites]time.Duration // how long after that each site was seated, and so could begin to compute
	enoughAt    time.Time                    // since when, in this round, enough sites have been waiting
}

func (p *graceClock) beginRound(now time.Time, r *record) {
	if r.steps.Next != p.step || p.begun.IsZero() {
		*p = graceClock{step: r.steps.Next, round: r.round, begun: now}
	}
	for _, s := range r.seats {
		if s.round > p.round {
			p.handicap[s.Site()] = now.Sub(p.begun)
		}
	}
	p.round, p.enoughAt = r.round, time.Time{}
}

// tardy returns the members whose grace has run out, if enough are in the step without those that are leaving.
// Founders start at very different times, so there is no grace until the first commit.
func (d *delegate) tardy(a *assembly, leaving mesh.SiteSet) (late mesh.SiteSet) {
	grace := d.host.cfg.Grace
	at := func(stages ...commit.Stage) mesh.SiteSet {
		return a.where(func(m attendee) bool { return a.isFit(m) && m.news != &noNews && slices.Contains(stages, m.stage) })
	}
	if grace == 0 || a.record.steps.Commits == 0 || (at(commit.Waiting, commit.Finished)&^leaving).Len() < a.fewest() {
		return 0
	}
	waited := a.now.Sub(commit.FirstTime(&d.grace.enoughAt, a.now))
	for _, site := range (at(commit.Unopened, commit.Working) &^ a.roots()).Sites() {
		if waited-d.grace.handicap[site] >= grace {
			late = late.With(site)
		}
	}
	return late
}

// keepOut holds back the sites that were left out of the open step, unless it needs them. Its sum would otherwise begin a third time.
func (a *assembly) keepOut(all *applicants) {
	if (a.All &^ (a.resigned() | a.silent())).Len() < a.fewest() {
		return
	}
	for _, x := range a.record.exits {
		if (a.record.owed &^ a.roots()).Has(x.site()) && x.step == a.record.steps.Next {
			all.awaited &^= mesh.SetOf(x.site())
			all.level = slices.DeleteFunc(all.level, func(s Seat) bool { return s.Site() == x.site() })
		}
	}
}

// Insist says that the open step has a broadcast from a site, and reports whether it will wait for that even if it is no member now.
func (e *Member) Insist(now time.Time, step uint64, root mesh.Site) bool {
	retry := slices.ContainsFunc(e.record.steps.Runs, func(r commit.FaultRun) bool { return r.Fault.Cause == commit.Regrouped })
	late := e.cfg.Grace > 0 && retry && (e.record.sites() | e.record.owed).Has(root)
	stillAway := !e.record.sites().Has(root) &&
		slices.ContainsFunc(e.record.steps.Runs, func(r commit.FaultRun) bool { return r.Fault.Cause == commit.Regrouped && r.Fault.Site == root })
	if step != e.Next() || !(late || stillAway) {
		return false
	}
	if !e.roots.Has(root) {
		e.roots, e.deadline = e.roots.With(root), now
	}
	return true
}

// roots returns the sites that some member insists on.
func (a *assembly) roots() (sites mesh.SiteSet) {
	for _, m := range a.members {
		sites |= m.roots
	}
	return sites
}

// lostRoot returns why the step must abort, if it waits for a site that is worse than late.
// Each step waits out the patience anew, or a short silence would leave that site's caller thousands of aborts to be told of.
// A retry waits a little even for a root that must fetch the state. It also waits for every member's caller, or the slowest would fall ever further behind.
func (d *delegate) lostRoot(a *assembly) commit.Fault {
	away := a.roots() &^ a.All
	if a.where(func(m attendee) bool { return m.stage == commit.Unopened }) != 0 {
		return commit.Fault{}
	}
	if lost := away &^ a.record.owed; lost != 0 && !d.openedAt.IsZero() && a.now.Sub(d.openedAt) >= d.host.cfg.QuietTime() {
		return commit.Fault{Site: lost.Sites()[0], Cause: commit.Regrouped, Detail: "the root of a broadcast is not a member"}
	}
	for _, x := range a.record.exits {
		if !(away & a.record.owed).Has(x.site()) {
			continue
		}
		if c := d.host.post.remote(x.hosts[0]); c == nil || d.host.post.outwaited(c, commit.Later(d.inTouchSince, d.openedAt)) || d.forgone().Has(x.site()) {
			return commit.Fault{Site: x.site(), Cause: commit.Regrouped, Detail: "the root of a broadcast is not a member, and is silent or has lost its state"}
		}
	}
	return commit.Fault{}
}

// creditors returns the members that are owed results if they are left out now.
func (d *delegate) creditors(a *assembly) mesh.SiteSet {
	if d.host.cfg.Grace > 0 {
		return a.All &^ a.resigned()
	}
	return a.silent() &^ (a.resigned() | d.longSilent) & a.where(func(m attendee) bool {
		c := d.host.post.remote(m.seat.Hosts[0])
		return m.keepsPlace || (c != nil && c.last != nil && c.last.keepsPlace)
	})
}

// forgone returns the sites that are owed results and have no use for them: they have given up their state, or have long been silent.
func (d *delegate) forgone() (sites mesh.SiteSet) {
	e := d.host
	for _, x := range e.record.exits {
		c := e.post.remote(x.hosts[0])
		if !e.record.owed.Has(x.site()) || c == nil {
			continue
		}
		n := c.last
		gaveUp := n != nil && (n.leaving || n.failure != commit.Healthy || (n.standing.seat == 0 && !n.standing.late && n.record.round >= x.round))
		anew := e.post.hears(c) && !c.latest.record.exists() // it may wait for a step to end before it joins: see closing
		if gaveUp || anew || e.post.now.Sub(commit.Later(c.heard, d.inTouchSince)) >= keepTime {
			sites = sites.With(x.site())
		}
	}
	return sites
}

// lapse keeps the state of a host whose seat has just been lost, if its site is owed results. It reports whether that is so.
func (e *Member) lapse(was standing) bool {
	i := slices.IndexFunc(e.record.exits, func(x exit) bool { return x.seat == was.seat })
	if i < 0 || !e.record.owed.Has(e.cfg.Self.Site) || was.health == resigned {
		return false
	}
	x := e.record.exits[i]
	e.standing, e.held = standing{late: true, progress: progress{holds: x.commits + 1}}, 0
	e.lapsed = Lapse{e.lapsed.Count + 1, x.step, x.commits}
	e.missed.DropGivenUp()
	return true
}

// Lapse is the last time that this host lost its seat and kept its state.
type Lapse struct {
	Count         int    // of such times
	Step, Commits uint64 // the step that was then open, and how many had committed
}

// Lapse returns the zero value if it never has.
func (e *Member) Lapse() Lapse { return e.lapsed }

// Reason returns why a step has aborted without this site, as have all from there up to another; or none, if nobody can say.
// It reports false while it is asking the members.
func (e *Member) Reason(now time.Time, step, upTo uint64) (f commit.Fault, known bool) {
	c := &e.missed
	o, covered := c.Outcome(step, e.Next(), e.cfg.Self.Site)
	if covered && !o.Fault.Exists() && !c.HasGaps() { // it was not listening, and a commit has wiped the reasons out
		c.Want(step, upTo)
		e.deadline = now
	}
	return o.Fault, e.Err() != nil || !c.Awaits(step)
}

// Owed returns the fewest commits in the state of any other site that the members owe their results, if there is one.
func (e *Member) Owed() (commits uint64, ok bool) {
	for _, x := range e.record.exits {
		if e.record.owed.Has(x.site()) && x.site() != e.cfg.Self.Site && (!ok || x.commits < commits) {
			commits, ok = x.commits, true
		}
	}
	return commits, ok
}

// spoilt reports whether some host of a site without a seat has not kept its state, so that the rest must give up theirs.
func (d *delegate) spoilt() bool {
	e := d.host
	return (e.cfg.Grace > 0 || e.cfg.KeepPlace) && (!e.standing.late || slices.ContainsFunc(d.hosts(), func(c *contact) bool {
		n := c.latest
		return e.post.now.Sub(c.heard) >= keepTime || (n != nil && (n.leaving || n.failure != commit.Healthy || (n.standing.seat == 0 && !n.standing.late)))
	}))
}

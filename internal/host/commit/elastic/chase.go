package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
)

const (
	// chaseTime is how long a site's replaying is timed for: several round trips, so that the first result can come.
	chaseTime = time.Second
	// chaseCommits is the fewest that it is timed over. A step may take longer than chaseTime, and so may its replay.
	chaseCommits = 3
	// youngSum is how long a sum may have run, and still be begun again for a site that could wait. A change of view takes about as long.
	youngSum = 500 * time.Millisecond
	// leastGain is how many steps it must replay for each that commits, to be left to draw level alone.
	leastGain = 1.1
	// pausePatience is how long the members wait for a replayed step or a fetched piece, beyond twice what the last step took.
	pausePatience = 5 * time.Second
	// LongReplay is how long the members would have to pause for results, to make a newer state worth loading.
	// That excludes the caller once more, and comes only after the results that are on their way, which can take half as long.
	LongReplay = 30 * time.Second
)

// chase is how a delegate follows its own site's replaying, while the members commit more.
type chase struct {
	timed             time.Time // when the present timing began, with
	commits, baseline uint64    // the job's commits and the site's
	outrun            bool      // it will not draw level unless the members wait

	level uint64    // the site's commits
	moved time.Time // when they last grew
	took  time.Duration
	fed   time.Time // when a piece last came to one of its hosts

	skipped  uint64 // the team that has given up its state for a newer one: see SkipReplay
	skipping bool   // the next has yet to load that

	drewLevel bool   // at some time
	yieldsTo  uint64 // the round whose sum it lets the members finish
}

// note takes in that the site holds the state after so many of so many commits.
func (c *chase) note(now time.Time, level, commits uint64) {
	switch {
	case c.timed.IsZero():
		*c = chase{timed: now, commits: commits, baseline: level, level: level, moved: now}
	case level > c.level:
		c.level, c.moved, c.took = level, now, now.Sub(c.moved)
	}
	if now.Sub(c.timed) >= chaseTime && commits >= c.commits+chaseCommits {
		c.outrun = c.outrun || float64(level-c.baseline) < leastGain*float64(commits-c.commits)
		c.timed, c.commits, c.baseline = now, commits, level
	}
}

// needsPause reports whether the members should wait. Not for a site that has
// stopped replaying: if its caller hangs, they would wait for ever.
func (c *chase) needsPause(now time.Time) bool {
	patience := pausePatience + 2*c.took
	// No piece of the state comes until the link is clear of the results that were given up. And what commits after that must all be replayed.
	if c.skipped != 0 {
		patience = max(patience, LongReplay)
	}
	return c.outrun && now.Sub(commit.Later(c.moved, c.fed)) < patience
}

// followChase finds whether the members should pause for the team, which has these other hosts.
func (d *delegate) followChase(team uint64, hosts []*contact) {
	e, c, sum := d.host, &d.chase, d.site.standing
	now := e.post.now
	switch {
	case sum.ready:
		c.skipping = c.skipping && team == c.skipped
		c.note(now, sum.holds-1, max(sum.holds-1, e.Commits()))
	case !c.skipping:
		*c = chase{}
	}
	c.fed = commit.Later(c.fed, e.fetchedAt)
	if slices.ContainsFunc(hosts, func(h *contact) bool { return e.post.hears(h) && h.latest.outrun }) {
		c.fed = now
	}
	d.site.outrun = c.needsPause(now)
}

// AsksForPause reports whether this host is a delegate that asks the members to pause for its site.
func (e *Member) AsksForPause() bool { return e.delegate != nil && e.delegate.site.outrun }

// Fetched says that a piece of a state or of a result has just come. The members' pause lasts while they do.
func (e *Member) Fetched(now time.Time) { e.fetchedAt = now }

// SkipReplay is for a host that could fetch a state much sooner than the results it lacks. It reports whether the
// host should give that up for a newer one, because the members pause for its site and will go on doing so meanwhile.
func (e *Member) SkipReplay(now time.Time) bool {
	if e.delegate == nil {
		return false
	}
	c := &e.delegate.chase
	if !c.needsPause(now) || c.skipped != 0 {
		return false
	}
	c.skipped, c.skipping = e.site.team, true
	return true
}

// yields reports whether a site that is level should not ask for its seat yet. The members would begin their sum again for it, and
// wait while it computes. So if it first draws level amid a sum, it replays that step too, and enters early in the next.
func (d *delegate) yields() bool {
	e, c, a := d.host, &d.chase, d.assembly()
	summing := d.othersSum(a)
	if !summing {
		d.summingAt = time.Time{}
	}
	old := summing && a.now.Sub(commit.FirstTime(&d.summingAt, a.now)) >= youngSum
	keptOut := e.standing.late && e.lapsed.Step == e.Next() // see keepOut
	if s := d.site.standing; s.ready && s.holds == e.Commits()+1 && !c.drewLevel && !keptOut {
		c.drewLevel = true
		if old && !c.outrun {
			c.yieldsTo = e.record.round
		}
	}
	return summing && c.yieldsTo == e.record.round
}

// othersSum reports whether every member is in the open step, and that can commit without this site.
// Only a job that minds lateness tells a caller that still computes from one that waits.
func (d *delegate) othersSum(a *assembly) bool {
	untold := d.host.cfg.Grace == 0 && !d.host.cfg.ExcludeLate
	in := a.where(func(m attendee) bool {
		return a.isFit(m) && (m.stage == commit.Waiting || m.stage == commit.Finished || (untold && m.stage == commit.Working))
	})
	return in == a.All && in.Len() >= a.minSites && !a.roots().Has(a.Self)
}

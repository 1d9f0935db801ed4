package commit

import "time"

const (
	// chaseTime is how long a site's replaying is timed for: several round trips, so that the first result can come.
	chaseTime = time.Second
	// leastGain is how many steps it must replay for each that commits, to be left to draw level alone.
	leastGain = 1.1
	// pausePatience is how long the members wait for a replayed step, beyond twice what the last one took.
	pausePatience = 5 * time.Second
)

// chase is how a delegate follows its own site's replaying, while the members commit more.
type chase struct {
	timed             time.Time // when the present timing began, with
	commits, baseline uint64    // the job's commits and the site's
	outrun            bool      // it will not draw level unless the members wait

	level uint64    // the site's commits
	moved time.Time // when they last grew
	took  time.Duration
}

// note takes in that the site holds the state after so many of so many commits.
func (c *chase) note(now time.Time, level, commits uint64) {
	switch {
	case c.timed.IsZero():
		*c = chase{timed: now, commits: commits, baseline: level, level: level, moved: now}
	case level > c.level:
		c.level, c.moved, c.took = level, now, now.Sub(c.moved)
	}
	if now.Sub(c.timed) >= chaseTime {
		c.outrun = c.outrun || float64(level-c.baseline) < leastGain*float64(commits-c.commits)
		c.timed, c.commits, c.baseline = now, commits, level
	}
}

// needsPause reports whether the members should wait. Not for a site that has
// stopped replaying: if its caller hangs, they would wait for ever.
func (c *chase) needsPause(now time.Time) bool {
	return c.outrun && now.Sub(c.moved) < pausePatience+2*c.took
}

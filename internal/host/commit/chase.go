package commit

import "time"

const (
	// An applicant's speed is judged over at least chaseTime and chaseCommits: long
	// enough for a lost request to be repeated, and for one step more or less not to decide.
	chaseTime    = 3 * time.Second
	chaseCommits = 8
	// leastGain is how many steps an applicant must replay for each that commits, to be left to catch up alone.
	leastGain = 1.1
)

// chase follows a site that replays the steps that it missed while the members commit more.
type chase struct {
	since            time.Time
	commits, applied uint64 // the job's and the site's, then
	// outrun means that the site replays, but will not draw level unless the members wait.
	// One that replays nothing is not outrun: they might wait for it for ever.
	outrun bool
}

// after returns the chase as it stands once the site has applied so many of so many commits.
func (c chase) after(now time.Time, applied, commits uint64) chase {
	anew := chase{since: now, commits: commits, applied: applied}
	if c.since.IsZero() || applied < c.applied {
		return anew
	}
	if now.Sub(c.since) < chaseTime || commits < c.commits+chaseCommits {
		return c
	}
	anew.outrun = applied > c.applied && float64(applied-c.applied) < leastGain*float64(commits-c.commits)
	return anew
}

// followChases forgets any site that has stopped replaying, so that its next attempt is judged afresh.
func (d *delegate) followChases() {
	var chases map[uint64]chase
	for _, a := range d.applicants() {
		if !a.ready {
			continue
		}
		if chases == nil {
			chases = map[uint64]chase{}
		}
		chases[a.offer.id] = d.chases[a.offer.id].after(d.host.post.now, a.applied, d.host.Commits())
	}
	d.chases = chases
}

// admissible returns the seats of the applicants that are nearly level, or never will be.
// The step that follows waits until they have replayed the rest.
func (d *delegate) admissible(applicants []applicant) (seats []Seat) {
	for _, a := range applicants {
		if a.ready && (a.applied >= d.pace.earlier || d.chases[a.offer.id].outrun) {
			seats = append(seats, a.offer)
		}
	}
	return seats
}

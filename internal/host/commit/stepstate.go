package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// stepState is what a host, or a whole site, has done in the open step. Both kinds of job have it.
type stepState struct {
	opened, voted, expired bool
	watched, waiting       bool // the first only in an elastic job
	digest                 Digest
	complaint              Fault
}

// add takes one more host into a site's stepState.
func (s *stepState) add(host stepState) {
	s.opened, s.voted = s.opened || host.opened, s.voted && host.voted
	s.expired, s.watched = s.expired || host.expired, s.watched || host.watched
	s.digest = Digest{s.digest[0] + host.digest[0], s.digest[1] + host.digest[1]}
	s.complaint = s.complaint.or(host.complaint)
}

// pending reports whether it has said something that calls for a decision.
func (s stepState) pending() bool { return s.voted || s.expired || s.complaint.exists() }

func (s stepState) progress() stage {
	switch {
	case s.voted:
		return finished
	case s.waiting:
		return waiting
	case s.opened:
		return working
	}
	return unopened
}

// calls are what a host's caller can say of a step. They do nothing unless View is ok and step is
// Next, and each implies Open. In an elastic job they are void once the members change.
type calls struct {
	act func(now time.Time, step uint64, change func(*stepState))
}

// Open says that this host has begun the step, which starts the count of Patience.
func (c calls) Open(now time.Time, step uint64) { c.act(now, step, func(*stepState) {}) }

// Vote says that this host holds the step's whole result. It cannot be taken
// back, and does nothing after Abort or Expire.
func (c calls) Vote(now time.Time, step uint64, digest Digest) {
	c.act(now, step, func(s *stepState) {
		if !s.pending() {
			s.voted, s.digest = true, digest
		}
	})
}

// Abort asks for the step to abort. After Vote, it may commit all the same.
func (c calls) Abort(now time.Time, step uint64, f Fault) {
	f.Detail = clip(f.Detail)
	c.act(now, step, func(s *stepState) { s.complaint = s.complaint.or(f) })
}

// Expire is Abort for a caller whose deadline has passed: it blames whoever the step is waiting for.
func (c calls) Expire(now time.Time, step uint64) {
	c.act(now, step, func(s *stepState) { s.expired = true })
}

// divergence blames the site with the rarest digest, once all have voted. Each stepState is that of the site in its place.
func divergence(sites []mesh.Site, stateOf func(place int) *stepState) Fault {
	var odd Fault
	fewest := len(sites) - 1
	for i, site := range sites {
		if !stateOf(i).voted {
			return Fault{}
		}
		alike := 0
		for other := range sites {
			if stateOf(other).digest == stateOf(i).digest {
				alike++
			}
		}
		if alike <= fewest {
			odd, fewest = Fault{site, Diverged, "its results differ from another site's"}, alike
		}
	}
	return odd
}

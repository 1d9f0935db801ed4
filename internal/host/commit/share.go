package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// share is what a host, or a whole site, has done in the open step. Both kinds of job have it.
type share struct {
	opened, voted, expired bool
	watched                bool // only in an elastic job
	digest                 Digest
	complaint              Fault
}

// add takes one more host into a site's share.
func (s *share) add(host share) {
	s.opened, s.voted = s.opened || host.opened, s.voted && host.voted
	s.expired, s.watched = s.expired || host.expired, s.watched || host.watched
	s.digest = Digest{s.digest[0] + host.digest[0], s.digest[1] + host.digest[1]}
	s.complaint = s.complaint.or(host.complaint)
}

// pending reports whether it has said something that calls for a decision.
func (s share) pending() bool { return s.voted || s.expired || s.complaint.exists() }

func (s share) progress() stage {
	switch {
	case s.voted:
		return finished
	case s.opened:
		return working
	}
	return unopened
}

// calls are what a host's caller can say of a step. They do nothing unless View is ok and step is
// Next, and each implies Open. In an elastic job they are void once the members change.
type calls struct {
	act func(now time.Time, step uint64, change func(*share))
}

// Open says that this host has begun the step, which starts the count of Patience.
func (c calls) Open(now time.Time, step uint64) { c.act(now, step, func(*share) {}) }

// Vote says that this host holds the step's whole result. It cannot be taken
// back, and does nothing after Abort or Expire.
func (c calls) Vote(now time.Time, step uint64, digest Digest) {
	c.act(now, step, func(s *share) {
		if !s.pending() {
			s.voted, s.digest = true, digest
		}
	})
}

// Abort asks for the step to abort. After Vote, it may commit all the same.
func (c calls) Abort(now time.Time, step uint64, f Fault) {
	f.Detail = clip(f.Detail)
	c.act(now, step, func(s *share) { s.complaint = s.complaint.or(f) })
}

// Expire is Abort for a caller whose deadline has passed: it blames whoever the step is waiting for.
func (c calls) Expire(now time.Time, step uint64) {
	c.act(now, step, func(s *share) { s.expired = true })
}

// divergence blames the site with the rarest digest, once all have voted. Each share is that of the site in its place.
func divergence(sites []mesh.Site, shareOf func(place int) *share) Fault {
	var odd Fault
	fewest := len(sites) - 1
	for i, site := range sites {
		if !shareOf(i).voted {
			return Fault{}
		}
		alike := 0
		for other := range sites {
			alike += int(bit(shareOf(other).digest == shareOf(i).digest))
		}
		if alike <= fewest {
			odd, fewest = Fault{site, Diverged, "its results differ from another site's"}, alike
		}
	}
	return odd
}

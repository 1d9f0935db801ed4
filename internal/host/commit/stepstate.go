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
	labels                 Labels
	complaint              Fault
}

// add takes one more host into a site's stepState. A site whose hosts' labels differ never votes.
func (s *stepState) add(site mesh.Site, host stepState) {
	if s.voted && host.voted && s.labels != host.labels {
		s.voted, s.complaint = false, s.complaint.or(s.labels.against(host.labels, site, "one of its hosts"))
	}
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
func (c calls) Vote(now time.Time, step uint64, digest Digest, labels Labels) {
	c.act(now, step, func(s *stepState) {
		if !s.pending() {
			s.voted, s.digest, s.labels = true, digest, labels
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

// divergence blames the site with the rarest labels, or else the rarest digest, once all have voted. Each stepState is that of the site in its place.
func divergence(sites []mesh.Site, stateOf func(place int) *stepState) Fault {
	for i := range sites {
		if !stateOf(i).voted {
			return Fault{}
		}
	}
	if odd, other := rarest(len(sites), func(i int) Labels { return stateOf(i).labels }); odd != other {
		return stateOf(odd).labels.against(stateOf(other).labels, sites[odd], "another site")
	}
	if odd, other := rarest(len(sites), func(i int) Digest { return stateOf(i).digest }); odd != other {
		return Fault{sites[odd], Diverged, "its results differ from another site's"}
	}
	return Fault{}
}

// rarest returns the last of n places with the rarest value, and one with another value. They are the same if there is no other.
func rarest[T comparable](n int, valueAt func(place int) T) (odd, other int) {
	fewest := n - 1
	for i := range n {
		value, alike, unlike := valueAt(i), 0, 0
		for j := range n {
			if valueAt(j) == value {
				alike++
			} else {
				unlike = j
			}
		}
		if alike == n {
			break
		}
		if alike <= fewest {
			odd, other, fewest = i, unlike, alike
		}
	}
	return odd, other
}

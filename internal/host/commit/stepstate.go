package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// StepState is what a host, or a whole site, has done in the open step. Both kinds of job have it.
type StepState struct {
	Opened, Voted, Expired bool
	Watched, Waiting       bool // the first only in an elastic job
	Digest                 Digest
	Labels                 Labels
	Complaint              Fault
}

// Add takes one more host into a site's StepState. A site whose hosts' labels differ never votes.
func (s *StepState) Add(site mesh.Site, host StepState) {
	if s.Voted && host.Voted && s.Labels != host.Labels {
		s.Voted, s.Complaint = false, s.Complaint.Or(s.Labels.against(host.Labels, site, "one of its hosts"))
	}
	s.Opened, s.Voted = s.Opened || host.Opened, s.Voted && host.Voted
	s.Expired, s.Watched = s.Expired || host.Expired, s.Watched || host.Watched
	s.Digest = Digest{s.Digest[0] + host.Digest[0], s.Digest[1] + host.Digest[1]}
	s.Complaint = s.Complaint.Or(host.Complaint)
}

// Pending reports whether it has said something that calls for a decision.
func (s StepState) Pending() bool { return s.Voted || s.Expired || s.Complaint.Exists() }

func (s StepState) Progress() Stage {
	switch {
	case s.Voted:
		return Finished
	case s.Waiting:
		return Waiting
	case s.Opened:
		return Working
	}
	return Unopened
}

// Calls are what a host's caller can say of a step. They do nothing unless View is ok and step is
// Next, and each implies Open. In an elastic job they are void once the members change.
type Calls struct {
	Act func(now time.Time, step uint64, change func(*StepState))
}

// Open says that this host has begun the step, which starts the count of Patience.
func (c Calls) Open(now time.Time, step uint64) { c.Act(now, step, func(*StepState) {}) }

// Vote says that this host holds the step's whole result. It cannot be taken
// back, and does nothing after Abort or Expire.
func (c Calls) Vote(now time.Time, step uint64, digest Digest, labels Labels) {
	c.Act(now, step, func(s *StepState) {
		if !s.Pending() {
			s.Voted, s.Digest, s.Labels = true, digest, labels
		}
	})
}

// Abort asks for the step to abort. After Vote, it may commit all the same.
func (c Calls) Abort(now time.Time, step uint64, f Fault) {
	f.Detail = Clip(f.Detail)
	c.Act(now, step, func(s *StepState) { s.Complaint = s.Complaint.Or(f) })
}

// Expire is Abort for a caller whose deadline has passed: it blames whoever the step is waiting for.
func (c Calls) Expire(now time.Time, step uint64) {
	c.Act(now, step, func(s *StepState) { s.Expired = true })
}

// Divergence blames the site with the rarest labels, or else the rarest digest, once all have voted. Each StepState is that of the site in its place.
func Divergence(sites []mesh.Site, stateOf func(place int) *StepState) Fault {
	for i := range sites {
		if !stateOf(i).Voted {
			return Fault{}
		}
	}
	if odd, other := rarest(len(sites), func(i int) Labels { return stateOf(i).Labels }); odd != other {
		return stateOf(odd).Labels.against(stateOf(other).Labels, sites[odd], "another site")
	}
	if odd, other := rarest(len(sites), func(i int) Digest { return stateOf(i).Digest }); odd != other {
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

package commit

import "github.com/braid-net/braid/internal/proto/mesh"

// seals sums up what the sealed hosts of a view say of the highest step that any of them has yet to see decided.
type seals[V any] struct {
	delegates mesh.SiteSet
	blank     mesh.SiteSet // those that have accepted nothing, so that no note at their sites has counted
	latest    acceptor[V]  // of the highest ballot that those have accepted
	unvoted   bool         // some host has not voted, and now never will
}

// add takes in one site's seal. Its acceptor is nil if its delegate has gone, and only other hosts have sealed.
func (s *seals[V]) add(site mesh.Site, a *acceptor[V], voted bool) {
	s.unvoted = s.unvoted || !voted
	if a != nil {
		s.delegates = s.delegates.With(site)
		if a.accepted == 0 {
			s.blank = s.blank.With(site)
		}
		if a.accepted > s.latest.accepted {
			s.latest = *a
		}
	}
}

// settlement is what the next view may make of that step.
type settlement uint8

const (
	// unknown: it may have committed or not. That takes more seals, or a will.
	unknown settlement = iota
	// decided: it takes the latest value. No later step can have been decided.
	decided
	// undecided: no majority has decided it, and none can now.
	undecided
	// abandoned: it cannot commit. But a majority may have aborted any number of steps, so numbers jump to the next era.
	abandoned
	// noted: it has committed, as a relay's note says. The next is abandoned.
	noted
)

// settle does so for a view of so many delegates. Half of them meet every majority. notes reads those of all but the blank.
func (s *seals[V]) settle(delegates int, notes func() testimony) settlement {
	switch half := 2*s.delegates.Len() >= delegates; {
	case half && s.latest.accepted != 0:
		return decided
	case half:
		return undecided
	case s.unvoted:
		return abandoned
	}
	return [...]settlement{noneNoted: abandoned, oneNoted: noted}[notes()]
}

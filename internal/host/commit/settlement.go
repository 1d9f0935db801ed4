package commit

import (
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Seals sums up what the sealed hosts of a view say of the highest step that any of them has yet to see decided.
type Seals[V any] struct {
	delegates mesh.SiteSet
	Blank     mesh.SiteSet // those that have accepted nothing, so that no note at their sites has counted
	Latest    Acceptor[V]  // of the highest ballot that those have accepted
	unvoted   bool         // some host has not voted, and now never will
}

// Add takes in one site's seal. Its acceptor is nil if its delegate has gone, and only other hosts have sealed.
func (s *Seals[V]) Add(site mesh.Site, a *Acceptor[V], voted bool) {
	s.unvoted = s.unvoted || !voted
	if a != nil {
		s.delegates = s.delegates.With(site)
		if a.Accepted == 0 {
			s.Blank = s.Blank.With(site)
		}
		if a.Accepted > s.Latest.Accepted {
			s.Latest = *a
		}
	}
}

// settlement is what the next view may make of that step.
type settlement uint8

const (
	// Unknown: it may have committed or not. That takes more seals, or a will.
	Unknown settlement = iota
	// Decided: it takes the latest value. No later step can have been decided.
	Decided
	// Undecided: no majority has decided it, and none can now.
	Undecided
	// Abandoned: it cannot commit. But a majority may have aborted any number of steps, so numbers jump to the next era.
	Abandoned
	// Noted: it has committed, as a relay's note says. The next is abandoned.
	Noted
)

// Settle does so for a view of so many delegates. Half of them meet every majority. notes reads those of all but the blank.
func (s *Seals[V]) Settle(delegates int, notes func() Testimony) settlement {
	switch half := 2*s.delegates.Len() >= delegates; {
	case half && s.Latest.Accepted != 0:
		return Decided
	case half:
		return Undecided
	case s.unvoted:
		return Abandoned
	}
	return [...]settlement{NoneNoted: Abandoned, oneNoted: Noted}[notes()]
}

// Package onset tells which of two copies was started first, though their senders share no clock and messages may take any time.
//
// A receiver reports what its clock reads, and the sender answers with the copy's age. The answer was made after that reading
// and before it arrived, which bounds the start on the receiver's clock from both sides. A delay only widens the bounds.
package onset

import (
	"errors"
	"maps"
	"math"
	"time"
)

// Why one start does not follow another.
var (
	ErrEarlier   = errors.New("a later copy has written")
	ErrUnordered = errors.New("a copy that may have been started later has written")
)

// Span bounds a moment on one clock.
type Span struct {
	Earliest time.Duration `json:"earliest"`
	Latest   time.Duration `json:"latest"`
}

// unbounded is the Earliest of a span that has only a Latest.
const unbounded = math.MinInt64

// Start is when a copy was started, by the name of each clock on which that is known.
type Start map[string]Span

// The wall clocks may be set at any time. Every other is steady, and belongs to one host in one boot of its machine.
const senderWall, receiverWall = "sender", "receiver"

// follows returns nil if s is later than other, as any steady clock that knows both may show.
// None need, if the receiver has rebooted since the other. Its wall clock and the two senders' must then all agree.
func (s Start) follows(other Start, rebooted bool) error {
	later := rebooted && s.isLaterOn(senderWall, other) && s.isLaterOn(receiverWall, other)
	for clock, own := range s {
		if theirs, ok := other[clock]; ok && clock != senderWall && clock != receiverWall {
			if own.Latest < theirs.Earliest {
				return ErrEarlier
			}
			later = later || s.isLaterOn(clock, other)
		}
	}
	if later {
		return nil
	}
	return ErrUnordered
}

func (s Start) isLaterOn(clock string, other Start) bool {
	own, known := s[clock]
	theirs, alsoKnown := other[clock]
	return known && alsoKnown && own.Earliest > theirs.Latest
}

// Cover returns a start that stands for both: whatever follows it follows each.
func (s Start) Cover(other Start) Start {
	both := Start{}
	for clock, own := range s {
		if theirs, ok := other[clock]; ok {
			both[clock] = Span{min(own.Earliest, theirs.Earliest), max(own.Latest, theirs.Latest)}
		}
	}
	return both
}

func (s Start) with(clock string, span Span) Start {
	more := Start{}
	maps.Copy(more, s)
	more[clock] = span
	return more
}

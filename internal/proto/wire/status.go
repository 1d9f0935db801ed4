package wire

import (
	"math"
	"time"
	"unsafe"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Status is what a relay tells one client about each of its lanes, by far
// site. It is both the relay's heartbeat and the client's credit.
type Status []LaneStatus

// LaneStatus is one lane's part of a Status.
type LaneStatus struct {
	Up      bool
	Ailing  bool          // it works, but should be used only if no other does
	Senders uint16        // clients that are using the lane now
	Rate    float64       // bytes a second that it can carry
	Wait    time.Duration // how long a chunk would queue for it
	// Ends is how long it would then wait in the machines at the lane's two ends; 0 unless one of them has been full.
	Ends time.Duration
	// These let a sibling compare its own lane.
	Carrying bool // it has traffic, so Loss is up to date
	RTT      time.Duration
	Loss     float64
	// Released counts the bytes of this connection that have left the lane's
	// queue, by class. It wraps.
	Released [Classes]uint32
	// Queued is those that are in it now.
	Queued uint32
	// Parts is what this connection has of the lane, in each class that it is using beside other parties. The rest are 0.
	Parts [Classes]Part
}

// Part is a share of a lane, in 65,535ths.
type Part uint16

// PartOf rounds a share up.
func PartOf(share float64) Part { return Part(math.Ceil(min(share, 1) * math.MaxUint16)) }

// Share returns it as a number up to 1.
func (p Part) Share() float64 { return float64(p) / math.MaxUint16 }

// Part returns the share of the lane that the client has for a class.
func (l *LaneStatus) Part(class Class) float64 {
	if part := l.Parts[class]; part > 0 {
		return part.Share()
	}
	return 1 / float64(max(l.Senders, 1))
}

// Valid implements Limited.
func (s *Status) Valid() bool { return len(*s) <= mesh.MaxSites }

// Frame encodes the status, and allocates nothing.
func (s *Status) Frame() *Frame {
	f := New(Header{Kind: KindStatus}, SmallFrame-fixedHeader)
	f.B = messageOf[Status]().append(f.B, onWire, unsafe.Pointer(s))
	return f
}

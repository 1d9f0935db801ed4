// Package lane is the contract between a relay and whatever carries its frames
// to a relay of another site. A lane has one direction. It pulls frames as fast
// as the link allows, repairs loss over its own hop, keeps no order, and says
// what it has measured. Packages udp and tcp are the two kinds.
package lane

import (
	"context"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Lane is the sending end of a lane of either kind.
type Lane interface {
	// Run carries frames until ctx ends. It then reports the lane as down, and
	// returns to its source what it still holds.
	Run(ctx context.Context)
	// Wake says that the source has a frame, or new advice. It never blocks.
	Wake()
}

// Source is a relay's queue for one lane.
type Source interface {
	// Next hands over the next frame, or nil: a chunk if there is one, and otherwise a control
	// frame. A lane asks with controlOnly for the frames that go ahead of chunks: see Precedence.
	Next(now time.Time, controlOnly bool) *wire.Frame
	// Return gives back a frame that may not have arrived.
	Return(now time.Time, f *wire.Frame)
	// Report records the lane's state, and returns the relay's latest advice.
	Report(now time.Time, s State) Advice
}

// Slow is the bytes a second below which a lane's own overheads matter, and one packet is a queue.
const Slow = 100e3

const longQueue = 150 * time.Millisecond

// State is what a lane has measured.
type State struct {
	Up     bool
	RTT    time.Duration // with no queue
	Trip   time.Duration // the least round trip of the last second or two, queues included; 0 to go by RTT
	Spread time.Duration // by how much the longest of those was longer
	Loss   float64       // share of packets lost at random
	Full   bool          // of a lane that the kernel paces, or a Slow one: it has more to send than it can
	// Mending means that it has repairs to send, or soon may, though no frame may be queued for it.
	Mending bool

	// Since its last report. The slots are borrowed, and Through is 0 if nothing is in flight.
	Feedback  mesh.Feedback
	Sent      mesh.Sent
	Delivered int           // bytes of frames
	Ping      time.Duration // the longest round trip of a TCP lane's pings; 0 if none was answered
}

// Queued reports whether packets have lately met a long queue. The link is then too slow for
// what it is given, and no other lane or partner would fare better.
func (s State) Queued() bool { return s.Trip+s.Spread > s.RTT+longQueue }

// PurposeOf returns what a frame's own bytes count as.
func PurposeOf(f *wire.Frame) mesh.Purpose {
	switch {
	case f.Class() == wire.Control:
		return mesh.Control
	case f.Has(wire.Again):
		return mesh.Resent
	}
	return mesh.First
}

// Advice is how a lane is to send.
type Advice struct {
	// Crowded says that the source has long had more frames than the lane can carry.
	Crowded bool
	// Thrifty says that a chunk's parity would cost more than the round trip that it may save: see mesh.Policy.
	Thrifty bool
	Pace    mesh.Pace     // the zero value, until the lead has spoken
	Cap     float64       // the lane's part of the operator's, in bytes a second; 0 for none
	Clock   time.Duration // the site's, as the time since 1970
	// Standby is 0 for a lane that carries its trunk. For one that stands by, it is how many may be doing so.
	Standby int
	// Back is the capacity of the other direction, which the answers to pings must fit; 0 if it is not known.
	Back float64
	// OnlyPing, unless it is 0, tells a TCP lane that it is not to carry: it keeps to one connection, and pings so often.
	OnlyPing time.Duration
}

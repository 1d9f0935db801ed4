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

// MinRate is the least rate that a lane chooses by itself, in bytes a second.
const MinRate = 4e3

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

// State is what a lane has measured. Rates are frame bytes a second.
type State struct {
	Up       bool
	Full     bool          // there is a queue on the link
	RTT      time.Duration // with no queue
	Trip     time.Duration // the least round trip of the last second or two, queues included; 0 to go by RTT
	Unsteady bool          // the round trips of that time differ widely, so a queue is part of them
	Lag      time.Duration // what jitter, and other tenants' queue and overflow, add to a frame's way
	Queue    time.Duration // on the link, one way
	Loss     float64       // share of packets lost at random
	Capacity float64       // what this lane gets when it pushes; 0 until measured
	Whole    float64       // what it would get without the link's other tenants; 0 if there are none
	Rate     float64       // delivered just now
	Sent     mesh.Sent     // since its last report
}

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

// Advice is what the trunk as a whole knows. Each counter asks for its action
// once, by changing.
type Advice struct {
	mesh.Policy               // the operator's, with the cap divided among the lanes
	Clock       time.Duration // the site's, as the time since 1970

	Capacity  float64 // the trunk's, divided by its width; 0 if unknown
	Shared    bool    // other tenants fill the link
	Adoptions uint32  // adopt those two
	Probes    uint32  // measure the link, if it is idle
}

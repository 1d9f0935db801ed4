package wire

import (
	"encoding/binary"
	"time"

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
	// These let a sibling compare its own lane.
	Carrying bool // it has traffic, so Loss is up to date
	RTT      time.Duration
	Loss     float64
	// Released counts the bytes of this connection that have left the lane's
	// queue, by class. It wraps.
	Released [Classes]uint32
}

const laneStatusSize = 15 + 4*(Classes-1)

// Frame encodes the status.
func (s Status) Frame(p Protocol) *Frame {
	f := New(Header{Kind: KindStatus}, MessageOverhead+1+len(s)*laneStatusSize)
	b, draft := p.Begin(f.B)
	f.B = append(b, byte(len(s)))
	for _, l := range s {
		f.B = binary.BigEndian.AppendUint16(AppendBool(AppendBool(f.B, l.Up), l.Ailing), l.Senders)
		f.B = AppendDuration(AppendAmount(f.B, l.Rate), l.Wait)
		f.B = AppendAmount(AppendDuration(AppendBool(f.B, l.Carrying), l.RTT), l.Loss)
		for _, n := range l.Released[Collective:] {
			f.B = binary.BigEndian.AppendUint32(f.B, n)
		}
	}
	f.B = draft.End(f.B)
	return f
}

// Decode fills s, which it lengthens if need be. After an error s holds nonsense.
func (s *Status) Decode(body []byte) error {
	r := NewReader(body)
	outside := r.Enter()
	width := int(r.Number(mesh.MaxSites))
	*s = mesh.Pad(*s, width)
	clear((*s)[width:])
	for i := range width {
		(*s)[i] = LaneStatus{Up: r.Bool(), Ailing: r.Bool(), Senders: r.U16(), Rate: r.Amount(), Wait: r.Duration(),
			Carrying: r.Bool(), RTT: r.Duration(), Loss: r.Amount(),
			Released: [Classes]uint32{Collective: r.U32(), Bulk: r.U32()}}
	}
	r.Leave(outside)
	return r.Err()
}

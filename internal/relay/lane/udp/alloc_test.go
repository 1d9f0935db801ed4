//go:build !race

package udp

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// chunks is a source that never runs dry.
type chunks struct{ flags wire.Flags }

func (c chunks) Next(_ time.Time, controlOnly bool) *wire.Frame {
	if controlOnly {
		return nil
	}
	return wire.With(wire.Header{Kind: wire.KindPacket, Class: wire.Bulk, Flags: c.flags}, noise[:wire.ChunkSize])
}
func (chunks) Return(_ time.Time, f *wire.Frame) { f.Release() }
func (chunks) Report(time.Time, lane.State) lane.Advice {
	return lane.Advice{Pace: mesh.Pace{Rate: 500 * mbit, Capacity: 500 * mbit, Batch: MaxBatch}}
}

// The race detector makes pools forget, so this file is built without it.
func TestSendingAndReceivingAllocateNothing(t *testing.T) {
	now, delivered, packets := origin, 0, 0
	s := NewSender(1, testKeys, chunks{}, now)
	r := NewReceiver(1, testKeys, func(f *wire.Frame) { delivered++; f.Release() }, now)
	buf, ackBuf := make([]byte, MaxBatch), make([]byte, 0, MaxAck)
	second := func() {
		for range 1000 {
			now = now.Add(ms)
			for batch, size := s.Poll(now, buf); len(batch) > 0; batch, size = s.Poll(now, buf) {
				for packet := range slices.Chunk(batch, size) {
					packets++
					if packets%50 != 0 && size <= 1472 {
						_ = r.Receive(now, packet)
					}
				}
			}
			if ack := r.Ack(now, ackBuf); len(ack) > 0 {
				_ = s.Receive(now, ack)
			}
		}
	}
	second()
	second()
	packets, delivered = 0, 0
	// A collection may empty the pool of frames, which then refills.
	if allocs := testing.AllocsPerRun(2, second); allocs > 20 || delivered < 1000 {
		t.Errorf("%v allocations a second, for %d packets and %d frames in three", allocs, packets, delivered)
	}
}

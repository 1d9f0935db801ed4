package lan

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestEveryBatchHasRoomForChunks(t *testing.T) {
	p := &Port{ahead: mostAhead, wake: drive.NewSignal()}
	for i := range 20 {
		p.Send(wire.With(wire.Header{Kind: wire.KindPacket, Class: wire.Class(i % 2)}, make([]byte, wire.ChunkSize)))
	}
	batch := p.take(nil)
	if first, last := batch[0].Class(), batch[len(batch)-1].Class(); first != wire.Control || last == wire.Control {
		t.Errorf("the batch begins with class %v and ends with %v", first, last)
	}
	p.closed = true
	release(p.take(batch))
}

func TestAJobsChunkWaitsForNoQueueOfStreams(t *testing.T) {
	p := &Port{ahead: mostAhead, wake: drive.NewSignal()}
	offer := func(class wire.Class) {
		p.Send(wire.With(wire.Header{Kind: wire.KindPacket, Class: class}, make([]byte, wire.ChunkSize)))
	}
	for range 100 {
		offer(wire.Bulk)
	}
	offer(wire.Collective)
	batch := p.take(nil)
	if batch[0].Class() != wire.Collective {
		t.Errorf("the batch begins with class %v", batch[0].Class())
	}
	p.closed = true
	release(p.take(batch))
}

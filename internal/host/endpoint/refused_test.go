package endpoint_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestChunksForALateReceiverAreNotSentOverAndOver(t *testing.T) { sendToALateReceiver(t, 1) }

func TestChunksOfManyOperationsAreNotSentOverAndOver(t *testing.T) {
	known.Issue(t, "refused-chunks-starve-another-job", "bytes to a receiver that refuses them")
	sendToALateReceiver(t, 64)
}

func sendToALateReceiver(t *testing.T, operations int) {
	const size = 8 << 20
	o := newOverlay(t, 2)
	o.sites[1].Collectives.LimitMemory(1 << 20)
	_, steps := o.beginJob(collective.JobConfig{Schedule: collective.Ring, Codec: codec.Raw, Patience: time.Hour})
	gather := func(site mesh.Site) {
		part := size / operations
		for range operations {
			steps[site].Submit(o.now, 0, collective.Spec{Kind: collective.AllGather, Size: part}, make([]byte, 2*part), make([]byte, part), nil)
		}
	}
	wait := func(d time.Duration) {
		for range d / hop {
			o.step()
		}
	}
	gather(0)
	wait(3 * time.Second)
	sent := 0
	o.tamper = func(p *wire.Packet) { sent += len(p.Payload) }
	wait(3 * time.Second)
	if sent < wire.ChunkSize || sent > size/2 {
		t.Errorf("in 3 s it sent %d bytes to a receiver that refuses them", sent)
	}
	began := o.now
	gather(1)
	o.commit(steps)
	if took := o.now.Sub(began); took > time.Second {
		t.Errorf("once the receiver had begun, the step took %v", took)
	}
}

package endpoint_test

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// lateReceiver is two sites in a step. The first has begun gathers of more than the second has room for.
type lateReceiver struct {
	*overlay
	jobs  []*collective.Job
	steps []*collective.Step
	part  int
}

const earlySize = 8 << 20

func newLateReceiver(t *testing.T, operations int) *lateReceiver {
	l := &lateReceiver{overlay: newOverlay(t, 2), part: earlySize / operations}
	l.sites[1].Collectives.LimitMemory(1 << 20)
	l.jobs, l.steps = l.beginJob(collective.JobConfig{Schedule: collective.Ring, Codec: codec.Raw, Patience: time.Hour})
	for range operations {
		l.gather(0)
	}
	l.wait(3 * time.Second)
	return l
}

func (l *lateReceiver) gather(site mesh.Site) {
	l.steps[site].Submit(l.now, 0, collective.Spec{Kind: collective.AllGather, Size: l.part}, make([]byte, 2*l.part), make([]byte, l.part), nil)
}

func (l *lateReceiver) wait(d time.Duration) {
	for range d / hop {
		l.step()
	}
}

func TestChunksForALateReceiverAreNotSentOverAndOver(t *testing.T) { sendToALateReceiver(t, 1) }
func TestChunksOfManyOperationsAreNotSentOverAndOver(t *testing.T) { sendToALateReceiver(t, 64) }

func sendToALateReceiver(t *testing.T, operations int) {
	l, sent := newLateReceiver(t, operations), 0
	l.tamper = func(p *wire.Packet) { sent += len(p.Payload) }
	l.wait(3 * time.Second)
	if sent > earlySize/2 {
		t.Errorf("in 3 s it sent %d bytes to a receiver that refuses them", sent)
	}
	began, before := l.now, sent
	for range operations {
		l.gather(1)
	}
	l.commit(l.steps)
	if took := l.now.Sub(began); took > time.Second {
		t.Errorf("once the receiver had begun, the step took %v", took)
	}
	if sent-before < earlySize/2 {
		t.Errorf("only %d bytes were left to send, so the receiver had room for most", sent-before)
	}
}

func TestALateReceiverAsksForMoreAsMemoryComesFree(t *testing.T) {
	l := newLateReceiver(t, 64)
	engine := l.sites[1].Collectives
	full := engine.Held()
	const notices = 64 * wire.SmallFrame // one for each operation, which may all have come before the chunks
	for engine.Held() > notices {
		l.gather(1)
	}
	l.until(time.Second, "fetching the next chunks", func() bool { return engine.Held() > notices+full/2 })
}

func TestNoChunkWaitsForAnOperationThatWillNeverBegin(t *testing.T) {
	for name, end := range map[string]func(*lateReceiver){
		"sealed":    func(l *lateReceiver) { l.steps[1].Seal(l.now) },
		"aborted":   func(l *lateReceiver) { l.steps[1].Abort(l.now, "no") },
		"closed":    func(l *lateReceiver) { l.jobs[1].Leave(l.now); l.jobs[1].Close() },
		"restarted": func(l *lateReceiver) { l.sites[1] = l.start(1, 2, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLateReceiver(t, 64)
			end(l)
			l.until(5*time.Second, "releasing the chunks", l.sites[0].Quiet)
		})
	}
}

package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

func (r *rig) transit(chunks int, flags wire.Flags) {
	for range chunks {
		f := chunk(wire.Bulk, 0, 0, here, 2)
		f.Set(flags)
		r.FromLane(r.now, 0, f)
	}
}

func TestPatientChunksWaitLongerAndThenBounce(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	r.transit(100, wire.Patient)
	o.tick(r.now.Add(wire.Patience))
	if bounced := r.drain(0)[wire.KindBounce]; bounced != 0 || !o.Report(r.now, lane.State{Up: true}).Crowded {
		t.Errorf("%d have bounced, or the lane is not told that it is crowded", bounced)
	}
	o.tick(r.now.Add(wire.Patience + time.Millisecond))
	if bounced := r.drain(0)[wire.KindBounce]; bounced != 100 || r.Stats().Queued != 0 || o.Report(r.now, lane.State{Up: true}).Crowded {
		t.Errorf("%d have bounced, and %d bytes are left", bounced, r.Stats().Queued)
	}
}

func TestOtherChunksTakeTurnsWithPatientOnes(t *testing.T) {
	r := newRig(t)
	r.transit(100, wire.Patient)
	r.transit(20, 0)
	others := 0
	for range 10 * (1 + sidingWeight) {
		if !r.Outlet(2).Next(r.now, false).Has(wire.Patient) {
			others++
		}
	}
	if bounced := r.drain(0)[wire.KindBounce]; others != 10 || bounced != 0 {
		t.Errorf("%d others have gone, and %d have bounced", others, bounced)
	}
}

func TestASidingIsBoundedAndEmptiesWhenItsLaneGoesDown(t *testing.T) {
	const chunks = 1000
	r := newRig(t)
	r.transit(chunks, wire.Patient)
	if queued := r.Stats().Queued; queued > 2*maxQueued {
		t.Errorf("it holds %d bytes", queued)
	}
	r.setLane(2, false)
	if bounced := r.drain(0)[wire.KindBounce]; bounced != chunks || r.Stats().Queued != 0 {
		t.Errorf("%d have bounced, and %d bytes are left", bounced, r.Stats().Queued)
	}
}

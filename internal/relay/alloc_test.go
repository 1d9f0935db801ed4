//go:build !race

package relay

import (
	"testing"

	"github.com/braid-net/braid/internal/proto/wire"
)

// The race detector makes pools forget, so this file is built without it.
func TestForwardingAllocatesNothing(t *testing.T) {
	r := newRig(t)
	outbound, through, inbound := chunk(wire.Collective, 0, here, 2), chunk(wire.Bulk, 0, 0, here, 2), chunk(wire.Bulk, 0, 0, here)
	allocs := testing.AllocsPerRun(1000, func() {
		r.FromClient(r.now, r.clients[Host], outbound.Clone())
		r.FromLane(r.now, 0, through.Clone())
		r.FromLane(r.now, 0, inbound.Clone())
		r.drain(2)
	})
	if allocs > 0 || r.Stats().Dropped != [Drops]uint64{} {
		t.Errorf("%v allocations for three chunks; dropped %v", allocs, r.Stats().Dropped)
	}
}

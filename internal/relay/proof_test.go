package relay

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/uplink"
)

func TestProofBoundsATrunkByWhatItCarried(t *testing.T) {
	var p proof
	now := time.Unix(1e9, 0)
	for _, phase := range []struct {
		name   string
		length time.Duration
		trunk  mesh.Link
		want   float64
	}{
		{"nothing is known", time.Second, mesh.Link{}, 0},
		{"one lane probes", time.Second, mesh.Link{Width: 1, Capacity: 100}, unprovenLanes * 100},
		{"ten lanes each find the whole link", time.Second, mesh.Link{Width: 10, Capacity: 1000}, unprovenLanes * 100},
		{"it is filled", time.Second, mesh.Link{Width: 10, Capacity: 200, Rate: 200, Full: true}, loadedHeadroom * 200},
		{"it rests", time.Second, mesh.Link{Width: 10, Capacity: 1000}, headroom * 200},
		{"a burst passes a shaper", uplink.BusyPeriod, mesh.Link{Width: 10, Capacity: 1000, Rate: 1000}, loadedHeadroom * 200},
		{"it slumps", time.Second, mesh.Link{Width: 10, Capacity: 20, Rate: 20, Full: true}, headroom * 200},
		{"it grows a little", time.Second, mesh.Link{Width: 10, Capacity: 250, Rate: 250}, loadedHeadroom * 250},
		{"it outgrows what filled it", time.Second, mesh.Link{Width: 10, Capacity: 400, Rate: 400}, unprovenLanes * 400},
		{"it is filled again", time.Second, mesh.Link{Width: 10, Capacity: 400, Rate: 400, Full: true}, loadedHeadroom * 400},
	} {
		for range phase.length / uplink.BusyPeriod {
			now = now.Add(uplink.BusyPeriod)
			p.observe(now, phase.trunk)
		}
		if got := p.bound(); math.Abs(got-phase.want) > phase.want/100 {
			t.Errorf("%s: bound is %.0f, want %.0f", phase.name, got, phase.want)
		}
	}
}

// A probe can fill a trunk that carries only gossip. The bound also limits
// probes, so if it then fell to a few times that trickle it would stay there.
func TestATrickleDoesNotBoundATrunkBelowWhatOneLaneFound(t *testing.T) {
	const alone = 1e6
	var p proof
	now := time.Unix(1e9, 0)
	for _, trunk := range []mesh.Link{
		{Width: 1, Capacity: alone},
		{Width: 2, Capacity: alone, Rate: 1000, Full: true},
		{Width: 2, Capacity: alone, Rate: 3000},
		{Width: 2, Capacity: alone},
	} {
		for range time.Second / uplink.BusyPeriod {
			now = now.Add(uplink.BusyPeriod)
			if p.observe(now, trunk); p.bound() < alone {
				t.Fatalf("at %+v the bound is %v", trunk, p.bound())
			}
		}
	}
}

package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lane"
	"github.com/braid-net/braid/internal/mesh"
)

func TestALaneAdoptsNoCapacityThatNoneCouldHaveMeasured(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6}, now).outlets[1]
	if o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 1e-37}, 0); o.advice.Shares != 0 {
		t.Errorf("it adopted %v", o.advice.Share)
	}
	if o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 3000}, 0); o.advice.Share != 3000 {
		t.Errorf("it adopted %v of a slow link", o.advice.Share)
	}
}

// A lane pays for each packet at the rate then allowed, so a moment
// under a cap of a few bytes a second would silence it for minutes.
func TestADamagedCapacityDoesNotCapALane(t *testing.T) {
	now := time.Unix(1e9, 0)
	for found, want := range map[float64]float64{2: 0, 3000: 0, 1e6: 1e6} {
		o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6}, now).outlets[1]
		o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: found}, 0)
		o.follow(now, mesh.Link{Up: true, Width: unprovenLanes, Capacity: 3e6}, 0)
		if got := o.Report(now, lane.State{}).Cap; got != want {
			t.Errorf("after one lane found %v the cap is %v, not %v", found, got, want)
		}
	}
}

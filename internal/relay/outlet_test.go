package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/mesh"
)

func TestALaneAdoptsNoCapacityThatNoneCouldHaveMeasured(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6}, now).outlets[1]
	if o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 1e-37}, 0); o.advice.Adoptions != 0 {
		t.Errorf("it adopted %v", o.advice.Capacity)
	}
	if o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 3000}, 0); o.advice.Capacity != 3000 {
		t.Errorf("it adopted %v of a slow link", o.advice.Capacity)
	}
}

package rate

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const tablePeriod = 50 * time.Millisecond

// believed returns what the trunk makes of ten lanes that each claim far too much.
func believed(t *Trunk) float64 {
	return t.Sum(slices.Repeat([]mesh.Link{{Capacity: 1e9}}, 10)).Capacity
}

func TestATrunkIsBoundedByWhatItCarried(t *testing.T) {
	var trunk Trunk
	now := time.Unix(1e9, 0)
	for _, phase := range []struct {
		name   string
		length time.Duration
		link   mesh.Link
		want   float64
	}{
		{"nothing is known", time.Second, mesh.Link{}, 10e9},
		{"one lane probes", time.Second, mesh.Link{Width: 1, Capacity: 100}, lanesUnproven * 100},
		{"ten lanes each find the whole link", time.Second, mesh.Link{Width: 10, Capacity: 1000}, lanesUnproven * 100},
		{"gossip trickles through", time.Second, mesh.Link{Width: 10, Capacity: 100, Rate: 1, Full: true}, lanesUnproven * 100},
		{"it is filled", time.Second, mesh.Link{Width: 10, Capacity: 200, Rate: 200, Full: true}, carriedHeadroom * 200},
		{"it rests", time.Second, mesh.Link{Width: 10, Capacity: 1000}, carriedHeadroom * 200},
		{"a burst passes a shaper", tablePeriod, mesh.Link{Width: 10, Capacity: 1000, Rate: 1000}, carriedHeadroom * 200},
		{"it slumps", time.Second, mesh.Link{Width: 10, Capacity: 20, Rate: 20, Full: true}, carriedHeadroom * 200},
		{"it grows", time.Second, mesh.Link{Width: 10, Capacity: 400, Rate: 400}, carriedHeadroom * 400},
		{"it rests for long", 3 * carriedMemory, mesh.Link{Width: 10, Capacity: 1000}, lanesUnproven * 100},
	} {
		for range phase.length / tablePeriod {
			now = now.Add(tablePeriod)
			trunk.Observe(now, phase.link)
		}
		if got := believed(&trunk); math.Abs(got-phase.want) > phase.want/100 {
			t.Errorf("%s: it is believed up to %.0f, want %.0f", phase.name, got, phase.want)
		}
	}
	if got := trunk.Sum([]mesh.Link{{Capacity: 5000}}).Capacity; got != 5000 {
		t.Errorf("one lane that finds 5000 is believed up to %.0f", got)
	}
}

func TestATrunkIsSharedIfHalfItsLanesSaySo(t *testing.T) {
	shared, own := mesh.Link{Capacity: 10, Whole: 20}, mesh.Link{Capacity: 10}
	var trunk Trunk
	if got := trunk.Sum([]mesh.Link{shared, own}); got.Capacity != 20 || got.Whole != 30 {
		t.Errorf("one lane of two: %+v", got)
	}
	if got := trunk.Sum([]mesh.Link{shared, own, own}); got.Shared() {
		t.Errorf("one lane of three: %+v", got)
	}
}

package rate_test

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

func TestASlotWithOnlyAProbeOfTheMTULeavesTheRateANumber(t *testing.T) {
	const capacity, queue = 1e6, 40 * time.Millisecond
	l := rate.NewLink(mesh.Link{Up: true, Capacity: capacity, Whole: 2 * capacity}, new(rate.Budget)) // tenants fill it
	const first = 1_000_000
	for n := int64(first); n < first+40; n++ {
		clock := time.Duration(n) * mesh.SlotTime
		last := mesh.Slot{Number: n - 1, Sent: capacity * mesh.SlotTime.Seconds() * (0.5 + float64((n-1)%2)), Timed: true, Queue: queue}
		if n-1 == first+20 {
			last.Sent = 0 // as Sender.Receive reports a sentProbe: Meter.Time, and no Meter.Count
		}
		if n > first {
			l.Take(clock, []mesh.Slot{last})
		}
		l.Learn(rate.Trunk{Clock: clock, Through: n, RTT: 40 * time.Millisecond, Busy: true})
		if pace := l.Pace(1); math.IsNaN(pace.Rate) {
			t.Fatalf("after %d slots the rate is NaN", n-first)
		}
	}
}

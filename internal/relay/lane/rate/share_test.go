package rate_test

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

func TestAnEmptyHalfOfAPulseLeavesTheRateANumber(t *testing.T) {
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

func TestALinkIsStillProbedAfterTheClockStepsBack(t *testing.T) {
	l := rate.NewLink(mesh.Link{Up: true, Capacity: 20e3}, new(rate.Budget))
	probes := func(from int64) (count int) {
		var last int64
		for n := from; n < from+int64(time.Minute/mesh.SlotTime); n++ {
			l.Learn(rate.Trunk{Clock: time.Duration(n) * mesh.SlotTime, Through: n, RTT: 40 * time.Millisecond, Busy: true})
			if slot := l.Pace(1).Probe.Slot; slot != last && slot > n && slot < n+100 {
				last, count = slot, count+1
			}
		}
		return count
	}
	if before, after := probes(2_000_000), probes(1_000_000); before == 0 || after == 0 {
		t.Errorf("%d probes in the minute before, and %d in the minute after", before, after)
	}
}

package load

import (
	"math"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// settle weighs the same loads for a while, at a site that sends and receives at the given rates.
func settle(loads []mesh.RelayLoad, out, in float64) (row *mesh.Row, limit mesh.Uplink) {
	var b Balance
	table := mesh.NewTable(2)
	table[0].Age, table[0].Links[1] = 0, mesh.Link{Up: true, Rate: out}
	table[1].Age, table[1].Links[0] = 0, mesh.Link{Up: true, Rate: in}
	for i := range 100 {
		table[0].Loads, limit = b.Weigh(time.Unix(1e9, int64(i)*4e7), loads, table, 0)
	}
	return &table[0], limit
}

func relays(rate float64, capacities ...float64) (loads []mesh.RelayLoad) {
	for id, capacity := range capacities {
		loads = append(loads, mesh.RelayLoad{ID: uint8(id), Rate: mesh.Lesser(rate, capacity), Capacity: capacity})
	}
	return loads
}

func near(a, b float64) bool { return math.Abs(a-b) <= 0.02*b }

func TestRelaysAreWeighedByCapacity(t *testing.T) {
	for name, c := range map[string]struct {
		loads   []mesh.RelayLoad
		weights []float64
		total   float64
	}{
		"none has been full": {relays(1e8, 0, 0, 0, 0), []float64{1, 1, 1, 1}, 0},
		"all are alike":      {relays(1e8, 9e7, 1e8, 1.1e8, 1e8), []float64{1, 1, 1, 1}, 4e8},
		"they differ":        {relays(1e8, 3e7, 6e7, 1e8, 1e8), []float64{0.4, 0.8, 1, 1}, 2.9e8},
		"most have been":     {relays(5e7, 1e8, 1e8, 1e8, 0), []float64{1, 1, 1, 1}, 4e8},
		"only one has been":  {relays(1e8, 9e7, 0, 0, 0), []float64{0.4, 1, 1, 1}, 0},
		"one crawls":         {relays(1e8, 1e6, 0, 0, 0), []float64{mesh.LeastWeight, 1, 1, 1}, 0},
	} {
		row, limit := settle(c.loads, 2e8, 2e8)
		for id, want := range c.weights {
			if got := row.RelayLoad(uint8(id)).Weight(); !near(got, want) {
				t.Errorf("%s: relay %d has a weight of %.2f, want %.2f", name, id, got, want)
			}
		}
		if half := useShare * c.total / 2; !near(limit.Out, half) || !near(limit.In, half) {
			t.Errorf("%s: the limit is %+v, want %.3g each way", name, limit, half)
		}
	}
}

func TestOneDirectionGetsWhatTheOtherLeaves(t *testing.T) {
	if _, limit := settle(relays(1e8, 1e8, 1e8), 1.9e8, 0); !near(limit.Out, useShare*2e8) || !near(limit.In, useShare*1e8) {
		t.Errorf("the limit is %+v", limit)
	}
}

func TestALongListKeepsTheWeakest(t *testing.T) {
	got := Worst([]mesh.RelayLoad{{ID: 0}, {ID: 1, Queue: time.Second}, {ID: 2}, {ID: 3, Spared: 0.5}}, 2)
	if len(got) != 2 || got[0].ID != 3 || got[1].ID != 1 {
		t.Errorf("it keeps %+v", got)
	}
}

func TestAShortageIsToldOnlyWhileItLasts(t *testing.T) {
	var s Shortages
	now, limit := time.Unix(1e9, 0), mesh.Uplink{Out: 1, In: 1}
	loads := []mesh.RelayLoad{{ID: 0, Rate: 1e8, Capacity: 1e8}, {ID: 1, Rate: 3e7, Capacity: 3e7, Spared: 0.6}}
	pass := func(span time.Duration, busy, told bool) {
		t.Helper()
		var weak []mesh.RelayLoad
		var full bool
		for end := now.Add(span); now.Before(end); now = now.Add(40 * time.Millisecond) {
			weak, full = s.Review(now, loads, limit, len(loads), busy)
		}
		if full != told || (len(weak) == 1 && weak[0].ID == 1) != told {
			t.Errorf("after %v more: full %v, weak %+v", span, full, weak)
		}
	}
	pass(confirmTime/2, true, false)
	pass(confirmTime, true, true)
	loads[0].Rate, loads[1].Rate = 0, 0
	pass(shortageLife/2, false, true)
	pass(shortageLife, false, false)
}

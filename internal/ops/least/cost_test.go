package least

import (
	"math"
	"testing"
)

// Of a byte's six edges among four like sites, the free links carry 2 in the least time, 3 in half as long again, and at most 4.
func TestTimeBuysFreeLinks(t *testing.T) {
	n, work := mesh(1e9, "a", "b", "c", "d"), AllReduce{Sites: []int{0, 1, 2, 3}, Bytes: 1e9}
	if cost := Cost(n, work, 1); cost != 0 {
		t.Errorf("with no prices it costs %v", cost)
	}
	for i, l := range n.Links {
		if l.From/2 != l.To/2 {
			n.Links[i].Price = 0.1
		}
	}
	for slowdown, want := range map[float64]float64{0: 0.4, 0.5: 0.3, 1: 0.2, 9: 0.2} {
		if cost := Cost(n, work, slowdown); math.Abs(cost/want-1) > 0.01 {
			t.Errorf("with a slowdown of %v it costs %.4f, and not %v", slowdown, cost, want)
		}
	}
	// One link of three is free, and each of the two detours crosses twice.
	for slowdown, want := range map[float64]float64{0: 0.4 / 3, 0.5: 0.1, 2.1: 0} {
		if cost := Cost(n, Streams{{0, 1, 1e9}}, slowdown); math.Abs(cost-want) > 0.002 {
			t.Errorf("with a slowdown of %v a stream costs %.4f, and not %.4f", slowdown, cost, want)
		}
	}
}

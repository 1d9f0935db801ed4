package planner

import (
	"slices"
	"testing"
	"time"
)

func TestALinkThatBlinksIsSparedOnlyWhileOthersCanTakeItsWork(t *testing.T) {
	for _, c := range []struct {
		name         string
		sites, falls int
		calm         time.Duration
		spared       bool
	}{
		{"it blinks", 3, 3, 0, true},
		{"it was cut once", 3, 1, 0, false},
		{"it has stopped", 3, 3, 20 * time.Second, false},
		{"it is the only one", 2, 3, 0, false},
	} {
		var b blinks
		now := time.Unix(0, 0)
		look := func(after time.Duration, up bool) float64 {
			links := c.sites * c.sites
			net := &network{sites: c.sites, up: make([]bool, links), capacity: slices.Repeat([]float64{1}, links)}
			for l := range net.up {
				net.up[l] = l/c.sites != l%c.sites && (up || l != net.link(0, 1))
			}
			now = now.Add(after)
			b.discount(now, net)
			return net.capacity[net.link(0, 1)]
		}
		for range c.falls {
			look(300*time.Millisecond, true)
			look(700*time.Millisecond, false)
		}
		if capacity := look(c.calm, true); (capacity < 1) != c.spared {
			t.Errorf("%s, and is planned at %v of its capacity", c.name, capacity)
		}
	}
}

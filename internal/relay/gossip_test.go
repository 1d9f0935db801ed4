package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/uplink"
)

func TestGossipTakesLittleOfASlowLink(t *testing.T) {
	const size, span = 250, 100 * time.Second
	for _, c := range []struct {
		capacity    float64
		period      time.Duration
		least, most int // tables a second
	}{
		{0, uplink.BusyPeriod, 25, 25},
		{1e6, uplink.BusyPeriod, 25, 25},
		{10e3, uplink.BusyPeriod, 3, 4},
		{100, uplink.BusyPeriod, 2, 4},
		{100, uplink.IdlePeriod, 2, 2},
	} {
		var budget gossipBudget
		start, sent := time.Unix(1e9, 0), 0
		for now := start; now.Sub(start) < span; now = now.Add(c.period) {
			allowed := budget.spend(now, size, c.capacity)
			if allowed {
				sent++
			}
		}
		if rate := sent / int(span.Seconds()); rate < c.least || rate > c.most {
			t.Errorf("%+v: %d tables a second", c, rate)
		}
	}
}

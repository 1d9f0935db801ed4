package udp

import (
	"fmt"
	"testing"
	"time"
)

func TestARiseIsFoundWithinAFewRoundTrips(t *testing.T) {
	for _, lanes := range []int{1, 4} {
		for _, rtt := range []time.Duration{30 * ms, 90 * ms, 180 * ms} {
			t.Run(fmt.Sprint(lanes, " lanes ", rtt), func(t *testing.T) {
				l := newLink(t, 24*mbit, rtt)
				busyTrunk(l, lanes, 0)
				l.rate *= 8
				l.run(4*rtt + 600*ms)
				if believed := l.lead.trunk.Capacity / l.rate; believed < 0.7 || believed > 1.3 {
					t.Errorf("it is believed to carry %.2f of what it does", believed)
				}
				if got := l.run(2 * time.Second); got.overflowShare() > 0.02 {
					t.Errorf("%.3f of its bytes overflow", got.overflowShare())
				}
			})
		}
	}
}

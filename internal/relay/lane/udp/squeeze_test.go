package udp

import (
	"fmt"
	"testing"
	"time"
)

// The buffer holds as many bytes as before, so a third of a second passes before any packet is known to be lost.
func TestAFallIsBelievedBeforeItsQueueHasBeenCrossed(t *testing.T) {
	for _, lanes := range []int{1, 4} {
		for _, rtt := range []time.Duration{30 * ms, 90 * ms, 180 * ms} {
			t.Run(fmt.Sprint(lanes, " lanes ", rtt), func(t *testing.T) {
				const left = 0.15
				l := newLink(t, 100*mbit, rtt)
				l.buffer = 50 * ms
				busyTrunk(l, lanes, 0)
				before := l.rate
				l.rate, l.buffer = left*before, seconds(l.buffer.Seconds()/left)
				offered := l.run(rtt + 170*ms).offered
				if believed := l.lead.trunk.Capacity / l.rate; believed < 0.6 || believed > 1.6 {
					t.Errorf("it is believed to carry %.2f times what it does", believed)
				}
				offered += l.run(200 * ms).offered
				if blind := seconds(float64(offered) / before); blind > rtt+130*ms {
					t.Errorf("the lanes sent %v of the old rate", blind)
				}
				for range 100 {
					l.run(20 * ms)
					if l.lead.trunk.Whole != 0 {
						t.Fatal("its own queue has passed for tenants'")
					}
				}
				wantFull(t, l, l.run(2*time.Second), l.rate, 0.85)
			})
		}
	}
}

func TestAReceiverThatKeepsStallingDoesNotSqueezeALink(t *testing.T) {
	l := newLink(t, 100*mbit, 60*ms)
	busyTrunk(l, 1, 0)
	for range 100 {
		l.stalled = l.now + time.Duration(l.rand.Float64()*float64(60*ms))
		l.run(100 * ms)
		if believed := l.lead.trunk.Capacity / l.rate; believed < 0.5 {
			t.Fatalf("at %v it is believed to carry %.2f of what it does", l.now, believed)
		}
	}
}

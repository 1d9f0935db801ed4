package udp

import (
	"fmt"
	"testing"
	"time"
)

func eachTrunk(t *testing.T, rate float64, test func(t *testing.T, l *link, rtt time.Duration)) {
	for _, lanes := range []int{1, 4} {
		for _, rtt := range []time.Duration{30 * ms, 90 * ms, 180 * ms} {
			t.Run(fmt.Sprint(lanes, " lanes ", rtt), func(t *testing.T) {
				l := newLink(t, rate, rtt)
				busyTrunk(l, lanes, 0)
				test(t, l, rtt)
			})
		}
	}
}

func wantRiseFound(t *testing.T, l *link, within time.Duration) {
	t.Helper()
	got := l.run(within)
	if believed := l.lead.trunk.Capacity / l.rate; believed < 0.7 || believed > 1.3 {
		t.Errorf("after %v it is believed to carry %.2f of what it does", got.span, believed)
	}
	if got := l.run(2 * time.Second); got.overflowShare() > 0.01 {
		t.Errorf("%.3f of its bytes overflow", got.overflowShare())
	}
}

func TestALinkThatComesBackIsFoundInAFewRoundTrips(t *testing.T) {
	eachTrunk(t, 80*mbit, func(t *testing.T, l *link, rtt time.Duration) {
		const left = 0.15
		rate, buffer := l.rate, l.buffer
		l.rate, l.buffer = left*rate, seconds(buffer.Seconds()/left)
		l.run(3 * time.Second)
		l.rate, l.buffer = rate, buffer
		wantRiseFound(t, l, 4*rtt+400*ms) // two, unless a probe has just found it low
	})
}

func TestALinkThatHasNeverBeenFastIsFoundToBe(t *testing.T) {
	eachTrunk(t, 24*mbit, func(t *testing.T, l *link, rtt time.Duration) {
		l.rate *= 8
		wantRiseFound(t, l, 5*rtt+600*ms)
	})
}

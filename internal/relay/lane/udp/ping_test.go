package udp

import (
	"testing"
	"time"
)

func TestOneLostPingDoesNotTakeALongLaneDown(t *testing.T) {
	for _, rtt := range []time.Duration{240 * ms, 300 * ms, 600 * ms} {
		l := newLink(t, 100*mbit, rtt)
		f := l.addFlow()
		for range 10 {
			l.run(5 * time.Second)
			l.lose = func([]byte) bool {
				l.lose = nil
				return true
			}
		}
		if f.downs > 0 {
			t.Errorf("with a round trip of %v it went down %d times", rtt, f.downs)
		}
	}
}

func TestIdleLanesDoNotFillACollapsedLink(t *testing.T) {
	l := newLink(t, 16*mbit, 40*ms)
	for range 16 {
		l.addFlow()
	}
	l.run(10 * time.Second)
	l.rate, l.buffer = 10e3, 30*time.Second
	l.free = l.now + 2*time.Second
	if got := l.run(20 * time.Second); got.meanQueue() > 3*time.Second {
		t.Errorf("a queue of 2 s has grown to a mean of %v", got.meanQueue())
	}
}

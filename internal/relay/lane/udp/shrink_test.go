package udp

import (
	"testing"
	"time"
)

func TestALinkThatShrinksUnderHalfALoadIsSoonBelieved(t *testing.T) {
	l := newLink(t, 400*mbit, 60*ms)
	f := busyLane(l)
	f.backlog = 0
	halfLoad := func(span time.Duration) {
		for range span / (5 * ms) {
			f.offer(2)
			l.run(5 * ms)
		}
	}
	halfLoad(time.Second)
	l.rate, l.buffer = 100*mbit, 200*ms
	halfLoad(400 * ms)
	if believed := l.lead.trunk.Capacity; believed > 1.5*l.rate || believed < 0.7*l.rate {
		t.Errorf("a link of 100 Mbit/s is believed to carry %.0f", believed/mbit)
	}
}

func TestALongLinkThatWasNearlyFullDoesNotOverflowWhenWorkGrows(t *testing.T) {
	l := newLink(t, 100*mbit, 170*ms)
	l.buffer = 50 * ms
	f := busyLane(l)
	f.backlog = 0
	for range 400 {
		f.offer(1)
		l.run(5 * ms)
	}
	f.offer(endless)
	if got := l.run(time.Second); got.overflow > 0 {
		t.Errorf("%.1f%% overflowed", 100*got.overflowShare())
	}
}

func TestALaneDoesNotSpendSecondsOnRepairsAfterItsLinkShrinks(t *testing.T) {
	l := newLink(t, 200*mbit, 120*ms)
	f := busyLane(l)
	l.rate, l.buffer = 40*mbit, 250*ms
	var longest time.Duration
	l.run(600 * ms)
	for range 100 {
		l.run(20 * ms)
		longest = max(longest, seconds(float64(f.sender.repairs.Len()*l.mtu)/l.rate))
	}
	if longest > 500*ms {
		t.Errorf("the lane had %v of repairs to send", longest)
	}
	f.backlog = 0
	l.run(5 * time.Second)
	f.wantAll(2)
}

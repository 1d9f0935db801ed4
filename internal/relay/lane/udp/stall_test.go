package udp

import (
	"fmt"
	"testing"
	"time"
)

func TestAStalledReceiverIsNotTakenForACollapsedLink(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 40*mbit, rtt)
		l.loss = 0.005
		f := busyLane(l)
		for _, stall := range []time.Duration{80 * ms, 200 * ms, 700 * ms, 1400 * ms, 5 * time.Second} {
			l.stalled = l.now + stall
			l.run(stall)
			for range 100 {
				l.run(10 * ms)
				if l.lead.trunk.Capacity < l.best(l.rate)/2 {
					t.Fatalf("after a stall of %v it reports %+v", stall, f.state)
				}
			}
			wantFull(t, l, l.run(2*time.Second), l.rate, 0.85)
		}
	})
}

func TestALaneGoesDownThoughItsLastAnswersTookAMinute(t *testing.T) {
	l := newLink(t, 40*mbit, 30*ms)
	f := busyLane(l)
	l.stalled = l.now + time.Minute
	l.run(time.Minute + 16*ms)
	l.loss = 1
	l.run(2 * time.Second)
	if f.state.Up {
		t.Errorf("two seconds after the cut it reports %+v", f.state)
	}
}

func TestALaneGoesDownThoughItsMachineKeepsStalling(t *testing.T) {
	l := newLink(t, 40*mbit, 30*ms)
	f := l.addFlow()
	l.run(2 * time.Second)
	l.jitter = time.Hour // so that it runs only when woken
	stutter := func() {
		for range 15 {
			l.run(200 * ms)
			f.wake()
		}
	}
	stutter()
	if f.downs > 0 {
		t.Fatalf("it went down %d times on a working link", f.downs)
	}
	l.loss = 1
	stutter()
	if f.state.Up {
		t.Errorf("three seconds after the cut it reports %+v", f.state)
	}
}

func TestALinkThatReallyCollapsesIsMeasuredAndSeenToRecover(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 40*mbit, rtt)
		f := busyLane(l)
		l.rate, l.buffer = 0.2*mbit, time.Second
		l.run(15 * time.Second)
		if l.lead.trunk.Capacity > 2*l.rate {
			t.Fatalf("on a link of %v bytes a second it reports %+v", l.rate, f.state)
		}
		f.backlog, f.returned = 0, nil // as a plan would, which leaves only probes to find out
		for l.run(10 * time.Second); f.sender.held > 0; {
			l.run(10 * time.Second)
		}
		l.rate = 40 * mbit
		l.lead.busy = true
		l.run(4 * 350 * ms)
		if l.lead.trunk.Capacity < l.best(l.rate)/2 {
			t.Errorf("after the link's return it reports %+v", f.state)
		}
	})
}

// Heavy loss, or a damaged row of the table, can leave a lane believing in the least of rates.
func TestALaneAtTheLeastRateFindsItsLinkAgain(t *testing.T) {
	for _, chatter := range []int{0, 1, 2, 4} {
		t.Run(fmt.Sprint(chatter, " control frames at a time"), func(t *testing.T) {
			eachRTT(t, func(t *testing.T, rtt time.Duration) {
				l := newLink(t, 16*mbit, rtt)
				f := busyLane(l)
				f.backlog = 0
				ask := func(times int) { // while some site has work
					l.lead.busy = true
					for range times {
						f.chatter += chatter
						f.wake()
						l.run(350 * ms)
					}
				}
				ask(6)
				l.lead.trunk.Capacity, l.lead.link = 1e-37, nil // a new lead
				ask(40)
				if l.lead.trunk.Capacity < l.best(l.rate)/4 {
					t.Errorf("after 14 s it reports %+v", f.state)
				}
			})
		})
	}
}

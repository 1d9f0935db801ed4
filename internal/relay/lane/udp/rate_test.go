package udp

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// eachRTT runs a test on a short, a middling and a long link.
func eachRTT(t *testing.T, test func(t *testing.T, rtt time.Duration)) {
	if testing.Short() {
		t.Skip("minutes under the race detector, which has nothing to find in one goroutine")
	}
	for _, rtt := range []time.Duration{30 * ms, 100 * ms, 180 * ms} {
		t.Run(rtt.String(), func(t *testing.T) {
			t.Parallel()
			test(t, rtt)
		})
	}
}

// busyLane returns a lane that has filled its link for some seconds.
func busyLane(l *link) *flow {
	f := l.addFlow()
	f.offer(endless)
	l.run(4 * time.Second)
	return f
}

// wantFull checks that a run delivered the given share of what rate can carry, and overflowed little.
func wantFull(t *testing.T, l *link, got tally, rate, share float64) {
	t.Helper()
	report := t.Logf
	if got.goodput() < share*l.best(rate) || got.overflowShare() > 0.03 {
		report = t.Errorf
	}
	report("at %v: %.1f%% of the best (want %.0f%%), %.1f%% overflow, queue %v",
		l.now, 100*got.goodput()/l.best(rate), 100*share, 100*got.overflowShare(), got.meanQueue().Round(ms))
}

func wantShortQueue(t *testing.T, got tally) {
	t.Helper()
	if got.meanQueue() > 50*ms {
		t.Errorf("packets queue for %v", got.meanQueue())
	}
}

func TestFillsALossyLink(t *testing.T) {
	for _, loss := range []float64{0, 0.02, 0.1} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			eachRTT(t, func(t *testing.T, rtt time.Duration) {
				l := newLink(t, 100*mbit, rtt)
				l.loss = loss
				f := busyLane(l)
				got := l.run(6 * time.Second)
				wantFull(t, l, got, l.rate, 0.94-loss/2)
				wantShortQueue(t, got)
				if s := l.lead.trunk; s.Loss < 0.7*loss || s.Loss > 1.3*loss+0.002 || (f.state.RTT-rtt).Abs() > 3*ms || f.downs > 0 ||
					s.Capacity < 0.9*l.best(l.rate) || s.Capacity > 1.1*l.best(l.rate) {
					t.Errorf("it reports %+v, and went down %d times", s, f.downs)
				}
			})
		})
	}
}

func TestFollowsCapacityDownAndUp(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 200*mbit, rtt)
		l.loss = 0.01
		f := busyLane(l)
		for _, rate := range []float64{100, 20, 200, 400} {
			l.rate = rate * mbit
			settling := l.run(2 * time.Second)
			t.Logf("settling at %v Mbit/s: %.0f%%, %.1f%% overflow", rate, 100*settling.goodput()/l.best(l.rate), 100*settling.overflowShare())
			got := l.run(3 * time.Second)
			wantFull(t, l, got, l.rate, 0.9)
			wantShortQueue(t, got)
		}
		if f.downs > 0 {
			t.Errorf("the lane went down %d times", f.downs)
		}
	})
}

func TestTakesOnlyWhatIsSpareIfToldTo(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 100*mbit, rtt)
		l.loss = 0.005
		busyLane(l)
		l.lead.policy.Share = mesh.SpareShare
		for _, share := range []float64{0.5, 0.8, 0} {
			l.tenant = share * l.rate
			l.run(3 * time.Second)
			got := l.run(10 * time.Second)
			wantFull(t, l, got, l.rate-l.tenant, 0.85)
			wantShortQueue(t, got)
			if got.tenantPassed < got.tenantOffered*99/100 {
				t.Errorf("the tenant got %d packets of %d through", got.tenantPassed, got.tenantOffered)
			}
		}
	})
}

func TestFindsALimitThatBuildsNoQueue(t *testing.T) {
	for name, limit := range map[string]func(*link){
		"policer":       func(l *link) { l.policer, l.rate = l.rate, 10*l.rate },
		"shallow queue": func(l *link) { l.buffer = 5 * ms },
		"short queue":   func(l *link) { l.buffer = 12 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			eachRTT(t, func(t *testing.T, rtt time.Duration) {
				l := newLink(t, 100*mbit, rtt)
				l.loss = 0.005
				limit(l)
				busyLane(l)
				wantFull(t, l, l.run(20*time.Second), 100*mbit, 0.85)
			})
		})
	}
}

func TestFollowsARouteThatChangesLength(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 100*mbit, rtt)
		l.loss = 0.01
		f := busyLane(l)
		for _, by := range []time.Duration{20 * ms, 60 * ms, -80 * ms} {
			l.delay += by
			l.run(4 * time.Second)
			got := l.run(8 * time.Second)
			wantFull(t, l, got, l.rate, 0.9)
			wantShortQueue(t, got)
			if (f.state.RTT - 2*l.delay).Abs() > 25*ms {
				t.Errorf("it reports a round trip of %v, want %v", f.state.RTT, 2*l.delay)
			}
		}
	})
}

func TestAnIdleLaneLearnsALongerRoute(t *testing.T) {
	l := newLink(t, 100*mbit, 30*ms)
	f := l.addFlow()
	l.run(5 * time.Second)
	l.delay = 200 * ms
	l.run(15 * time.Second)
	f.downs = 0
	l.run(time.Minute)
	if f.downs > 0 || (f.state.RTT-2*l.delay).Abs() > 5*ms {
		t.Errorf("it reports a round trip of %v, and went down %d more times", f.state.RTT, f.downs)
	}
}

func TestABurstOfLossIsSoonForgotten(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 100*mbit, rtt)
		busyLane(l)
		for range 3 {
			l.loss = 0.5
			l.run(100 * ms)
			l.loss = 0.01
			l.run(time.Second)
			wantFull(t, l, l.run(2*time.Second), l.rate, 0.9)
		}
	})
}

func TestDriftingClocksDoNoHarm(t *testing.T) {
	for _, drift := range []float64{500e-6, -500e-6} {
		t.Run(fmt.Sprint(drift), func(t *testing.T) {
			t.Parallel()
			l := newLink(t, 20*mbit, 100*ms)
			l.loss, l.drift = 0.01, drift
			f := busyLane(l)
			l.run(2 * time.Minute)
			got := l.run(5 * time.Second)
			wantFull(t, l, got, l.rate, 0.9)
			wantShortQueue(t, got)
			f.offer(0)
			l.run(time.Hour)
			f.offer(endless)
			wantFull(t, l, l.run(3*time.Second), l.rate, 0.85)
		})
	}
}

func TestFortyLanesShareOneLink(t *testing.T) {
	// Lanes that join a busy link have never seen it empty, and take its queue for the floor.
	for name, settle := range map[string]time.Duration{"together": 10 * time.Second, "one by one": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			eachRTT(t, func(t *testing.T, rtt time.Duration) {
				l := newLink(t, 200*mbit, rtt)
				l.loss = 0.01
				for range 40 {
					if f := l.addFlow(); name == "one by one" {
						f.offer(endless)
					}
					l.run(50 * ms)
				}
				for _, f := range l.flows {
					f.offer(endless)
				}
				l.run(settle)
				got := l.run(4 * time.Second)
				wantFull(t, l, got, l.rate, 0.9)
				wantShortQueue(t, got)
				var squares float64
				for _, f := range l.flows {
					squares += float64(f.bytes) * float64(f.bytes)
				}
				fairness := float64(got.delivered) * float64(got.delivered) / 40 / squares
				t.Logf("Jain's index %.2f", fairness)
				if fairness < 0.7 {
					t.Fail()
				}
			})
		})
	}
}

func TestStartsAtFullSpeedAfterIdling(t *testing.T) {
	for _, after := range []float64{100, 70, 150} {
		t.Run(fmt.Sprint("capacity ", after), func(t *testing.T) {
			eachRTT(t, func(t *testing.T, rtt time.Duration) {
				l := newLink(t, 100*mbit, rtt)
				l.loss = 0.01
				f := busyLane(l)
				f.offer(0)
				l.run(2 * time.Second)
				l.rate = after * mbit
				if idle := l.run(20 * time.Second); idle.offered > 100<<10 {
					t.Errorf("it sent %d bytes while idle", idle.offered)
				}
				f.offer(endless)
				l.run(rtt / 2)
				wantFull(t, l, l.run(3*time.Second), l.rate, 0.88)
			})
		})
	}
}

func TestAProbeMeasuresAnIdleLink(t *testing.T) {
	for _, rate := range []float64{10, 100, 1000} {
		l := newLink(t, rate*mbit, 100*ms)
		l.loss = 0.01
		l.addFlow()
		l.run(4 * time.Second)
		if ratio := l.lead.trunk.Capacity / l.best(l.rate); ratio < 0.8 || ratio > 1.2 {
			t.Errorf("at %v Mbit/s it measures %.2f of the capacity", rate, ratio)
		}
	}
}

func TestKeepsToTheOperatorsCap(t *testing.T) {
	eachRTT(t, func(t *testing.T, rtt time.Duration) {
		l := newLink(t, 200*mbit, rtt)
		l.loss = 0.01
		f := busyLane(l)
		f.flags, l.lead.policy.Cap = wire.Urgent, 40*mbit // parity counts against it too
		l.run(100 * ms)
		if got := l.run(5 * time.Second); float64(got.offered) > 1.01*5*l.lead.policy.Cap || float64(got.offered) < 0.95*5*l.lead.policy.Cap {
			t.Errorf("it sent %.1f Mbit/s", float64(got.offered)/5/mbit)
		}
		if l.lead.trunk.Capacity > l.lead.policy.Cap {
			t.Errorf("it reports a capacity of %.1f Mbit/s", l.lead.trunk.Capacity/mbit)
		}
		f.flags, l.lead.policy.Cap = 0, 0
		l.run(3 * time.Second)
		wantFull(t, l, l.run(2*time.Second), l.rate, 0.9)
	})
}

package reduce

import (
	"math"
	"testing"
	"time"
)

// metered is a meter, and the clock of the traffic that a test gives it.
type metered struct {
	meter
	now time.Time
}

func (m *metered) pass(span time.Duration, in, out float64, behind bool) {
	for end := m.now.Add(span); m.now.Before(end); {
		m.now = m.now.Add(meterEvery)
		if in > 0 {
			m.in.add(m.now, int(in*meterEvery.Seconds()))
		}
		m.sample(m.now, int(out*meterEvery.Seconds()), behind)
	}
}

func TestAMeterFollowsItsHost(t *testing.T) {
	const ms = time.Millisecond
	m := metered{now: time.Unix(1, 0)}
	for _, c := range []struct {
		name          string
		span          time.Duration
		in, out       float64
		behind        bool
		want, allowed float64
	}{
		{"traffic that never waits", time.Second, 9e6, 9e6, false, 0, 0},
		{"a rest", 5 * time.Second, 0, 0, false, 0, 0},
		{"a lag after its last chunk", 20 * ms, 0, 0, true, 0.5e6, 0.5e6},
		{"the end of that", time.Second, 0, 0, false, 0, 0},
		{"a stall", 200 * ms, 1e6, 1e6, true, 1e6, 0.1e6},
		{"its usual traffic again", 300 * ms, 3e6, 3e6, false, 0, 0},
		{"another rest", 5 * time.Second, 0, 0, false, 0, 0},
		{"its first moment behind", 20 * ms, 0, 4e6, true, 4e6, 0.1e6},
		{"a tenth of a second behind", 80 * ms, 0, 4e6, true, 4e6, 0.1e6},
		{"the busier way", 2 * time.Second, 4e6, 1e6, true, 4e6, 0.1e6},
		{"a lag that outlasts the step", 100 * ms, 0, 0, true, 4e6, 0.1e6},
		{"a long rest", time.Hour, 0, 0, false, 4e6, 0.1e6},
		{"the next step's first chunks", 200 * ms, 2e6, 2e6, true, 4e6, 0.1e6},
		{"a fall", 1500 * ms, 1e6, 1e6, true, 1e6, 0.1e6},
		{"less work than it could do", 6 * time.Second, 0.5e6, 0.5e6, false, 2e6, 0.2e6},
		{"a recovery", 400 * ms, 9e6, 9e6, false, 0, 0},
	} {
		m.pass(c.span, c.in, c.out, c.behind)
		if math.Abs(m.capacity-c.want) > c.allowed {
			t.Fatalf("after %s its capacity is %.0f, not %.0f", c.name, m.capacity, c.want)
		}
	}
}

func TestAHostThatIsAloneInBeingSlowSharesItsCapacityBetweenBothWays(t *testing.T) {
	m := metered{meter{alone: true}, time.Unix(1, 0)}
	m.pass(time.Second, 0, 4e6, true)
	if math.Abs(m.capacity-2e6) > 0.1e6 {
		t.Errorf("before any chunk has come to it, its capacity is %.0f", m.capacity)
	}
}

func TestAStallInMidStepLeavesMostOfWhatAHostHasCarried(t *testing.T) {
	m := metered{now: time.Unix(1, 0)}
	m.pass(time.Second, 9e6, 9e6, false)
	m.pass(100*time.Millisecond, 1e6, 1e6, true)
	if m.capacity < 7e6 {
		t.Errorf("its capacity is %.0f", m.capacity)
	}
}

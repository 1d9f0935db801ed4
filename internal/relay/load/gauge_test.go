package load

import (
	"testing"
	"time"
)

// machine is a card with one queue, which overflows at 50 ms, and its gauge.
type machine struct {
	Gauge
	now          time.Time
	capacity     float64
	queued, took float64
}

func newMachine(capacity float64) *machine {
	return &machine{now: time.Unix(1e9, 0), capacity: capacity}
}

// offer sends it so many bytes a second for a while. It asks its siblings a question every 50 ms.
func (m *machine) offer(rate float64, span time.Duration) {
	const tick = 10 * time.Millisecond
	for i := range span / tick {
		m.now = m.now.Add(tick)
		m.queued += rate * tick.Seconds()
		passed := min(m.queued, m.capacity*tick.Seconds())
		m.queued, m.took = min(m.queued-passed, 0.05*m.capacity), m.took+passed
		if i%5 == 0 {
			m.Timed(seconds(2 * m.queued / m.capacity))
		}
		m.Sample(m.now, uint64(m.took), 0)
	}
}

func (m *machine) wantCapacity(t *testing.T, when string, want float64) {
	t.Helper()
	if got := m.Load().Capacity; got < 0.85*want || got > 1.15*want {
		t.Errorf("%s its capacity is %.3g, want %.3g", when, got, want)
	}
}

func TestACapacityIsFoundWithinAStepAndKeptForTheNext(t *testing.T) {
	for _, capacity := range []float64{5e6, 1e8, 1e10} {
		m := newMachine(capacity)
		m.offer(0.9*capacity, 5*time.Second)
		m.wantCapacity(t, "before it has been full", 0)
		m.offer(0, 5*time.Second)
		m.offer(2*capacity, 400*time.Millisecond)
		m.wantCapacity(t, "when it is full", capacity)
		m.offer(0, time.Minute)
		m.wantCapacity(t, "after a rest", capacity)
		m.offer(0, capacityLife)
		m.wantCapacity(t, "after a long one", 0)
	}
}

func TestACapacityFollowsItsMachine(t *testing.T) {
	m := newMachine(1e8)
	m.offer(2e8, time.Second)
	m.capacity = 2.5e7
	m.offer(2e8, 2*time.Second)
	m.wantCapacity(t, "once it has slowed", 2.5e7)

	m.capacity = 1e8
	for range 40 {
		m.offer(m.Load().Capacity, 50*time.Millisecond)
	}
	m.wantCapacity(t, "once it has recovered", 0)
}

func TestOverloadDoesNotFeedOnItself(t *testing.T) {
	m := newMachine(1e8)
	m.offer(1e9, time.Second)
	began := m.took
	for range 400 { // it is given what the gauge says, as its lead would
		m.offer(useShare*m.Load().Capacity, 50*time.Millisecond)
	}
	if share := (m.took - began) / 20 / m.capacity; share < 0.9 {
		t.Errorf("it carried %.2f of what it can", share)
	}
}

func TestAPauseIsNoQueue(t *testing.T) {
	m := newMachine(1e8)
	for range 20 {
		m.offer(5e7, 200*time.Millisecond)
		m.now = m.now.Add(100 * time.Millisecond)
		m.Timed(100 * time.Millisecond)
		m.Sample(m.now, uint64(m.took), 0)
	}
	m.wantCapacity(t, "after many pauses", 0)
}

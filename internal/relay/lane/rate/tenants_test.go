package rate

import (
	gotest "testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
)

func TestAQueueThatNeverEmptiesIsNotSeenToDrainAtOnce(t *gotest.T) {
	m := NewMeter()
	m.Follow(0, lane.Advice{Pace: mesh.Pace{Rate: 1e6, Capacity: 1e6, Shared: true}})
	const route, step = 50 * ms, 10 * ms
	for now := time.Second; now < 5*basePeriod; now += step {
		delay, before := route+min(now-time.Second, 60*ms), m.Queue()
		m.Time(now, now-delay-route, now-route)
		if before-m.Queue() > step/4 {
			t.Fatalf("at %v the queue fell from %v to %v", now, before, m.Queue())
		}
	}
	if m.Queue() > 0 {
		t.Errorf("what may be a longer route is still a queue of %v", m.Queue())
	}
}

func TestTenantsThatHoldBackForSecondsAreStillThere(t *gotest.T) {
	l := NewLink(mesh.Link{Capacity: 7e6, Whole: 12e6}, new(Budget))
	l.share.pulses = enoughPulses
	for quiet, want := range []mode{shared, shared, shared, shared, shared, shared, shared, own} {
		l.share.quiet = time.Duration(quiet) * time.Second
		l.conclude()
		if l.mode != want {
			t.Errorf("after %d s of a short queue it is in mode %d", quiet, l.mode)
		}
	}
}

// Lanes take its root, to tell how many repairs to send.
func TestRoundingLeavesNoLossBelowZero(t *gotest.T) {
	for sent := 1000.0; sent < 2000; sent++ {
		l := loss{chance: firstLoss} // with no weight, as after a pulse whose low half was empty
		l.learn(sent, 0)
		if l.chance < 0 {
			t.Fatalf("after %v bytes it is %v", sent, l.chance)
		}
	}
}

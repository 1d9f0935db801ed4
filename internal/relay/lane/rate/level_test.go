package rate

import (
	"math"
	test "testing" // which is also a mode
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// press shows a link that is full, and serves some rate of the time, and returns the least and the most that it was believed to carry.
func press(l *Link, span time.Duration, rate func(time.Duration) float64) (least, most float64) {
	least = math.Inf(1)
	for at := time.Duration(0); at < span; at += mesh.SlotTime {
		l.trunk.Clock += mesh.SlotTime
		bytes := rate(at) * mesh.SlotTime.Seconds()
		l.learn(sample{span: mesh.SlotTime, ordered: bytes, sent: bytes, timed: true, queue: targetQueue})
		least, most = min(least, l.capacity), max(most, l.capacity)
	}
	return least, most
}

const truth = 50e6

func steadily(rate float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return rate }
}

// shaped swings as real machines' links seemed to.
func shaped(at time.Duration) float64 { return truth * (1 + 0.35*math.Sin(2*math.Pi*at.Seconds()/0.6)) }

func wavering(t *test.T) *Link {
	l := NewLink(mesh.Link{Capacity: truth}, new(Budget))
	press(l, 3*time.Second, shaped)
	if least, most := press(l, 5*time.Second, shaped); least < 0.9*truth || most > 1.1*truth {
		t.Fatalf("it is believed to carry from %.2f to %.2f times its mean", least/truth, most/truth)
	}
	return l
}

func TestALinkThatWaversIsHeldToItsMeanUntilItChanges(t *test.T) {
	for _, times := range []float64{0.1, 0.5, 2} {
		l := wavering(t)
		press(l, 600*time.Millisecond, steadily(times*truth))
		if believed := l.capacity / (times * truth); believed < 0.9 || believed > 1.1 {
			t.Errorf("after a change to %v times, it is believed to carry %.2f of what it does", times, believed)
		}
	}
}

func TestALinkThatOnlyChangesIsFollowedAtOnce(t *test.T) {
	l := NewLink(mesh.Link{Capacity: truth}, new(Budget))
	for _, times := range []float64{1, 0.5, 0.9, 0.4, 1} {
		press(l, 150*time.Millisecond, steadily(times*truth))
		if believed := l.capacity / (times * truth); believed < 0.9 || believed > 1.1 {
			t.Errorf("after a change to %v times, it is believed to carry %.2f of what it does", times, believed)
		}
		press(l, 3*time.Second, steadily(times*truth))
	}
}

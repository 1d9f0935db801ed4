package rate

import (
	gotest "testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestLateReportsDoNotMakeASharedLinkSeemFaster(t *gotest.T) {
	const whole = 12.5e6
	l := NewLink(mesh.Link{Capacity: 8e6, Whole: whole}, new(Budget))
	l.learnFull(sample{span: pulseTime, ordered: 420e3, sent: 1100e3, timed: true}, 8*time.Millisecond, false)
	if l.capacity > whole {
		t.Errorf("the capacity is %.0f, on a link of %.0f", l.capacity, whole)
	}
}

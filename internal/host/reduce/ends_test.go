package reduce

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/transport"
)

func TestOnlyASealedStepsLastSlicesGoByTheirHops(t *testing.T) {
	planned := modes{transport.Edge, transport.Edge}
	for _, c := range []struct {
		name     string
		how      modes
		sealed   bool
		treeless int
		byHops   bool
	}{
		{"the last", planned, true, 1e3, true},
		{"in mid-step", planned, true, 1e8, false},
		{"with more to come", planned, false, 1e3, false},
		{"a ring", modes{}, true, 1e3, false},
	} {
		o, _ := holder()
		a := o.attempt
		a.sealed, a.treeless, a.now = c.sealed, c.treeless, time.Unix(1, 0)
		perHop := a.headStart(a.now, c.how)
		older := &slice{size: 1, trees: schedule.Star(1, 4), perHop: perHop}
		deeper := &slice{size: 1, trees: schedule.Chain(3, []int{0, 1, 2, 3}), perHop: perHop, priority: 1}
		if byHops := deeper.sendingUp(0).Priority < older.sendingUp(0).Priority; byHops != c.byHops {
			t.Errorf("%s: the deeper tree goes first: %v, at %v a hop", c.name, byHops, perHop)
		}
	}
}

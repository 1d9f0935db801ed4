package udp

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/lane/rate"
)

// lead does for some lanes what their relays and their site's lead would.
type lead struct {
	policy mesh.Policy
	busy   bool // some site has work, even if these lanes have none

	waiting bool // a lane has chunks to send
	link    *rate.Link
	budget  rate.Budget
	lanes   []*lane.State
	slots   map[*lane.State][]mesh.Slot
	work    float64
	pace    mesh.Pace
	trunk   mesh.Link // as the table would have it
}

const leadPeriod = 40 * ms

// report takes a lane's state, and keeps it in last.
func (l *lead) report(clock time.Duration, last *lane.State, s lane.State) lane.Advice {
	if !slices.Contains(l.lanes, last) {
		l.lanes = append(l.lanes, last)
	}
	if l.slots == nil {
		l.slots = map[*lane.State][]mesh.Slot{}
	}
	for _, slot := range s.Feedback.Slots {
		l.slots[last] = mesh.AddSlot(l.slots[last], slot)
	}
	*last, l.work = s, l.work+float64(s.Sent[mesh.First])
	return lane.Advice{Pace: l.pace, Cap: l.policy.Cap / float64(len(l.lanes)), Clock: clock}
}

// decide is to be called every leadPeriod. It reports whether the lanes must be woken for a probe.
func (l *lead) decide(clock time.Duration) (probe bool) {
	t, up, payload := rate.Trunk{Policy: l.policy, Clock: clock, Through: mesh.SlotAt(clock), Busy: l.busy || l.waiting}, 0, 0.0
	for _, s := range l.lanes {
		if s.Up {
			up, payload, t.RTT = up+1, s.Feedback.Payload, min(cmp.Or(t.RTT, s.RTT), s.RTT)
			t.Arrivals.Add(s.Feedback)
			t.Through = min(t.Through, cmp.Or(s.Feedback.Through, t.Through))
		}
	}
	l.budget.Earn(clock, l.work)
	before := l.pace.Probe.Slot
	l.work, l.waiting = 0, false
	if up == 0 {
		return false
	}
	if l.link == nil {
		l.link = rate.NewLink(l.trunk, &l.budget)
	}
	for _, s := range l.lanes {
		finished, rest := mesh.SplitSlots(l.slots[s], cmp.Or(s.Feedback.Through, mesh.SlotAt(clock)))
		l.slots[s] = rest
		l.link.Take(clock, finished)
	}
	l.link.Learn(t)
	l.trunk, l.pace = l.link.Describe(payload), l.link.Pace(up)
	return l.pace.Probe.Slot != before
}

package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

func TestARelayExaminesTheNextSiblingsThatAreConnected(t *testing.T) {
	now := time.Unix(1e9, 0)
	r := New(Config{ID: 4, Sites: 2, Relays: []uint8{0, 1, 2, 3, 4, 5, 6}, LaneRate: 1e8, Desk: newDesk(0, 4)}, now)
	for _, id := range []uint8{0, 1, 2, 3, 6} {
		r.AttachSibling(now, id, &port{t: t})
	}
	if got := r.health.nextSiblings(); !slices.Equal(got, []uint8{6, 0, 1}) {
		t.Errorf("it examines %v", got)
	}
}

func TestAVerdictIsReportedAtOnce(t *testing.T) {
	r := newRig(t)
	r.takesLead()
	r.FromSibling(r.now, 0, wire.Telling(wire.KindAccused, []uint8{1}))
	if !r.Sick() || !r.member.urgent || r.Deadline().After(r.now) {
		t.Errorf("sick: %v; its next tick is in %v", r.Sick(), r.Deadline().Sub(r.now))
	}
}

package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/relay/lane"
)

// A TCP lane knows nothing of loss. A bad one shows only by going down again and again.
func TestALaneThatKeepsGoingDownIsAvoidedAndLeavesItsPartner(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	o.Paired(1)
	r.setLane(2, true)
	for fall := range lane.ManyFalls {
		o.checkAiling(r.now)
		if o.status().Ailing || o.Shuns(r.now, 1) {
			t.Fatalf("it was given up after %d falls", fall)
		}
		for _, up := range []bool{false, true} {
			r.now = r.now.Add(time.Second)
			r.setLane(2, up)
		}
	}
	o.checkAiling(r.now)
	if !o.status().Ailing || !o.Shuns(r.now, 1) || o.Shuns(r.now, 0) {
		t.Error("it is still trusted")
	}
}

// A relay that loses most of its own packets does no better with the next partner.
func TestALaneThatHasFailedIsStillAvoidedWithItsNextPartner(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	o.record.failingUntil = r.now.Add(failingRest)
	o.Paired(1)
	o.checkAiling(r.now)
	if !o.status().Ailing {
		t.Error("it is trusted at once")
	}
}

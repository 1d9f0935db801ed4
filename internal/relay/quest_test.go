package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// pair gives the lane to site 2 a partner.
func (r *rig) pair(far uint8) {
	r.Outlet(2).Paired(far)
	r.setLane(2, true)
}

// askElsewhere sends, after a while, the scout of a host that reaches host 2/0 by no way.
func (r *rig) askElsewhere(after time.Duration) {
	r.now = r.now.Add(after)
	r.FromClient(r.now, r.clients[Host], wire.Clear(wire.Header{Flags: wire.Elsewhere, Route: []mesh.Site{here, 2}}, wire.Packet{From: 1}))
}

func TestManyHostsThatAskAtOnceMoveALaneOnce(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	for far := range uint8(3) {
		r.pair(far + 1)
		r.askElsewhere(time.Second)
		if o.Shuns(r.now, far+1) {
			t.Fatalf("relay %d was blamed before any host had tried it", far+1)
		}
		r.askElsewhere(trialTime)
		r.askElsewhere(time.Second)
	}
	if !o.Shuns(r.now, 1) || !o.Shuns(r.now, 2) || !o.Shuns(r.now, 3) {
		t.Error("a partner that has failed is to be tried again before one that has not")
	}
}

func TestAHostThatItsRowLacksIsSoughtOnlyAmongTheRelaysThatItLacksToo(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	r.pair(1)
	r.rows[2].Relays, r.written[2] = []uint8{0, 1, 3}, r.now.Add(trialTime)
	r.askElsewhere(trialTime)
	if o.Shuns(r.now, 1) || o.Sought(r.now, 0) || !o.Sought(r.now, 2) {
		t.Fatal("the lane is not to keep its partner until relay 2 answers")
	}
	r.pair(2)
	r.askElsewhere(ledTrialTime / 2)
	if o.Shuns(r.now, 2) {
		t.Error("it is left before the lane back can have found its way")
	}
}

func TestAPartnerThatTakesCallsAndAnswersNoPingIsCalledLast(t *testing.T) {
	r := newRig(t)
	r.Outlet(2).Paired(1)
	r.setLane(2, false)
	r.now = r.now.Add(6 * time.Second)
	r.setLane(2, false)
	if !r.Outlet(2).Shuns(r.now, 1) {
		t.Error("it is still trusted")
	}
}

func TestAQuestEndsWhenTheSiteIsWholeAgain(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	r.pair(1)
	r.rows[2].Relays, r.written[2] = []uint8{1}, r.now.Add(trialTime)
	r.askElsewhere(trialTime)
	sought := o.Sought(r.now, 0)
	r.rows[2].Relays = []uint8{0, 1}
	o.noteRow(r.now)
	if !sought || o.Sought(r.now, 0) {
		t.Error("one side is still preferred, so lanes would not return to their own partners")
	}
}

func TestASoundPartnerIsKeptUntilALinkThatCrawlsCanHaveRecovered(t *testing.T) {
	for _, c := range []struct {
		loss  float64
		after time.Duration
		left  bool
	}{{0.01, 20 * time.Second, false}, {0.01, 30 * time.Second, true}, {0.3, trialTime, true}} {
		r := newRig(t)
		o := r.Outlet(2)
		o.Paired(1)
		o.pace.Capacity = 4e3
		o.Report(r.now, lane.State{Up: true, Loss: c.loss})
		r.askElsewhere(c.after)
		if o.Shuns(r.now, 1) != c.left {
			t.Errorf("losing %v, after %v it is left: %v", c.loss, c.after, !c.left)
		}
	}
}

func TestAPartnerIsNotBlamedWhileItsLaneMayStillBeOpening(t *testing.T) {
	r := newRig(t)
	o := r.Outlet(2)
	o.Paired(1)
	o.Allow(20 * time.Second)
	r.setLane(2, false)
	for _, blamed := range []bool{false, true} {
		r.now = r.now.Add(15 * time.Second)
		r.setLane(2, false)
		if o.Shuns(r.now, 1) != blamed {
			t.Errorf("it is blamed: %v", !blamed)
		}
	}
}

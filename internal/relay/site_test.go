package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

func TestFramesFromARemovedSiblingAreDropped(t *testing.T) {
	now := time.Unix(1e9, 0)
	r := New(Config{Site: 0, ID: 2, Sites: 2, Relays: []uint8{0, 1, 2}, LaneRate: 1e8, Desk: newDesk(0, 2)}, now)
	for id := range uint8(2) {
		r.AttachSibling(now, id, &port{t: t})
		r.FromSibling(now, id, (&wire.Status{{}, {Up: true}}).Frame(wire.Newest))
	}
	bulletin := func() *wire.Frame {
		return wire.With(wire.Header{Kind: wire.KindBulletin}, wire.AppendBulletin(nil, wire.Bulletin{Paces: make([]mesh.Pace, 2), Table: mesh.NewTable(2)}))
	}
	r.FromSibling(now, 0, bulletin())
	r.FromSibling(now, 0, wire.With(wire.Header{Kind: wire.KindPlan}, wire.AppendPlan(nil, &mesh.Plan{Controller: 1, Version: 1}, 0)))

	r.Reconfigure([]uint8{1, 2}, nil, mesh.Uplink{})
	defer func() {
		if failure := recover(); failure != nil {
			t.Errorf("the relay panics: %v", failure)
		}
	}()
	r.FromSibling(now, 0, bulletin())
}

func TestOnlyAHostsWorkWidensTheTable(t *testing.T) {
	for role, want := range map[Role]int{Watcher: sites, Controller: sites, Host: mesh.MaxSites} {
		r := newRig(t)
		r.FromClient(r.now, r.clients[role], wire.With(wire.Header{Kind: wire.KindWork}, wire.AppendWork(nil, wire.Newest, mesh.NewWork(mesh.MaxSites))))
		if got := len(r.Table(r.now)); got != want {
			t.Errorf("after a report in role %d the table has %d sites", role, got)
		}
	}
}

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

func TestAWillIsKeptHoweverLongItsHeirIsAway(t *testing.T) {
	r, now := new(Relay), time.Unix(1e9, 0)
	r.cfg.Desk = newDesk(0, 0)
	r.KeepWill(now, mesh.Will{Seal: 7})
	if wills := r.wills(now.AddDate(1, 0, 0)); len(wills) != 1 {
		t.Errorf("a year later it has %v", wills)
	}
}

func TestADeathIsStillToldAfterALongOutage(t *testing.T) {
	r, now := new(Relay), time.Unix(1e9, 0)
	r.site.rows, r.site.written = make(mesh.Table, 1), make([]time.Time, 1)
	r.cfg.Desk = newDesk(0, 0)
	r.HostEnded(now, mesh.Ended{Process: 7})
	for _, outage := range []time.Duration{time.Hour, 24 * time.Hour, 365 * 24 * time.Hour} {
		told := 0
		for second := range 60 {
			list, _ := r.ended(now.Add(outage + time.Duration(second)*time.Second))
			told += len(list)
		}
		if told < 3 { // a host looks once a second
			t.Errorf("after %v the relay has forgotten it", outage)
		}
	}
}

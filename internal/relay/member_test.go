package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFramesFromARemovedSiblingAreDropped(t *testing.T) {
	now := time.Unix(1e9, 0)
	r := New(Config{Site: 0, ID: 2, Sites: 2, Relays: []uint8{0, 1, 2}, LaneRate: 1e8, Desk: newDesk(0, 2)}, now)
	for id := range uint8(2) {
		r.AttachSibling(now, id, &port{t: t})
		r.FromSibling(now, id, (&wire.Status{{}, {Up: true}}).Frame())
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
		r.FromClient(r.now, r.clients[role], wire.With(wire.Header{Kind: wire.KindWork}, wire.AppendWork(nil, mesh.NewWork(mesh.MaxSites))))
		if got := len(r.Table(r.now)); got != want {
			t.Errorf("after a report in role %d the table has %d sites", role, got)
		}
	}
}

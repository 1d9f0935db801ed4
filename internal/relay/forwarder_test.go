package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// recorder is a control that only lists what it is given.
type recorder struct{ kinds []wire.Kind }

func (c *recorder) takeRouted(_ time.Time, f *wire.Frame) { c.kinds = append(c.kinds, f.Kind()) }
func (c *recorder) hurry(time.Time)                       {}
func (c *recorder) reportNow(time.Time)                   {}

func (c *recorder) takeLocal(_ time.Time, _ *Client, f *wire.Frame) error {
	c.kinds = append(c.kinds, f.Kind())
	return nil
}

func TestAForwarderNeedsNoOtherPartToMoveChunks(t *testing.T) {
	now, control, toHost := time.Unix(1e9, 0), new(recorder), &port{t: t}
	v := newView(Config{Site: here, Sites: sites, Relays: []uint8{0}}, now)
	fw := newForwarder(v, control)
	v.widen(sites)
	fw.widen(sites)
	host := fw.Attach(now, Host, 0, toHost)
	fw.Outlet(2).Report(now, lane.State{Up: true})

	fw.FromClient(now, host, chunk(wire.Bulk, 0, here, 2))
	fw.FromLane(now, 0, chunk(wire.Bulk, 0, 0, here, 2))
	fw.FromLane(now, 0, chunk(wire.Bulk, 0, 0, here))
	if queued := fw.Outlet(2).shares.next().queue.Len(); queued != 2 || toHost.got[wire.KindPacket] != 1 || len(control.kinds) > 0 {
		t.Errorf("it queued %d, delivered %d, and handed on %v", queued, toHost.got[wire.KindPacket], control.kinds)
	}

	fw.FromLane(now, 0, gossip(mesh.NewTable(sites)))
	fw.FromClient(now, host, work(mesh.NewWork(sites)))
	if !slices.Equal(control.kinds, []wire.Kind{wire.KindGossip, wire.KindWork}) {
		t.Errorf("it handed on %v", control.kinds)
	}
}

func work(w mesh.Work) *wire.Frame {
	return wire.With(wire.Header{Kind: wire.KindWork}, wire.AppendWork(nil, w))
}

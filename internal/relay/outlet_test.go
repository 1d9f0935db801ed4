package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

func TestALaneWithRoomForAChunkGetsOneThoughControlFramesWait(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6}, now).outlets[1]
	o.Report(now, lane.State{Up: true})
	for _, class := range []wire.Class{wire.Control, wire.Control, wire.Bulk} {
		o.push(now, wire.With(wire.Header{Kind: wire.KindPacket, Class: class, Route: []mesh.Site{0, 1}}, nil), nil)
	}
	got := []wire.Class{o.Next(now, true).Class(), o.Next(now, false).Class(), o.Next(now, false).Class()}
	if want := []wire.Class{wire.Control, wire.Bulk, wire.Control}; !slices.Equal(got, want) {
		t.Errorf("it gave classes %v, want %v", got, want)
	}
}

package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

func TestALaneAdoptsNoCapacityThatNoneCouldHaveMeasured(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6}, now).outlets[1]
	o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 1e-37}, 0)
	if o.advice.Adoptions != 0 {
		t.Errorf("it adopted %v", o.advice.Capacity)
	}
	o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 3000}, 0)
	if o.advice.Capacity != 3000 {
		t.Errorf("it adopted %v of a slow link", o.advice.Capacity)
	}
}

func TestAWidenedTrunkIsBelievedForWhatOneLaneFound(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0, 1}, LaneRate: 60e6}, now).outlets[1]
	o.follow(now, mesh.Link{Up: true, Width: 1, Capacity: 5e6}, 0)
	o.follow(now, mesh.Link{Up: true, Width: 2, Capacity: 120e6}, 0)
	half := mesh.Link{Up: true, Capacity: 60e6}
	if got := o.trunk.Sum([]mesh.Link{half, half}).Capacity; got != 120e6 {
		t.Errorf("two lanes of 60 MB/s come to %v", got)
	}
}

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

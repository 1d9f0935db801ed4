package access

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

type sink struct{}

func (sink) Send(f *wire.Frame) bool { f.Release(); return true }

// rig is a node of site 0 with two relays, which both have a lane to site 1.
type rig struct {
	*Set
	now time.Time
}

func newRig(t *testing.T) *rig {
	r := &rig{New(0, 2, []uint8{0, 1}), time.Unix(1e9, 0)}
	r.Tick(r.now)
	for id := range uint8(2) {
		r.Attach(id, sink{})
		r.hear(t, id, 0)
	}
	return r
}

func (r *rig) hear(t *testing.T, id uint8, released uint32) {
	status := wire.Status{{}, {Up: true, Rate: 1e8, Released: [wire.Classes]uint32{wire.Bulk: released}}}
	if err := r.Heard(r.now, id, status.Frame()); err != nil {
		t.Fatal(err)
	}
}

// fill sends chunks until there is no credit, and returns their bytes.
func (r *rig) fill() (sent uint32) {
	for relay, room := r.Pick(1, wire.Bulk, nil); room; relay, room = r.Pick(1, wire.Bulk, nil) {
		f := wire.New(wire.Header{Kind: wire.KindPacket, Class: wire.Bulk, Route: []mesh.Site{0, 1}}, wire.ChunkSize)
		f.B = f.B[:wire.ChunkSize]
		relay.Send(r.now, f)
		sent += wire.ChunkSize
	}
	return sent
}

func TestCreditStaysTheSameWhenItsCountersWrap(t *testing.T) {
	r := newRig(t)
	first := r.fill()
	if _, room := r.Pick(1, wire.Collective, nil); !room || first == 0 {
		t.Fatalf("it sent %d bytes of bulk; room for a collective: %v", first, room)
	}
	for total := uint64(first); total < 5<<30; total += uint64(first) {
		r.hear(t, 0, uint32(total))
		if sent := r.fill(); sent != first {
			t.Fatalf("after %d bytes it may send %d, and at first %d", total, sent, first)
		}
	}
}

func TestASilentRelayIsReplacedUntilItSpeaks(t *testing.T) {
	r := newRig(t)
	r.fill()
	for range 10 {
		r.now = r.now.Add(100 * time.Millisecond)
		r.Tick(r.now)
	}
	if relay, room := r.Pick(1, wire.Bulk, nil); relay != r.Relay(1) || !room {
		t.Fatal("the relay that stands by did not take over")
	}
	r.hear(t, 0, 0)
	if relay, _ := r.Pick(1, wire.Bulk, nil); relay != r.Relay(0) {
		t.Error("the first relay did not get its trunk back")
	}
}

func TestANodeThatWasPausedBlamesNoRelay(t *testing.T) {
	r := newRig(t)
	r.fill()
	r.Tick(r.now.Add(time.Minute))
	if !r.Relay(0).Alive() || !r.Relay(1).Alive() {
		t.Error("a relay counts as dead")
	}
}

func TestHostsSpreadOverEqualLanes(t *testing.T) {
	const hosts = 64
	relays, chosen := []uint8{0, 1, 2, 3, 4, 5, 6, 7}, map[uint8]int{}
	for place := range hosts {
		r := &rig{NewClient(0, 2, relays, place).Set, time.Unix(1e9, 0)}
		r.SetWidths(mesh.Row{Links: []mesh.Link{{}, {Width: uint8(len(relays))}}})
		for _, id := range relays {
			r.Attach(id, sink{})
			r.hear(t, id, 0)
		}
		relay, _ := r.Pick(1, wire.Control, nil)
		chosen[relay.ID]++
	}
	for _, id := range relays {
		if n := chosen[id]; n == 0 || n > hosts/4 {
			t.Errorf("%d of %d hosts chose relay %d of %d", n, hosts, id, len(relays))
		}
	}
}

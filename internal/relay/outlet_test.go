package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

func TestALaneWithRoomForAChunkGetsOneThoughControlFramesWait(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6, Desk: newDesk(0, 0)}, now).outlets[1]
	o.Report(now, lane.State{Up: true})
	for _, class := range []wire.Class{wire.Control, wire.Control, wire.Bulk} {
		o.push(now, wire.With(wire.Header{Kind: wire.KindPacket, Class: class, Route: []mesh.Site{0, 1}}, nil), nil)
	}
	got := []wire.Class{o.Next(now, true).Class(), o.Next(now, false).Class(), o.Next(now, false).Class()}
	if want := []wire.Class{wire.Control, wire.Bulk, wire.Control}; !slices.Equal(got, want) {
		t.Errorf("it gave classes %v, want %v", got, want)
	}
}

func TestGossipTakesLittleOfASlowLink(t *testing.T) {
	const size, span = 250, 100 * time.Second
	for _, c := range []struct {
		capacity    float64
		period      time.Duration
		least, most int // tables a second; a row expires if three seconds bring none
	}{
		{0, access.BusyPeriod, 25, 25},
		{1e6, access.BusyPeriod, 25, 25},
		{10e3, access.BusyPeriod, 1, 2},
		{100, access.BusyPeriod, 1, 1},
		{100, access.IdlePeriod, 1, 1},
	} {
		start, sent := time.Unix(1e9, 0), 0
		o := Outlet{pace: mesh.Pace{Capacity: c.capacity}}
		table := wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{0, 1}}, make([]byte, size))
		for now := start; now.Sub(start) < span; now = now.Add(c.period) {
			allowed := o.affords(now, table)
			if allowed {
				sent++
			}
		}
		if rate := sent / int(span.Seconds()); rate < c.least || rate > c.most {
			t.Errorf("%+v: %d tables a second", c, rate)
		}
	}
}

func TestTheOldestChunkKeepsItsPlaceAtASlowLane(t *testing.T) {
	r := newRig(t)
	for number := range uint64(3) {
		r.FromClient(r.now, r.clients[Host], wire.Clear(wire.Header{Class: wire.Bulk, Dest: uint16(number), Route: []mesh.Site{here, 2}}, wire.Packet{From: 1, Number: 1, Payload: chunkData}))
	}
	r.now = r.now.Add(2 * maxWait)
	r.Outlet(2).tick(r.now)
	if kept := r.Outlet(2).Next(r.now, false); kept.Dest().ID != 0 || r.ports[Host].got[wire.KindBounce] != 2 {
		t.Errorf("it kept chunk %d, and bounced %d", kept.Dest().ID, r.ports[Host].got[wire.KindBounce])
	}
}

func TestAChunkThatACrawlingLaneGivesBackGoesToItsSource(t *testing.T) {
	r := newRig(t)
	r.FromClient(r.now, r.clients[Host], wire.Clear(wire.Header{Class: wire.Bulk, Route: []mesh.Site{here, 2}}, wire.Packet{From: 1, Number: 1, Payload: chunkData}))
	o := r.Outlet(2)
	o.pace.Capacity = 10e3
	o.Return(r.now, o.Next(r.now, false))
	if bounced := r.ports[Host].got[wire.KindBounce]; bounced != 1 || o.queued > 0 {
		t.Errorf("it bounced %d, and holds %d bytes", bounced, o.queued)
	}
}

func TestSmallChunksOfStreamsGetTheirShareBesideCollectives(t *testing.T) {
	now := time.Unix(1e9, 0)
	o := New(Config{Sites: 2, Relays: []uint8{0}, LaneRate: 1e6, Desk: newDesk(0, 0)}, now).outlets[1]
	o.Report(now, lane.State{Up: true})
	sizes := [wire.Classes]int{wire.Collective: wire.ChunkSize, wire.Bulk: 100}
	parties := [wire.Classes]mesh.Party{wire.Collective: mesh.PartyOfJob("train")}
	offer := func(class wire.Class) {
		o.push(now, wire.With(wire.Header{Kind: wire.KindPacket, Class: class, Badge: mesh.Rules{}.Badge(parties[class]), Route: []mesh.Site{0, 1}}, make([]byte, sizes[class])), nil)
	}
	offer(wire.Collective)
	offer(wire.Bulk)
	var sent [wire.Classes]int
	for sent[wire.Collective] < 100*wire.ChunkSize {
		f := o.Next(now, false)
		sent[f.Class()] += len(f.B)
		offer(f.Class())
	}
	if ratio := sent[wire.Collective] / sent[wire.Bulk]; ratio < 6 || ratio > 7 {
		t.Errorf("%d bytes of collectives went for each of streams", ratio)
	}
}

// A slice of zeros compresses to next to nothing.
func TestAllThatCreditAllowsFitsTheQueueOfAFastLane(t *testing.T) {
	for _, size := range []int{100, 700, 1100, 1500, 2100, 15 << 10, 45 << 10} {
		r := newRig(t)
		o := r.Outlet(2)
		o.pace.Capacity = 100e9 / 8
		for number := uint64(1); o.queued < access.Window(&wire.LaneStatus{Rate: o.Capacity()}, wire.Collective); number++ {
			r.FromClient(r.now, r.clients[Host], wire.Clear(wire.Header{Class: wire.Collective, Route: []mesh.Site{here, 2}}, wire.Packet{From: 1, Number: number, Payload: chunkData[:size]}))
			if r.ports[Host].got[wire.KindBounce] > 0 {
				t.Fatalf("chunks of %d bytes overflow it, at %d bytes", size, o.queued)
			}
		}
		q := &o.shares.next().queue
		if p, err := wire.Open(q.At(q.Len() - 1).frame); err != nil || len(p.Payload) != size {
			t.Errorf("the last chunk has %d bytes of %d: %v", len(p.Payload), size, err)
		}
	}
}

func TestALateReportIsNotTakenForAFasterLink(t *testing.T) {
	var m meter
	at := func(ms int) time.Time { return time.Unix(1e9, 0).Add(time.Duration(ms) * time.Millisecond) }
	m.add(at(0), 0)
	m.read(at(160))
	m.add(at(200), 200e3)
	if rate := m.read(at(200)); rate != 1e6 {
		t.Errorf("200 kB in 200 ms are %.0f bytes a second", rate)
	}
}

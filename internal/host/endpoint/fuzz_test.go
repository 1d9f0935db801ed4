package endpoint_test

import (
	"bytes"
	"testing"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/stream"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// tampering turns a script into a peer that lies with valid seals, in the midst of real
// conversations. Each 3 bytes say how many packets of the chosen types to leave alone,
// then which byte of the next to change and how; beyond its end, where to cut it.
func tampering(script []byte, chosen func(transport.Type) bool) func(*wire.Packet) {
	script = bytes.Clone(script)
	return func(p *wire.Packet) {
		for len(script) >= 3 && chosen(transport.Type(p.Type)) {
			if script[0] > 0 {
				script[0]--
				return
			}
			if at := int(script[1]); at < len(p.Payload) {
				p.Payload[at] ^= script[2]
			} else {
				p.Payload = p.Payload[:int(script[2])%(len(p.Payload)+1)]
			}
			script = script[3:]
		}
	}
}

func addScripts(f *testing.F) {
	f.Add([]byte{})
	for _, at := range []byte{0, 1, 2, 3, 8, 11, 19, 27, 36, 37, 47, 51, 59, 60, 63, 255} {
		f.Add([]byte{2, at, 1, 3, at, 2, 9, at, 0x80})
	}
}

// talk runs streams both ways, ends them in every way, and checks that nothing stays behind.
func talk(t *testing.T, tamper func(*wire.Packet)) {
	o := newOverlay(t, 2)
	o.tamper = tamper
	listener, data := o.listen(1), make([]byte, 3000)
	var streams []*stream.Stream
	for _, to := range []uint16{port, port, port + 1} {
		streams = append(streams, o.sites[0].Streams.Dial(o.now, mesh.Host{Site: 1}, to))
	}
	for round := range 40 {
		if s := listener.Accept(); s != nil {
			streams = append(streams, s)
		}
		for i, s := range streams {
			switch {
			case !s.Established():
			case round < 20:
				_, _ = s.Write(o.now, data[:round*100])
				_, _ = s.Read(o.now, data[:i*700%len(data)])
			case round == 20+i && i%2 == 0:
				_ = s.CloseWrite(o.now)
			case round == 25+i:
				s.Close(o.now)
			}
		}
		o.step()
	}
	for _, s := range streams {
		s.Abort(o.now)
	}
	for _, s := range o.sites {
		s.Streams.Shutdown(o.now)
		if early, _ := s.Streams.Reorder(); s.Streams.Streams() != 0 || s.Streams.Buffered() != 0 || early != 0 || s.Streams.Unsent(0)+s.Streams.Unsent(1) != 0 {
			t.Fatalf("%d streams and %d bytes are left", s.Streams.Streams(), s.Streams.Buffered())
		}
	}
}

func FuzzTransportMessages(f *testing.F) {
	addScripts(f)
	f.Fuzz(func(t *testing.T, script []byte) {
		talk(t, tampering(script, func(typ transport.Type) bool { return typ < transport.TypeStream }))
	})
}

func FuzzStreamMessages(f *testing.F) {
	addScripts(f)
	f.Fuzz(func(t *testing.T, script []byte) {
		talk(t, tampering(script, func(typ transport.Type) bool { return typ == transport.TypeStream }))
	})
}

// operate runs every kind of operation and a fetch, whatever comes of them, and checks that nothing stays behind.
func operate(o *overlay, disturb func()) {
	jobs, steps := o.begin(64)
	disturb()
	const size = 3 * 48
	for rank, s := range steps {
		for _, op := range []struct {
			spec collective.Spec
			dst  int
		}{
			{collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16, Size: size}, size},
			{collective.Spec{Kind: collective.ReduceScatter, Type: tensor.F32, Average: true, Size: size}, size / 3},
			{collective.Spec{Kind: collective.Broadcast, Root: 1, Size: size}, size},
			{collective.Spec{Kind: collective.AllGather, Size: size}, 3 * size},
			{collective.Spec{Kind: collective.Barrier}, 0},
		} {
			s.Submit(o.now, 0, op.spec, make([]byte, op.dst), bytes.Repeat([]byte{byte(rank)}, op.spec.Size), func() {})
		}
		s.Seal(o.now)
		o.step() // so that some messages come before their operation
	}
	for round := range 30 {
		o.step()
		if round == 20 {
			jobs[2].Fetch(o.now, 0, 0, make([]byte, size))
		}
	}
	for i, j := range jobs {
		j.Leave(o.now)
		j.Close()
		if o.sites[i].Collectives.Held() != 0 {
			o.t.Fatalf("%d bytes are left", o.sites[i].Collectives.Held())
		}
	}
}

func FuzzCollectiveMessages(f *testing.F) {
	addScripts(f)
	f.Fuzz(func(t *testing.T, script []byte) {
		o := newOverlay(t, 3)
		operate(o, func() {
			o.tamper = tampering(script, func(typ transport.Type) bool { return typ >= transport.TypeCollective })
		})
	})
}

// FuzzFromRelay gives an endpoint any frame, and then has it act on what it was told.
func FuzzFromRelay(f *testing.F) {
	row := mesh.NewRow(3)
	for to := range row.Links {
		row.Links[to] = mesh.Link{Up: true, Width: 1, Capacity: 1e6}
	}
	row.Work.AddJob(mesh.JobWork{Sites: 0b111, Outstanding: 1 << 20})
	f.Add(wire.With(wire.Header{Kind: wire.KindBulletin}, wire.AppendBulletin(nil, wire.Bulletin{Paces: make([]mesh.Pace, 3), Table: mesh.Table{row, row, row}})).B,
		wire.With(wire.Header{Kind: wire.KindPlan}, wire.AppendPlan(nil, treePlan(1e6), 0)).B)
	f.Add((&wire.Status{{}, {Up: true}, {}}).Frame().B, wire.With(wire.Header{Kind: wire.KindBounce, Route: []mesh.Site{1, 0}}, make([]byte, 8)).B)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		o := newOverlay(t, 3)
		operate(o, func() {
			for _, raw := range [][]byte{first, second} {
				frame := wire.Alloc(min(len(raw), wire.MaxFrame))
				copy(frame.B, raw)
				tabletop.Reseal(frame)
				o.sites[0].FromRelay(o.now, 0, frame)
			}
			o.sites[0].Tick(o.now)
			o.sites[0].Reaches()
		})
	})
}

// treePlan is a plan for three sites, whose links all-reduce at the given rate.
func treePlan(rate float64) *mesh.Plan {
	return &mesh.Plan{Controller: 1, Version: 1,
		Routes: []mesh.Route{{From: 0, To: 2, Paths: []mesh.Path{{Rate: rate}, {Via: []mesh.Site{1}, Rate: rate}}}},
		Packings: []mesh.Packing{{Sites: 0b111, Ring: []mesh.Site{0, 2, 1}, Rate: rate,
			Trees: []mesh.Tree{{Root: 1, Reduce: []mesh.Site{1, 1, 0}, Spread: []mesh.Site{1, 1, 1}, Weight: 1}}}}}
}

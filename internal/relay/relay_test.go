package relay

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/tabletop"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	sites = 3
	here  = 1
)

// port checks and counts what a relay sends on a connection.
type port struct {
	t    testing.TB
	got  [256]int // by kind
	full bool
}

func (p *port) Send(f *wire.Frame) bool {
	if f.Validate() != nil {
		p.t.Fatalf("the relay sent a malformed frame: %x", f.B)
	}
	if !p.full {
		p.got[f.Kind()]++
		f.Release()
	}
	return !p.full
}

// rig is relay 1 of the middle site of three, with both its lanes up and a client in each role.
type rig struct {
	*Relay
	now     time.Time
	clients map[Role]*Client
	ports   map[Role]*port
}

func newRig(t testing.TB) *rig {
	r := &rig{now: time.Unix(1e9, 0), clients: make(map[Role]*Client), ports: make(map[Role]*port)}
	r.Relay = New(Config{Site: here, ID: 1, Sites: sites, Relays: []uint8{0, 1}, LaneRate: 1e8, Desk: newDesk(here, 1)}, r.now)
	for _, role := range []Role{Host, Sibling, Controller, Watcher} {
		r.ports[role] = &port{t: t}
		r.clients[role] = r.Attach(r.now, role, 0, r.ports[role])
	}
	r.AttachSibling(r.now, 0, &port{t: t})
	r.setLane(0, true)
	r.setLane(2, true)
	return r
}

func (r *rig) setLane(to mesh.Site, up bool) {
	r.Outlet(to).Report(r.now, lane.State{Up: up})
	r.Outlet(to).pace.Capacity = 1e7
}

// drain takes all that waits for a lane, and counts it by kind.
func (r *rig) drain(to mesh.Site) (kinds [256]int) {
	for f := r.Outlet(to).Next(r.now, false); f != nil; f = r.Outlet(to).Next(r.now, false) {
		kinds[f.Kind()]++
		f.Release()
	}
	return kinds
}

var chunkData = make([]byte, wire.ChunkSize)

func chunk(class wire.Class, source uint16, route ...mesh.Site) *wire.Frame {
	parties := [wire.Classes]mesh.Party{wire.Collective: mesh.PartyOfJob("train")}
	return wire.Clear(wire.Header{Class: class, Badge: mesh.Rules{}.Badge(parties[class]), Source: source, Route: route}, wire.Packet{From: 1, Number: 1, Payload: chunkData})
}

func TestAClientIsKeptToItsRole(t *testing.T) {
	routed := func(kind wire.Kind) *wire.Frame {
		return wire.With(wire.Header{Kind: kind, Route: []mesh.Site{here, 2}}, make([]byte, 64))
	}
	inTransit := chunk(wire.Bulk, 0, 0, here, 2)
	inTransit.Advance()
	for name, c := range map[string]struct {
		role  Role
		frame *wire.Frame
	}{
		"a host in another's name":      {Host, chunk(wire.Bulk, 1, here, 2)},
		"a host in another site's name": {Host, chunk(wire.Bulk, 0, 0, here)},
		"a host as if relaying":         {Host, inTransit},
		"a host with a plan":            {Host, routed(wire.KindPlan)},
		"a host with gossip":            {Host, routed(wire.KindGossip)},
		"a host with a bounce":          {Host, routed(wire.KindBounce)},
		"a host with an answer":         {Host, routed(wire.KindAnswer)},
		"a host with a pull":            {Host, routed(wire.KindPull)},
		"a watcher with a question":     {Watcher, routed(wire.KindQuestion)},
		"a host with a report":          {Host, wire.With(wire.Header{Kind: wire.KindReport}, wire.AppendRow(nil, mesh.NewRow(sites)))},
		"the controller with a packet":  {Controller, chunk(wire.Bulk, 0, here, 2)},
		"a watcher with a packet":       {Watcher, chunk(wire.Bulk, 0, here, 2)},
		"a watcher with a plan":         {Watcher, routed(wire.KindPlan)},
	} {
		r := newRig(t)
		r.FromClient(r.now, r.clients[c.role], c.frame)
		if r.Stats().Dropped[Forbidden] != 1 || r.drain(2) != [256]int{} {
			t.Errorf("%s was not refused", name)
		}
	}
}

func TestALaneCarriesOnlyItsOwnSitesFrames(t *testing.T) {
	r := newRig(t)
	r.FromLane(r.now, 2, chunk(wire.Bulk, 0, 0, here))
	r.FromLane(r.now, 0, chunk(wire.Bulk, 0, 0, 2))
	if r.Stats().Dropped[Forbidden] != 2 || r.ports[Host].got[wire.KindPacket] > 0 {
		t.Errorf("dropped: %v", r.Stats().Dropped)
	}
}

func TestAChunkThatGoesNoFurtherIsBounced(t *testing.T) {
	for why, block := range map[Drop]func(*rig) *wire.Frame{
		NoHost:   func(r *rig) *wire.Frame { r.Detach(r.clients[Host]); return chunk(wire.Bulk, 0, 0, here) },
		HostFull: func(r *rig) *wire.Frame { r.ports[Host].full = true; return chunk(wire.Bulk, 0, 0, here) },
		NoLane:   func(r *rig) *wire.Frame { r.setLane(2, false); return chunk(wire.Bulk, 0, 0, here, 2) },
	} {
		r := newRig(t)
		r.FromLane(r.now, 0, block(r))
		if r.Stats().Dropped[why] != 1 || r.drain(0)[wire.KindBounce] != 1 {
			t.Errorf("%v: dropped %v", why, r.Stats().Dropped)
		}
	}
}

func TestQueuesAreBoundedWhateverPeersSend(t *testing.T) {
	r := newRig(t)
	const each = 3000 // 170 MB
	for range each {
		for class := range wire.Class(wire.Classes) {
			r.FromLane(r.now, 0, chunk(class, 0, 0, here, 2))
			r.FromClient(r.now, r.clients[Host], chunk(class, 0, here, 2))
		}
	}
	queued := r.drain(2)[wire.KindPacket]
	if dropped := int(r.Stats().Dropped[Congested]); queued*wire.ChunkSize > 64<<20 || queued+dropped < 6*each || r.Stats().Queued != 0 {
		t.Errorf("%d frames queued and %d dropped; %d bytes still counted", queued, dropped, r.Stats().Queued)
	}
}

func TestNeitherClassOfChunksStarvesTheOther(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.FromClient(r.now, r.clients[Host], chunk(wire.Bulk, 0, here, 2))
		r.FromClient(r.now, r.clients[Host], chunk(wire.Collective, 0, here, 2))
	}
	r.FromClient(r.now, r.clients[Host], chunk(wire.Control, 0, here, 2))
	if r.Outlet(2).Next(r.now, true).Class() != wire.Control {
		t.Error("a control frame waited behind chunks")
	}
	var sent [wire.Classes]int
	for range 80 {
		sent[r.Outlet(2).Next(r.now, false).Class()]++
	}
	if sent[wire.Bulk] == 0 || sent[wire.Collective] <= sent[wire.Bulk] {
		t.Errorf("sent, by class: %v", sent)
	}
}

// A second process may briefly run under a host's name, started by mistake.
func TestAHostGetsItsTrafficBackWhenANamesakeLeaves(t *testing.T) {
	r, namesake := newRig(t), &port{t: t}
	c := r.Attach(r.now, Host, 0, namesake)
	r.FromLane(r.now, 0, chunk(wire.Bulk, 0, 0, here))
	r.Detach(c)
	r.FromLane(r.now, 0, chunk(wire.Bulk, 0, 0, here))
	if newer, older := namesake.got[wire.KindPacket], r.ports[Host].got[wire.KindPacket]; newer != 1 || older != 1 {
		t.Errorf("the newer connection got %d chunks and the older %d; want one each", newer, older)
	}
}

// FuzzFrames sends two frames, each by any way in, and then lets time pass.
func FuzzFrames(f *testing.F) {
	row := mesh.NewRow(sites)
	row.Links[2], row.Work.To[0].Stream = mesh.Link{Up: true, Width: 2, Capacity: 1e9}, 1
	table := mesh.Table{row, row, row}
	plan := wire.AppendPlan(nil, &mesh.Plan{Routes: []mesh.Route{{From: here, To: 2, Paths: []mesh.Path{{Rate: 1}}}}}, 0)
	frame := func(kind wire.Kind, body []byte, route ...mesh.Site) []byte {
		return wire.With(wire.Header{Kind: kind, Route: route}, body).B
	}
	packet := func(route ...mesh.Site) []byte {
		return wire.Clear(wire.Header{Class: wire.Bulk, Route: route}, wire.Packet{}).B
	}
	const byLane, fromSibling = 4, 5
	f.Add(uint8(Host), packet(here, 2), uint8(byLane), packet(0, here, 2))
	f.Add(uint8(Host), frame(wire.KindWork, wire.AppendWork(nil, row.Work)), uint8(Sibling), frame(wire.KindReport, wire.AppendReport(nil, wire.Report{Row: row})))
	f.Add(uint8(Controller), frame(wire.KindPlan, plan, here), uint8(byLane), frame(wire.KindGossip, wire.AppendTable(nil, table), 0, here))
	f.Add(uint8(Watcher), wire.Echo{Number: 1}.Frame([]mesh.Site{here, 2}).B, uint8(byLane), wire.Echo{Number: 1}.Frame([]mesh.Site{0, here}).B)
	f.Add(uint8(fromSibling), (&wire.Status{{Up: true}, {}, {Up: true, Rate: 1e9}}).Frame().B, uint8(byLane), packet(0, here, 2))
	f.Add(uint8(fromSibling), frame(wire.KindBulletin, wire.AppendBulletin(nil, wire.Bulletin{Paces: []mesh.Pace{{Rate: 1}, {Rate: 1e9, Probe: mesh.Probe{Slot: 1}}, {}}, Table: table})), uint8(fromSibling), frame(wire.KindPlan, plan))
	f.Fuzz(func(t *testing.T, way1 uint8, first []byte, way2 uint8, second []byte) {
		r := newRig(t)
		for i, raw := range [][]byte{first, second} {
			frame := wire.Alloc(min(len(raw), wire.MaxFrame))
			copy(frame.B, raw)
			tabletop.Reseal(frame)
			switch way := [...]uint8{way1, way2}[i] % 6; way {
			case byLane:
				r.FromLane(r.now, 0, frame)
			case fromSibling:
				r.FromSibling(r.now, 0, frame)
			default:
				r.FromClient(r.now, r.clients[Role(way)], frame)
			}
			r.now = r.now.Add(400 * time.Millisecond)
			r.Tick(r.now)
		}
		r.setLane(2, false)
		r.now = r.now.Add(time.Minute)
		r.Tick(r.now)
		if r.Deadline().Before(r.now) {
			t.Error("the relay would spin")
		}
		r.drain(0)
		if r.Stats().Queued != 0 {
			t.Errorf("%d bytes are counted as queued", r.Stats().Queued)
		}
	})
}

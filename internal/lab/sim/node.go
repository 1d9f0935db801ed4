package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/control/controller"
	"github.com/braid-net/braid/internal/host/endpoint"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/lab/badge"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
)

// hooks let a script watch a run. Each may be nil.
type hooks struct {
	// toHost borrows each frame just before a host takes it.
	toHost func(to *process, f *wire.Frame)
	// toRelay likewise borrows each frame that has crossed a link.
	toRelay func(to *process, f *wire.Frame)
	// stopwatch is a real clock, by which the work of some processes is timed.
	stopwatch func() time.Duration
	timed     func(*process) bool
}

type relayNode struct {
	core     *relay.Relay
	desk     *panel.Desk
	pairings []*pairing // by far site; nil at its own
	draining bool
	onDrain  []func()
}

type hostNode struct {
	core  *endpoint.Endpoint
	woken []*task
}

type controllerNode struct{ core *controller.Controller }

func (w *world) buildMachines() {
	add := func(role role, site mesh.Site, count int) (added []*machine) {
		for id := range count {
			added = append(added, &machine{role: role, site: site, id: id})
		}
		w.machines = append(w.machines, added...)
		return added
	}
	for site := range w.sites() {
		w.relayAt = append(w.relayAt, add(relayRole, site, w.relays[site]))
		w.hostAt = append(w.hostAt, add(hostRole, site, w.hosts[site]))
	}
	w.controllers = [2]*machine(add(controllerRole, mesh.Site(w.controller), 2))
}

// boot starts every node, within the given time of now.
func (w *world) boot(within time.Duration) {
	for _, m := range w.machines {
		if m != w.controllers[1] {
			w.after(w.between(0, within), func() { w.start(m) })
		}
	}
}

// start starts a process on a machine, unless it has one. Each has a clock of
// its own, so a controller may well believe itself older than the last.
func (w *world) start(m *machine) {
	if m.running() || m.scrapped {
		return
	}
	w.logf("%v starts", m)
	p := &process{machine: m, world: w, started: w.now, epoch: time.Unix(1.8e9, 0).Add(w.between(0, time.Hour))}
	m.process, m.dark = p, false
	m.lives++
	ids := w.relaysOfSites()[m.site]
	p.execute(func() { // even in stolen time, since others may call it at once
		switch m.role {
		case relayRole:
			p.startRelay(ids)
		case hostRole:
			p.startHost(ids)
		default:
			p.startController(ids)
		}
	})
}

func (p *process) startRelay(relays []uint8) {
	w := p.world
	if p.lives > 1 {
		w.disks.remount(p.machine)
	}
	desk := p.openDesk()
	core := relay.New(relay.Config{Site: p.site, ID: uint8(p.id), Sites: len(w.relays), Relays: relays, LaneRate: w.laneRate, Policies: w.policies[p.site], Uplink: w.stated[p.site], Desk: desk}, p.now())
	p.relay = &relayNode{core: core, desk: desk, pairings: make([]*pairing, w.sites())}
	p.drive(core)
	p.attachAll(func(id uint8, port access.Port) { core.AttachSibling(p.now(), id, port) },
		func(id uint8, f *wire.Frame) { core.FromSibling(p.now(), id, f) })
	for to := range w.sites() {
		if to != p.site {
			p.relay.pairings[to] = newPairing(p, to)
		}
	}
}

func (w *world) relaysOfSites() [][]uint8 {
	relays := make([][]uint8, len(w.relays))
	for site, count := range w.relays {
		for id := range count {
			relays[site] = append(relays[site], uint8(id))
		}
	}
	return relays
}

func (p *process) startController(relays []uint8) {
	core := controller.New(controller.Config{Site: p.site, Hosts: p.world.hosts, Relays: relays}, p.now())
	p.controller = &controllerNode{core}
	p.drive(core)
	p.attachAll(core.Access.Attach, func(id uint8, f *wire.Frame) { core.FromRelay(p.now(), id, f) })
}

func (p *process) startHost(relays []uint8) {
	w := p.world
	names := make([]string, w.sites())
	for i := range names {
		names[i] = fmt.Sprint("site ", i)
	}
	core := endpoint.New(transport.Config{Self: p.machine.host(), Hosts: w.hosts, Relays: relays, Multipath: !w.direct,
		Credentials: badge.Of(p.machine.host()), Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0))}, names, p.now())
	core.SetRelaysOfSites(w.relaysOfSites())
	core.Parties.SetRules(w.rules)
	if w.memory > 0 {
		core.Streams.LimitMemory(w.memory)
		core.Collectives.LimitMemory(w.memory)
	}
	if w.moves {
		core.Collectives.DrawPlace = drawPlaces(w.rand)
	}
	if w.diverts {
		core.Collectives.DrawWait = func() float64 { return w.rand.Float64() / 2 }
	}
	if w.adders {
		core.Collectives.DrawAdder = func() uint8 { return oneOf[uint8](w.rand, 0, 1, 1, 2) }
	}
	core.OnReplaced(func(time.Time) { // as the root package does, it leaves its relays
		if w.passesForOlder(p) {
			w.after(time.Second, func() { w.start(p.machine) })
		} else if !p.scrapped {
			w.violate("%v was told that it has been replaced", p)
		}
		w.after(0, func() { w.kill(p.machine) })
	})
	h := &hostNode{core: core}
	p.host = h
	p.drive(core)
	p.flush = func() {
		for core.Flush(p.now()); len(h.woken) > 0; core.Flush(p.now()) {
			t := h.woken[0]
			h.woken, t.woken = h.woken[1:], false
			t.do()
		}
	}
	attachments := p.attachAll(core.Access.Attach, func(id uint8, f *wire.Frame) {
		if w.hooks.toHost != nil {
			w.hooks.toHost(p, f)
		}
		core.FromRelay(p.now(), id, f)
	})
	if w.block > 0 {
		core.Access.SetBlock(w.block)
	}
	core.Access.Choose(p.now(), uint16(p.id), func(id uint8, wanted bool) { attachments[id].want(wanted) })
	for _, f := range w.flows {
		f.hostStarted(p)
	}
	for _, j := range w.jobs {
		j.hostStarted(p)
	}
	w.elastic.hostStarted(p)
	w.name.hostStarted(p)
}

// task is an application's goroutine: it runs after whatever woke it has returned.
type task struct {
	host  *hostNode
	do    func()
	woken bool
}

func (t *task) wake() {
	if !t.woken {
		t.woken = true
		t.host.woken = append(t.host.woken, t)
	}
}

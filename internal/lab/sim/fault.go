package sim

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

func (w *world) fault(format string, args ...any) {
	w.faults++
	w.logf("FAULT "+format, args...)
	if w.elastic != nil {
		w.after(0, func() { w.elastic.inspect(0) }) // it may be over before the next inspection
	}
}

// kill ends a process. Its kernel closes its connections.
func (w *world) kill(m *machine) {
	if m.running() {
		w.fault("%v is killed", m)
		w.readPanels(m)
		m.process.dead = true
		for _, closed := range m.process.onKill {
			closed()
		}
		if m.role == hostRole && w.lifelines {
			w.endLifeline(m.process)
		}
	}
}

// powerOff ends a process, and nobody is told. Its disk loses what was not synced.
func (w *world) powerOff(m *machine) {
	if m.running() {
		w.fault("%v loses power", m)
		w.readPanels(m)
		m.process.dead, m.dark = true, true
		m.disk.load(m.disk.synced)
		m.disk.anchor, m.vitals.dark = panel.MemoryAnchor{}, w.now
		for _, vanished := range m.process.onDark {
			vanished()
		}
	}
}

// drain stops a relay as an operator would.
func (w *world) drain(m *machine) {
	const drainTime = 1500 * time.Millisecond
	if !m.running() {
		return
	}
	w.fault("%v drains", m)
	p := m.process
	p.run(func() {
		p.relay.draining = true
		p.relay.core.Drain(p.now())
		for _, closed := range p.relay.onDrain {
			closed()
		}
		p.after(drainTime, func() { w.kill(m) })
	})
}

// pause freezes a process. What comes for it waits, and its clock runs on.
func (w *world) pause(m *machine) {
	if m.running() {
		w.fault("%v is paused", m)
		m.process.paused = true
	}
}

// resume wakes a process, whose timers race with its sockets.
func (w *world) resume(m *machine) {
	if m.running() && m.process.paused {
		w.logf("%v wakes", m)
		w.wake(m.process)
	}
}

func (w *world) wake(p *process) {
	if !p.paused {
		return
	}
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	if w.chance(0.5) {
		p.ring()
	}
	for _, do := range backlog {
		p.run(do)
	}
}

// ring ticks every state machine of a process now.
func (p *process) ring() {
	p.run(func() {
		for i := 0; i < len(p.alarms); i++ {
			p.alarms[i].armed = false
			p.alarms[i].machine.Tick(p.now())
		}
	})
}

// jump moves a process's clock. Nodes use the monotonic clock, so it only goes forward.
func (w *world) jump(m *machine, by time.Duration) {
	if m.running() {
		w.fault("%v's clock jumps by %v", m, by)
		m.process.epoch = m.process.epoch.Add(by)
		m.process.leapt += by
		m.process.ring()
	}
}

// setTamper makes a relay flip a bit in a share of the frames that it holds.
func (w *world) setTamper(m *machine, share float64) {
	w.fault("%v alters %v of its frames", m, share)
	m.tamper, w.tampered = share, true
}

// isolate cuts a machine off from its own site, the others, both or neither.
func (w *world) isolate(m *machine, lan, wan bool) {
	w.fault("%v: LAN cut %v, WAN cut %v", m, lan, wan)
	m.lanCut, m.wanCut = lan, wan
}

// estrange cuts the LAN between a relay and one other machine. Nil mends it.
func (w *world) estrange(relay, other *machine) {
	w.fault("%v cannot reach %v", relay, other)
	relay.estranged = other
}

// cutOneWay cuts or mends one direction of a link.
func (w *world) cutOneWay(from, to mesh.Site, cut bool) {
	if l := w.links[from][to]; l.cut != cut && l.capacity > 0 {
		w.fault("link %d>%d: cut %v", from, to, cut)
		l.cut = cut
	}
}

func (w *world) cutLink(a, b mesh.Site, cut bool) {
	w.cutOneWay(a, b, cut)
	w.cutOneWay(b, a, cut)
}

// partition cuts or mends every link between a set of sites and the rest.
func (w *world) partition(side mesh.SiteSet, cut bool) {
	for _, a := range side.Sites() {
		for b := range w.sites() {
			if !side.Has(b) {
				w.cutLink(a, b, cut)
			}
		}
	}
}

// narrow leaves a link working between one pair of relays only.
func (w *world) narrow(a, b *machine) {
	w.fault("only %v and %v can reach each other's sites", a, b)
	w.links[a.site][b.site].only, w.links[b.site][a.site].only = [2]*machine{a, b}, [2]*machine{b, a}
}

// restore undoes all that has been done to a machine.
func (w *world) restore(m *machine) {
	m.lanCut, m.wanCut, m.estranged, m.tamper = false, false, nil, 0
	m.disk.delay, m.disk.cached.Fault = 0, nil
	w.cure(m)
	w.resume(m)
	if m.role == relayRole && m.running() && m.process.relay.draining {
		w.kill(m)
	}
	w.start(m)
}

// restoreLink undoes all that has been done to a link, both ways.
func (w *world) restoreLink(a, b mesh.Site) {
	for _, l := range []*link{w.links[a][b], w.links[b][a]} {
		l.linkSpec, l.cut, l.only = l.usual, false, [2]*machine{}
	}
}

package sim

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
)

// As in package lan.
const (
	firstRetry  = 50 * time.Millisecond
	lastRetry   = time.Second
	userTimeout = 2 * access.Heartbeat
	portLimit   = 24 << 20
)

const (
	lanRate        = 3e9 // bytes a second, on each connection
	retransmission = 200 * time.Millisecond
)

// pipe is one direction of a LAN connection, and an access.Port. As TCP does, it
// keeps order, and holds what it cannot deliver for as long as it is open.
type pipe struct {
	from, to *process
	receive  func(*wire.Frame)
	frames   fifo.Queue[waitingFrame] // since they reached the far machine, or will
	bytes    int
	free     time.Duration
	stalled  int // frames that have found the LAN cut
	closed   bool
	arrive   func()

	// These serve illness.go.
	waiting           [wire.Classes]fifo.Queue[waitingFrame]
	lastClass         wire.Class // of chunks
	inCards           int        // bytes
	cardWait          time.Duration
	delivered, resent int   // packets
	carried           int   // bytes
	back              *pipe // the other direction, at a client
}

func newPipe(from, to *process, receive func(*wire.Frame)) *pipe {
	p := &pipe{from: from, to: to, receive: receive}
	p.arrive = func() {
		p.stalled++
		if p.stalled == 1 {
			p.release()
		}
	}
	return p
}

// Send implements access.Port.
func (p *pipe) Send(f *wire.Frame) bool {
	w, class := p.from.world, f.Class() // before any tampering
	if p.closed || p.bytes >= portLimit {
		return false
	}
	if p.from.tamper > 0 && len(f.B) > p.from.tamperOver && f.Kind() == wire.KindPacket && f.Arrived() && w.chance(p.from.tamper) {
		w.flip(f.B)
	}
	p.bytes += len(f.B)
	p.from.usage.lanOut += len(f.B)
	if p.inCards == 0 && !p.from.ill.limits(p.from.ill.out) && !p.to.ill.limits(p.to.ill.in) {
		p.transmit(f, 0)
		return true
	}
	p.waiting[class].Push(waitingFrame{f, w.now})
	p.pump()
	return true
}

func (p *pipe) transmit(f *wire.Frame, wait time.Duration) {
	w := p.from.world
	wait += p.lateness(len(f.B))
	p.free = max(p.free, w.now+wait) + seconds(float64(len(f.B))/lanRate)
	p.frames.Push(waitingFrame{f, p.free + lanDelay})
	p.to.after(p.free-w.now+lanDelay, p.arrive)
}

func (p *pipe) release() {
	w := p.from.world
	if !p.closed && !lanWorks(p.from.machine, p.to.machine) {
		p.to.after(retransmission, p.release)
		return
	}
	for ; p.stalled > 0; p.stalled-- {
		f := p.frames.Pop().frame
		p.bytes -= len(f.B)
		if p.closed {
			f.Release()
			continue
		}
		p.carried += len(f.B)
		p.to.usage.lanIn += len(f.B)
		p.to.usage.frames++
		w.note(xxh3.Hash(f.B[:min(len(f.B), 64)]))
		p.receive(f)
	}
}

// attachment keeps a node connected to one relay of its site, as lan.Dialer does.
type attachment struct {
	*process
	target  *machine
	attach  func(relay uint8, port access.Port)
	receive func(relay uint8, f *wire.Frame)
	wait    time.Duration
	spared  bool   // the node wants no connection
	engaged bool   // it is connected, or will try again
	hangUp  func() // nil until it has connected
}

// want is lan.Choice.Set.
func (a *attachment) want(wanted bool) {
	a.spared = !wanted
	a.after(0, func() {
		switch {
		case a.spared && a.hangUp != nil:
			a.hangUp()
		case !a.spared && !a.engaged:
			a.wait = firstRetry
			a.connect()
		}
	})
}

// attachAll connects a process to every relay of its site but itself, and returns the attachments in order.
func (p *process) attachAll(attach func(uint8, access.Port), receive func(uint8, *wire.Frame)) (all []*attachment) {
	for _, m := range p.world.relayAt[p.site] {
		if m != p.machine {
			a := &attachment{process: p, target: m, attach: attach, receive: receive, wait: firstRetry}
			a.connect()
			all = append(all, a)
		}
	}
	return all
}

func (a *attachment) connect() {
	a.engaged = !a.spared
	if a.spared {
		return
	}
	a.dial(a.target, func(far *process) {
		if far == nil || far.dead || a.spared {
			a.retry()
			return
		}
		a.wait = firstRetry
		a.serve(far)
	})
}

func (a *attachment) retry() {
	a.after(a.world.between(a.wait/2, a.wait), a.connect)
	a.wait = min(2*a.wait, lastRetry)
}

var clientRoles = [...]relay.Role{relayRole: relay.Sibling, hostRole: relay.Host, controllerRole: relay.Controller}

func (a *attachment) serve(far *process) {
	var client *relay.Client
	id, core, heard := uint8(a.target.id), far.relay.core, false
	up := newPipe(a.process, far, func(f *wire.Frame) { core.FromClient(far.now(), client, f) })
	down := newPipe(far, a.process, func(f *wire.Frame) {
		heard = true
		a.receive(id, f)
	})
	far.after(0, func() { client = core.Attach(far.now(), clientRoles[a.role], uint16(a.id), down) })
	up.back = down
	a.attach(id, up)

	// The relay reads what was carried before it learns of the end.
	detach := func() {
		up.closed = true
		core.Detach(client)
	}
	closeUp := func() {
		if a.world.passes(a.machine, far.machine) {
			far.after(max(up.free-a.world.now, 0)+2*lanDelay, detach)
		} else {
			far.after(userTimeout, detach)
		}
	}
	hangUp := func() {
		if !down.closed {
			down.closed = true
			closeUp()
			a.attach(id, nil)
			a.retry()
		}
	}
	a.hangUp = hangUp
	a.onKill = append(a.onKill, closeUp)
	a.onDark = append(a.onDark, func() { far.after(access.Heartbeat+userTimeout, detach) })
	far.onKill = append(far.onKill, func() { a.after(2*lanDelay, hangUp) })
	var watch func()
	watch = func() {
		if heard && !down.closed {
			heard = false
			a.after(2*access.Heartbeat, watch)
		} else {
			hangUp()
		}
	}
	a.after(2*access.Heartbeat, watch)
}

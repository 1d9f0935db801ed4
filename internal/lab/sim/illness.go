package sim

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/lab/weather"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// illness is what ails a machine that is alive. The zero value is health.
type illness struct {
	loss    float64       // the share of packets that it sends
	deaf    float64       // and of those that come to it from other sites
	delay   time.Duration // added to all that it sends
	out, in *link         // its own network, if that is slow
	packets *link         // its kernel, if that limits the packets of both ways together
	window  int           // the most bytes that a connection may have in that network, and still begin a frame
	steal   weather.Steal
	wanOnly bool // loss and delay spare the LAN
	listens bool // it is starved, and finishes a handshake all the same
	rivals  int  // processes that each take as much of its processor as it gets; only with a speed
	spell   int  // counts starvations, so that an old one's timers stop
}

const (
	starvePeriod = 100 * time.Millisecond
	bytesPerMbit = 1e6 / 8
	cardQueue    = 50 * time.Millisecond
	// TCP repairs a loss within fastRepair, unless nothing follows the lost packet.
	fastRepair = 2 * time.Millisecond
)

func (w *world) loseAt(m *machine, share float64) {
	w.fault("%v loses %v of its packets", m, share)
	m.ill.loss = share
}

func (w *world) delayAt(m *machine, by time.Duration) {
	w.fault("%v sends %v late", m, by)
	m.ill.delay = by
}

// slow limits a machine's own network to rate bytes a second each way. Unless sicken gives it a window, a connection
// passes one frame at a time, however small, which is harsher than TCP.
func (w *world) slow(m *machine, rate float64) {
	w.fault("%v's network carries %v bytes a second", m, rate)
	// TCP is imitated a whole chunk at a time, so the queue has room for that beside packets.
	spec := linkSpec{capacity: rate, queue: cardQueue + seconds(2*wire.ChunkSize/rate)}
	m.ill.out, m.ill.in = &link{linkSpec: spec}, &link{linkSpec: spec}
}

// sicken replaces all that ails a machine.
func (w *world) sicken(m *machine, ill scenario.Illness) {
	w.cure(m)
	w.fault("%v has %+v", m, ill)
	m.ill.loss, m.ill.delay = ill.Loss, ill.Delay
	m.ill.window = wire.ChunkSize - 1 // so that small frames follow each other closely, as in TCP
	m.ill.steal = weather.NewSteal(ill.Stolen, w.rand.Uint64())
	if ill.Mbps > 0 {
		w.slow(m, ill.Mbps*bytesPerMbit)
	}
	if ill.PPS > 0 { // its queue has room for chunks, as a slow card's has
		m.ill.packets = &link{linkSpec: linkSpec{capacity: ill.PPS, queue: cardQueue + seconds(2*wire.ChunkSize/packetSize/ill.PPS)}}
	}
	if ill.Starved > 0 {
		w.starve(m, ill.Starved)
	}
}

// starve stops a machine for a share of every starvePeriod.
func (w *world) starve(m *machine, share float64) {
	w.fault("%v is stopped for %v of the time", m, share)
	m.ill.spell++
	spell := m.ill.spell
	var period func()
	period = func() {
		if m.ill.spell != spell {
			return
		}
		w.after(starvePeriod, period)
		if p := m.process; m.running() && !p.paused {
			p.paused = true
			w.after(seconds(share*starvePeriod.Seconds()), func() { w.wake(p) })
		}
	}
	period()
}

// cure ends every illness of a machine.
func (w *world) cure(m *machine) {
	w.logf("%v is well", m)
	m.ill = illness{spell: m.ill.spell + 1}
}

// setMTU makes a link drop larger packets silently. 0 undoes it.
func (w *world) setMTU(from, to mesh.Site, size int) {
	w.fault("link %d>%d: MTU %d", from, to, size)
	w.links[from][to].mtu = size
}

// throughCards queues bytes at the slow networks of two machines, and returns how long they take.
func (w *world) throughCards(from, to *machine, size int) time.Duration {
	return max(from.ill.pass(from.ill.out, w.now, size), to.ill.pass(to.ill.in, w.now, size))
}

// pass queues bytes at one side of a machine's card and at its kernel, which both work only while it runs.
func (ill *illness) pass(card *link, now time.Duration, size int) (wait time.Duration) {
	if !ill.limits(card) {
		return 0
	}
	ran := ill.steal.Ran(now)
	if card != nil {
		wait = card.occupy(ran, size)
	}
	if ill.packets != nil {
		wait = max(wait, ill.packets.occupy(ran, max(1, (size+packetSize/2)/packetSize)))
	}
	return ill.steal.When(ran+wait) - now
}

// limits reports whether packets must queue at one side of a machine's card.
func (ill *illness) limits(card *link) bool { return card != nil || ill.packets != nil }

func (ill *illness) overflows(card *link, now time.Duration) bool {
	ran := ill.steal.Ran(now)
	return (card != nil && card.overflows(ran)) || (ill.packets != nil && ill.packets.overflows(ran))
}

// illDrops reports whether illness costs a packet between two machines its life.
func (w *world) illDrops(from, to *machine) bool {
	return w.chance(from.ill.loss) || w.chance(to.ill.deaf) || from.ill.overflows(from.ill.out, w.now) || to.ill.overflows(to.ill.in, w.now)
}

// waitingFrame is in a port's queue, behind a slow network.
type waitingFrame struct {
	frame *wire.Frame
	since time.Duration
}

// pump passes the frames that wait into slow networks as TCP's window allows, control frames first, and the classes of chunks in turn.
func (p *pipe) pump() {
	w := p.from.world
	for p.inCards <= max(p.from.ill.window, p.to.ill.window) {
		next := wire.Control
		for i := wire.Class(0); p.waiting[next].Len() == 0 && i < wire.Classes-1; i++ {
			next = 1 + (p.lastClass+i)%(wire.Classes-1)
		}
		if p.waiting[next].Len() == 0 {
			break
		}
		p.lastClass = cmp.Or(next, p.lastClass)
		f := p.waiting[next].Pop().frame
		size := len(f.B)
		p.inCards, p.cardWait = p.inCards+size, w.throughCards(p.from.machine, p.to.machine, size)
		p.transmit(f, p.cardWait)
		w.after(p.cardWait, func() {
			p.inCards -= size
			p.pump()
		})
	}
	if p.inCards == 0 {
		p.cardWait = 0
	}
}

// lateness draws the losses of a frame, and returns what they and its sender's delay add.
func (p *pipe) lateness(size int) (delay time.Duration) {
	packets, loss := 1+size/packetSize, p.from.ill.loss
	p.delivered += packets
	if p.from.ill.wanOnly {
		return 0
	}
	delay = p.from.ill.delay
	for i := 0; i < packets && loss > 0; i++ {
		switch {
		case !p.from.world.chance(loss):
			continue
		case i == packets-1:
			delay += retransmission
		default:
			delay += fastRepair
		}
		p.resent++
	}
	return delay
}

// TakeLosses implements access.Gauged.
func (p *pipe) TakeLosses() (delivered, resent int, queued bool) {
	delivered, resent = p.delivered, p.resent
	p.delivered, p.resent = 0, 0
	return delivered, resent, p.cardWait > 0
}

// Progress implements access.Gauged.
func (p *pipe) Progress() (progress access.Progress) {
	progress.Out = access.Passage{Passed: uint64(p.carried + p.unread()), Waiting: p.bytes - p.unread()}
	if p.back != nil {
		progress.In = access.Passage{Passed: uint64(p.back.carried), Waiting: p.back.unread()}
	}
	return progress
}

// unread returns the bytes that the far machine's kernel has, and its process has not.
func (p *pipe) unread() (bytes int) {
	for i := p.stalled; i < p.frames.Len() && p.frames.At(i).since <= p.from.world.now; i++ {
		bytes += len(p.frames.At(i).frame.B)
	}
	return bytes
}

// Full implements access.Gauged.
func (p *pipe) Full(class wire.Class) bool {
	const fullTime = 20 * time.Millisecond
	q := &p.waiting[class]
	return q.Len() > 0 && p.cardWait*time.Duration(q.Len()) >= fullTime
}

// Backlog implements access.Gauged.
func (p *pipe) Backlog() (wait time.Duration, choked bool) {
	for _, chunks := range p.waiting[1:] {
		if chunks.Len() > 0 {
			wait, choked = max(wait, p.from.world.now-chunks.At(0).since), true
		}
	}
	return wait + p.cardWait, choked
}

// randomIllness comes on top of a run's other faults, in one run of three.
func (w draws) randomIllness(length time.Duration) {
	for range oneOf(w.rand, 0, 0, 0, 0, 0, 0, 1, 2, 5) {
		lasts := w.between(0, oneOf(w.rand, time.Second, length, 4*length))
		w.after(w.between(300*time.Millisecond, length-1), func() {
			undo := oneOf(w.rand, w.sickMachine, w.sickMachine, w.sickMachine, w.blackHole)()
			w.after(lasts, func() {
				if !w.calm {
					undo()
				}
			})
		})
	}
}

func (w draws) randomSteal(length time.Duration) {
	for range oneOf(w.rand, 1, 2, 4, 8) {
		w.strike(w.between(0, length/2), w.between(0, 2*length), func() func() {
			m := oneOf(w.rand, w.anyRelay, w.anyHost)()
			w.sicken(m, scenario.Illness{Stolen: oneOf(w.rand, 0, 0.2, 0.75, 0.95), PPS: oneOf[float64](w.rand, 0, 2000, 10000)})
			return func() { w.cure(m) }
		})
	}
}

func (w draws) sickMachine() func() {
	r, m := w.rand, oneOf(w.rand, w.anyRelay, w.anyRelay, w.anyHost)()
	m.ill.wanOnly = m.role == relayRole && w.chance(0.3)
	switch r.IntN(4) {
	case 0:
		w.loseAt(m, oneOf(r, 0.01, 0.05, 0.2))
	case 1:
		w.delayAt(m, oneOf[time.Duration](r, 30, 300, 1000)*time.Millisecond)
	case 2:
		w.slow(m, oneOf(r, 200e3, 1.25e6))
	default:
		w.starve(m, oneOf(r, 0.5, 0.95))
	}
	return func() { w.cure(m) }
}

func (w draws) blackHole() func() {
	a, b := w.anySite(), w.anySite()
	w.setMTU(a, b, oneOf(w.rand, 1280, 1300, 1400))
	return func() { w.setMTU(a, b, 0) }
}

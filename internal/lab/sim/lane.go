package sim

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane/udp"
)

const (
	ipOverhead = 28
	pathMTU    = 1500
	// socketBuffer is how much a paused relay's kernel keeps for it, in events of any kind.
	socketBuffer = 2000
)

// packetLane is the production UDP lane, both ends, as udp.Lane and udp.Server run it.
type packetLane struct {
	*pairing
	far      *process
	sender   *udp.Sender
	receiver *udp.Receiver
	woken    bool
	stopped  bool
	due      time.Time // of the timer, or zero
	poller   func()
}

func newPacketLane(p *pairing, far *process) *packetLane {
	secret, id := p.world.rand.Uint64(), p.world.rand.Uint32N(udp.MaxLaneID)
	keys := func(acks bool, epoch uint32) []byte {
		key := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, secret), epoch)
		return wire.AppendBool(append(key, 0, 0, 0), acks)
	}
	l := &packetLane{pairing: p, far: far, sender: udp.NewSender(id, keys, p, p.now()),
		receiver: udp.NewReceiver(id, keys, func(f *wire.Frame) { far.fromLane(p.site, f) }, far.now())}
	l.poller = func() {
		l.woken = false
		l.sender.Wake()
		l.poll()
	}
	l.wake()
	return l
}

func (l *packetLane) wake() {
	if !l.woken {
		l.woken = true
		l.after(0, l.poller)
	}
}

func (l *packetLane) stop() {
	l.stopped = true
	l.sender.Close(l.now())
}

func (l *packetLane) poll() {
	if l.stopped {
		return
	}
	w, now := l.world, l.now()
	for polls := 0; ; polls++ {
		batch, size := l.sender.Poll(now, w.scratch[:udp.MaxBatch])
		if len(batch) == 0 {
			break
		}
		if polls > maxSpins {
			w.violate("%v: its lane to site %d never stops sending", l.process, l.to)
			return
		}
		l.process.sendPackets(l.far, batch, size, l.arrived)
	}
	if due := l.sender.Deadline(); l.due.IsZero() || due.Before(l.due) {
		l.due = due
		l.after(max(due.Sub(now), 0)+timerLag, func() {
			if l.due.Equal(due) {
				l.due = time.Time{}
				l.poll()
			}
		})
	}
}

func (l *packetLane) arrived(batch []byte, size int, waited time.Duration) {
	now, genuine := l.far.now(), false
	for ; len(batch) > 0; batch = batch[size:] {
		genuine = l.receiver.Receive(udp.Arrival(now, waited), batch[:size]) == nil || genuine
	}
	if !genuine {
		return
	}
	if ack := l.receiver.Ack(now, l.world.scratch[:0]); len(ack) > 0 {
		l.far.sendPackets(l.process, ack, len(ack), l.acked)
	}
}

func (l *packetLane) acked(ack []byte, _ int, _ time.Duration) {
	if !l.stopped && l.sender.Receive(l.now(), ack) == nil && l.sender.Stirred() {
		l.poll()
	}
}

// sendPackets puts packets of one size on a link, where each meets its own fate.
// Those that keep their place arrive together, as with receive offload.
func (p *process) sendPackets(to *process, batch []byte, size int, receive func(batch []byte, size int, waited time.Duration)) {
	w := p.world
	p.usage.wanOut += len(batch) / size * (size + ipOverhead)
	l := w.links[p.site][to.site]
	if !w.passes(p.machine, to.machine) || size+ipOverhead > cmp.Or(l.mtu, pathMTU) || len(to.backlog)+to.waiting.Len() > socketBuffer {
		return
	}
	handOver := func(after time.Duration, packets *wire.Frame) {
		after += to.ill.steal.Wait(w.now + after) // a kernel stamps a packet only when it runs
		due := w.now + after
		to.after(after, func() {
			to.wanIn += len(packets.B)
			receive(packets.B, size, w.now-due)
			packets.Release()
		})
	}
	deliver := handOver
	if l.downlink != nil {
		deliver = func(after time.Duration, packets *wire.Frame) {
			w.after(after, func() {
				var wait time.Duration
				packets.B, wait = l.downlink.narrow(w.now, packets.B, size)
				if len(packets.B) == 0 {
					packets.Release()
					return
				}
				handOver(wait, packets)
			})
		}
	}
	together, transit := wire.Alloc(len(batch)), time.Duration(0)
	together.B = together.B[:0]
	queue := l.queueOf(w.now, p.machine)
	for ; len(batch) > 0; batch = batch[size:] {
		if w.illDrops(p.machine, to.machine) || w.loses(l) {
			continue
		}
		crossing, dropped := w.wayOf(l, queue, flowOf(p.machine, to.machine), true).carry(w.now, size+ipOverhead)
		if dropped {
			continue
		}
		before := transit
		transit = crossing + w.throughCards(p.machine, to.machine, size+ipOverhead) + p.ill.delay
		if l.sprays && len(together.B) > 0 {
			deliver(before, together.Clone())
			together.B = together.B[:0]
		}
		packet := wire.Frame{B: batch[:size]}
		if w.chance(l.corrupt) {
			w.flip(packet.B)
		}
		if w.chance(l.duplicate) {
			deliver(transit+w.disorder(l), packet.Clone())
		}
		if late := w.disorder(l); late > 0 {
			deliver(transit+late, packet.Clone())
		} else {
			together.B = append(together.B, packet.B...)
		}
	}
	if len(together.B) > 0 {
		deliver(transit, together)
	} else {
		together.Release()
	}
}

package sim

import (
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

const (
	coarsePing    = 200 * time.Millisecond
	coarseReport  = 50 * time.Millisecond
	coarseSilence = 700 * time.Millisecond
	// coarseQueue is what lanes keep queued on their link.
	coarseQueue = 2 * time.Millisecond
	packetSize  = 1400
	// goodput is the share of a link that is left for frames, after packets' headers.
	goodput = 0.95
)

// coarseLane is an ideal lane that moves whole frames, at a fortieth of the
// cost of packets. It is told its link's capacity; a frame that loses a packet
// is a round trip late. It stands for TCP lanes, and makes large runs possible.
type coarseLane struct {
	*pairing
	far   *process
	link  *link
	state lane.State

	held      []*heldFrame // in order of sending; some are done
	heard     time.Duration
	pinged    time.Duration
	delivered int
	pulled    time.Duration // when it last took a chunk
	pulling   bool          // a pull of chunks is scheduled
	woken     bool
	stopped   bool
}

type heldFrame struct{ frame *wire.Frame }

func newCoarseLane(p *pairing, far *process) *coarseLane {
	w := p.world
	l := &coarseLane{pairing: p, far: far, link: w.links[p.site][far.site], heard: -time.Hour, pinged: -time.Hour, pulled: -time.Hour}
	p.after(0, l.tick)
	return l
}

func (l *coarseLane) busy() bool { return l.world.now-l.pulled < 2*coarseReport }

func (l *coarseLane) tick() {
	w := l.world
	if l.stopped {
		return
	}
	if w.now-l.pinged >= coarsePing {
		l.pinged = w.now
		l.cross(l.link.delay, func() {}, func() {})
	}
	l.report()
	if l.busy() {
		l.after(coarseReport, l.tick)
	} else {
		l.after(coarsePing, l.tick)
	}
}

func (l *coarseLane) report() {
	w, s := l.world, &l.state
	s.RTT, s.Loss = w.roundTrip(l.machine, l.far.machine), l.link.loss
	s.Up = w.now-l.heard < coarseSilence+2*s.RTT
	s.Delivered, s.Full = l.delivered, l.pulling
	l.delivered = 0
	l.Report(l.now(), *s)
	if !s.Up {
		l.giveBack()
	}
}

func (l *coarseLane) giveBack() {
	held := l.held
	l.held = nil
	for _, h := range held {
		if f := h.frame; f != nil {
			h.frame = nil
			l.Return(l.now(), f)
		}
	}
}

func (l *coarseLane) wake() {
	if !l.woken {
		l.woken = true
		l.after(0, func() {
			l.woken = false
			l.pull()
		})
	}
}

func (l *coarseLane) stop() {
	l.stopped = true
	l.Report(l.now(), lane.State{})
	l.giveBack()
}

// pull takes control frames at once, and chunks as the link makes room.
func (l *coarseLane) pull() {
	w := l.world
	for !l.stopped {
		f := l.Next(l.now(), l.pulling)
		if f == nil {
			return
		}
		chunk, h := f.Class() != wire.Control, &heldFrame{f}
		for len(l.held) > 0 && l.held[0].frame == nil {
			l.held = l.held[1:]
		}
		l.held = append(l.held, h)
		l.send(h)
		if chunk {
			l.pulled = w.now
		}
		if wait := l.link.backlog(w.now) - coarseQueue; chunk && wait > 0 {
			l.pulling = true
			l.after(wait, func() {
				l.pulling = false
				l.pull()
			})
		}
	}
}

// send sends a frame until it is acknowledged or given back.
func (l *coarseLane) send(h *heldFrame) {
	w, link, size := l.world, l.link, len(h.frame.B)
	l.usage.wanOut += size
	transit, rtt := link.occupy(w.now, int(float64(size)/goodput/(1-link.loss))), l.state.RTT
	intact := math.Pow((1-link.loss)*(1-link.corrupt)*(1-l.ill.loss), float64(1+size/packetSize))
	if w.chance(1-intact) && !h.frame.Has(wire.Urgent) {
		transit += rtt
	}
	transit += w.disorder(link) + w.throughCards(l.machine, l.far.machine, size)
	deliver := func(f *wire.Frame) func() { return func() { l.far.fromLane(l.site, f) } }
	if w.steady {
		l.cross(transit, deliver(h.frame), func() { l.delivered += size })
		h.frame = nil
		return
	}
	l.cross(transit, deliver(h.frame.Clone()), func() {
		if h.frame != nil {
			l.delivered += size
			h.frame.Release()
			h.frame = nil
		}
	})
	if w.chance(link.duplicate) {
		l.cross(transit+w.disorder(link), deliver(h.frame.Clone()), func() {})
	}
	l.after(transit+2*rtt+coarsePing, func() {
		if h.frame != nil {
			l.send(h)
		}
	})
}

// cross runs arrived at the far end and then answered at this one, as far as the network allows.
func (l *coarseLane) cross(transit time.Duration, arrived, answered func()) {
	w := l.world
	if !w.passes(l.machine, l.far.machine) {
		return
	}
	l.far.after(transit+l.ill.delay, func() {
		arrived()
		if !w.passes(l.far.machine, l.machine) {
			return
		}
		l.after(w.links[l.to][l.site].delay+l.far.ill.delay, func() {
			l.heard = w.now
			answered()
			if !l.state.Up && !l.stopped {
				l.report()
			}
		})
	})
}

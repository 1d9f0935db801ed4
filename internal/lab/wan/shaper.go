package wan

// A segment's way, all within the sending site's shaper:
//
//	leave:  the sender's own network, if it is ill
//	cross:  narrows -> its site's uplink -> link's queue -> bottleneck -> loss and faults -> jitter and delay
//	narrow: the receiving site's downlink, then the receiver's own network if it is ill
//
// Neighbouring segments that share a fate stay together as one flight, so that
// offloaded bursts reach the receiver as bursts.

import (
	"math/rand/v2"
	"time"
)

const (
	// maxBurst bounds how long a segment waits for later ones in its flight.
	// Smaller is truer to a wire; larger saves system calls at both ends.
	maxBurst = 2 * time.Millisecond
	// reorderHold is how much later a reordered segment arrives: long enough
	// for others to pass it on any link that the lab runs.
	reorderHold = 10 * time.Millisecond
)

// shaper decides the fate of what one site sends. It does no I/O and is
// handed the time. Apart from lateness, it belongs to one goroutine at a time.
type shaper struct {
	network  *Network
	site     *site
	index    int // among the site's shapers
	number   int // among the network's
	random   *rand.Rand
	arena    arena
	flights  flights
	launched uint64
	scratch  [maxHead]byte
	lateness histogram
}

func newShaper(n *Network, s *site) *shaper {
	return &shaper{network: n, site: s, index: len(s.shapers), number: len(n.shapers), random: rand.New(rand.NewPCG(n.options.Seed, uint64(len(n.shapers))))}
}

// reserve prepares memory for all that the site's links can hold, within reason.
func (s *shaper) reserve() {
	const mostBytes = 128 << 20
	var bytes float64
	for _, l := range s.site.out {
		if l != nil {
			bytes += l.queue.limitBytes + l.spec.Mbps.Peak()*bytesPerMbit*l.spec.RTTMs/2e3
		}
	}
	// A block is held until its slowest frame has arrived.
	s.arena.reserve(int(min(1.5*bytes, mostBytes)) / len(s.site.shapers))
}

// accept takes a frame that was just read into the arena's room.
func (s *shaper) accept(now time.Duration, frame []byte) {
	p, ok := parsePacket(frame)
	if !ok {
		return
	}
	nodes := *s.network.nodes.Load()
	from, to := nodes[p.source()], nodes[p.destination()]
	if from == nil || to == nil || from.isolated.Load() || to.isolated.Load() {
		return
	}
	launched := s.launched
	whole := flight{due: now, packet: p, end: p.segments, block: s.arena.current, from: from, to: to}
	ill := from.illness.Load()
	if ill != nil {
		s.leave(whole, ill)
	} else {
		s.route(whole)
	}
	if s.launched != launched {
		s.arena.keep(len(frame))
	}
}

// route sends on a flight that has left its sender.
func (s *shaper) route(f flight) {
	f.stage = atMachine
	l := s.site.out[f.to.site.index]
	blocked := s.network.options.BlockUDP && f.packet.protocol() == protocolUDP
	switch {
	case f.to.site == s.site:
		f.due += f.from.delay + f.to.delay
		s.launch(f)
	case l != nil && !blocked:
		s.cross(l, f)
	}
}

// cross sends a flight over a link, segment by segment.
func (s *shaper) cross(l *link, f flight) {
	s.site.sendMu.Lock()
	defer s.site.sendMu.Unlock()
	c, zero := l.conditions.Load(), time.Duration(s.network.traceZero.Load())
	delay, route := c.delay+f.from.delay+f.to.delay, f.packet.flow().hash()
	if f.to.site.downlink != nil {
		f.stage = atDownlink
	}
	run := s.gather(f)
	var carried, overflow, lost int
	for i := f.first; i < f.end; i++ {
		size := f.packet.wireLen(i)
		sent, fate := f.due, accepted
		if c.cut || size > c.mtu {
			fate = outage
		}
		if l.spec.Spray {
			route = s.random.Uint64()
		}
		// These two count their waits from the segment's start, so that one that has waited elsewhere holds up no others.
		var narrowed, shared time.Duration
		if fate == accepted {
			narrowed, fate = l.narrows.admit(f.due, zero, &f.packet, route, size)
		}
		if fate == accepted && s.site.uplink != nil {
			sent, fate = s.site.uplink.admit(sent, zero, size)
		}
		if fate == accepted {
			sent, fate = l.queue.admit(sent, zero, size)
		}
		if fate == accepted {
			shared, fate = l.bottleneck.admitFrom(f.due, zero, size)
		}
		switch fate {
		case overflowed:
			overflow += size
		case outage:
			lost += size
		case accepted:
			carried += size
			inBurst := l.bursts.Advance(sent)
			if inBurst || s.happens(c.loss) {
				lost += size
			} else {
				s.impair(c, &run, i, max(l.jitter.Release(sent), narrowed, shared)+delay+l.spec.Detour(route))
			}
		}
	}
	run.flush()
	l.drainedAt.Store(int64(l.queue.drainedAt()))
	counts := l.countsOf(f.from)
	counts.carried.Add(uint64(carried))
	if !f.from.tenant {
		l.byCluster[f.from.cluster.Load()].Add(uint64(carried))
	}
	counts.overflow.Add(uint64(overflow))
	counts.lost.Add(uint64(lost))
}

// impair adds a surviving segment to its run, unless a fault has other plans.
func (s *shaper) impair(c *conditions, run *gatherer, segment int, due time.Duration) {
	if s.happens(c.corrupt) {
		run.packet.corrupt(segment, s.random)
	}
	if s.happens(c.duplicate) {
		run.alone(segment, due)
	}
	if s.happens(c.reorder) {
		run.alone(segment, due+reorderHold)
	} else {
		run.add(segment, due)
	}
}

func (s *shaper) happens(chance float64) bool { return chance > 0 && s.random.Float64() < chance }

// narrow passes a flight through a queue to its next stage, and returns the bytes that did not fit.
func (s *shaper) narrow(f flight, admit func(time.Duration, int) (time.Duration, verdict), next stage) (overflow uint64) {
	f.stage = next
	run := s.gather(f)
	for i := f.first; i < f.end; i++ {
		size := f.packet.wireLen(i)
		due, fate := admit(f.due, size)
		if fate == accepted {
			run.add(i, due)
		} else {
			overflow += uint64(size)
		}
	}
	run.flush()
	return overflow
}

// nextDue returns when the next flight arrives, if there is one.
func (s *shaper) nextDue() (time.Duration, bool) {
	if len(s.flights) == 0 {
		return 0, false
	}
	return s.flights[0].due, true
}

// deliver finishes the next flight, if it is due, and reports whether it was.
// write borrows the two parts of the frame.
func (s *shaper) deliver(now time.Duration, write func(to *Node, head, payload []byte)) bool {
	if due, ok := s.nextDue(); !ok || due > now {
		return false
	}
	f := s.flights.pop()
	ill := f.to.illness.Load()
	switch {
	case f.stage == atSiteEdge:
		s.route(f)
	case f.stage == atDownlink:
		overflow := s.narrow(f, f.to.site.downlink.admit, atMachine)
		s.site.out[f.to.site.index].countsOf(f.from).overflow.Add(overflow)
	case f.stage == atMachine && ill != nil:
		s.narrow(f, ill.admit, arrived)
	case !f.to.isolated.Load():
		s.lateness.record(now - f.due)
		write(f.to, f.packet.head(&s.scratch, f.first, f.end), f.packet.payload(f.first, f.end))
	}
	s.arena.release(f.block)
	return true
}

func (s *shaper) launch(f flight) {
	s.launched++
	f.order = s.launched
	f.block.refs++
	s.flights.push(f)
}

// gatherer joins consecutive segments of one packet into flights.
type gatherer struct {
	flight
	shaper   *shaper
	firstDue time.Duration
}

func (s *shaper) gather(like flight) gatherer {
	like.first, like.end = 0, 0
	return gatherer{flight: like, shaper: s}
}

func (g *gatherer) add(segment int, due time.Duration) {
	if g.first == g.end || segment != g.end || due-g.firstDue > maxBurst || due < g.due {
		g.flush()
		g.first, g.firstDue = segment, due
	}
	g.end, g.due = segment+1, due
}

// alone launches a segment outside any run.
func (g *gatherer) alone(segment int, due time.Duration) {
	f := g.flight
	f.first, f.end, f.due = segment, segment+1, due
	g.shaper.launch(f)
}

func (g *gatherer) flush() {
	if g.first < g.end {
		g.shaper.launch(g.flight)
		g.first = g.end
	}
}

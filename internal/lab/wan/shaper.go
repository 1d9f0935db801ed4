package wan

// A segment's way, all within the sending site's shaper:
//
//	accept:  sender's uplink -> link's queue -> loss and faults -> delay
//	deliver: receiver's downlink -> the receiving node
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
// handed the time. Apart from lateness, it belongs to one goroutine.
type shaper struct {
	network  *Network
	site     *site
	index    int // among the site's shapers
	random   *rand.Rand
	arena    arena
	flights  flights
	launched uint64
	scratch  [maxHead]byte
	lateness histogram
}

func newShaper(n *Network, s *site) *shaper {
	return &shaper{network: n, site: s, index: len(s.shapers), random: rand.New(rand.NewPCG(n.options.Seed, uint64(len(n.shapers))))}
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
	whole := flight{due: now + from.delay + to.delay, packet: p, end: p.segments, block: s.arena.current, to: to}
	if to.site == s.site {
		s.launch(whole)
	} else if l := s.site.out[to.site.index]; l != nil && !(s.network.options.BlockUDP && p.protocol() == protocolUDP) {
		s.cross(l, now, whole)
	}
	if s.launched != launched {
		s.arena.keep(len(frame))
	}
}

// cross sends a packet over a link, segment by segment.
func (s *shaper) cross(l *link, now time.Duration, whole flight) {
	s.site.sendMu.Lock()
	defer s.site.sendMu.Unlock()
	c, zero := l.conditions.Load(), time.Duration(s.network.traceZero.Load())
	delay := c.delay + whole.due - now
	if whole.to.site.downlink != nil {
		whole.via = l
	}
	run := s.gather(whole)
	var carried, overflow, lost int
	for i := range whole.packet.segments {
		size := whole.packet.wireLen(i)
		sent, fate := now, accepted
		if c.cut {
			fate = outage
		}
		if fate == accepted && s.site.uplink != nil {
			sent, fate = s.site.uplink.admit(sent, zero, size)
		}
		if fate == accepted {
			sent, fate = l.queue.admit(sent, zero, size)
		}
		switch fate {
		case overflowed:
			overflow += size
		case outage:
			lost += size
		case accepted:
			carried += size
			if s.happens(c.loss) {
				lost += size
			} else {
				s.impair(c, &run, i, sent+delay)
			}
		}
	}
	run.flush()
	l.drainedAt.Store(int64(l.queue.drainedAt()))
	l.carried.Add(uint64(carried))
	l.overflow.Add(uint64(overflow))
	l.lost.Add(uint64(lost))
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

// descend passes an arriving flight through the receiving site's downlink.
func (s *shaper) descend(f flight) {
	l, site := f.via, f.to.site
	f.via = nil
	run := s.gather(f)
	site.downlinkMu.Lock()
	defer site.downlinkMu.Unlock()
	for i := f.first; i < f.end; i++ {
		size := f.packet.wireLen(i)
		if due, fate := site.downlink.admit(f.due, 0, size); fate == accepted {
			run.add(i, due)
		} else {
			l.overflow.Add(uint64(size))
		}
	}
	run.flush()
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
	switch {
	case f.via != nil:
		s.descend(f)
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
	if g.first == g.end || segment != g.end || due-g.firstDue > maxBurst {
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

package udp

import (
	"time"

	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// A packet is lost once a later one has arrived; but for reorderMemory of work after
	// the link has reordered any, once one has that was sent later by more than any has lately been overtaken.
	// That wait is at least leastReorder, and beyond that never more than a round trip, which is what a repair takes.
	leastReorder  = 15 * time.Millisecond
	reorderMemory = 2 * time.Second
	// packetLife is longer than any queue holds a packet.
	packetLife = 10 * time.Second
)

// purpose is why a packet was sent.
type purpose uint8

const (
	sentShard purpose = iota
	sentPadding
	sentPing
	sentProbe // of the path's MTU, so its loss says nothing of the link
)

// history is the packets whose fate is not known.
type history struct {
	sent     fifo.Queue[packet]
	first    uint64 // the number of the oldest
	awaited  int    // shards and padding
	inFlight int    // bytes

	lastAck   uint64 // the highest acknowledgement's own number
	newest    uint64 // the highest packet acknowledged
	acked     time.Duration
	stalls    int // of this machine, since the last acknowledgement
	late      uint32
	reordered time.Duration // when a packet last came late, put forward by any rests since
	lateBy    time.Duration
	revived   time.Duration // when the lane last came up; what an outage lost says nothing of the link
}

type packet struct {
	shard    shardOf
	at       time.Duration
	size     uint16
	why      purpose
	port     uint8
	resolved bool
}

// record notes a packet that is being sent, and returns its number.
func (s *Sender) record(shard shardOf, size int, why purpose) uint64 {
	s.count(shard.purpose, size)
	if !s.up && s.sent.Len() > 0 && s.now-s.sent.At(0).at > packetLife {
		s.forget()
	}
	if why <= sentPadding {
		s.awaited++
	}
	s.inFlight += size
	s.sent.Push(packet{shard: shard, at: s.now, size: uint16(size), why: why})
	return s.first + uint64(s.sent.Len()) - 1
}

// count notes a packet's bytes, for operators. One with nothing in it is all there for its purpose.
func (s *Sender) count(purpose mesh.Purpose, size int) {
	const around = headerSize + tagSize + ipOverhead
	size += ipOverhead
	if size > around {
		s.unreported[mesh.Headers] += around
		size -= around
	}
	s.unreported[purpose] += uint64(size)
}

// forget gives up on every packet in flight.
func (s *Sender) forget() {
	for ; s.sent.Len() > 0; s.first++ {
		if p := s.sent.Pop(); !p.resolved && p.shard.frame != nil {
			s.settle(p.shard)
		}
	}
	s.inFlight, s.awaited = 0, 0
}

// Receive takes an acknowledgement, which it borrows and overwrites.
func (s *Sender) Receive(now time.Time, raw []byte) error {
	s.now = now.Sub(s.epoch)
	number, payload, err := s.in.open(raw, prefixSize, s.lastAck)
	if err != nil {
		return err
	}
	a, err := decodeAck(payload)
	if err != nil || number <= s.lastAck || a.newest >= s.first+uint64(s.sent.Len()) {
		return ErrRejected
	}
	s.lastAck, s.acked, s.stalls = number, s.now, 0
	s.unreported[mesh.Control] += uint64(len(raw) + ipOverhead) // here, since the receiver makes no reports
	if a.late != s.late {
		s.late, s.reordered, s.lateBy = a.late, s.now, a.lateBy
		s.rate.Overtaken(s.now, min(a.lateBy, s.rate.RTT()))
	}
	if a.newest < s.first {
		return nil
	}
	newest := *s.sent.At(int(a.newest - s.first))
	s.timeMarks(a)
	if a.newest > s.newest {
		s.newest = a.newest
		s.rate.Time(s.now, newest.at, a.arrived-s.ports.longer(int(newest.port))) // it has met the least queue, which all share
	}
	if !s.up && !s.rate.Swamped() { // which is no outage: the link has shrunk, and the lead must hear of what it lost
		s.revived = s.now
	}
	overtaken, reordered := newest.at, s.now-s.reordered < reorderMemory
	if reordered {
		overtaken -= max(min(max(a.lateBy, s.lateBy)*5/4, s.rate.RTT()), leastReorder)
	}
	for n, word := s.first, a.word(s.first); n <= a.newest; n++ {
		if n%64 == 0 {
			word = a.word(n)
		}
		p, arrived := s.sent.At(int(n-s.first)), word>>(n%64)&1 != 0
		if !p.resolved && (arrived || (p.at <= overtaken && p.at <= newest.at-s.ports.lag(s.now, int(p.port), int(newest.port), reordered))) {
			s.resolve(p, arrived)
		}
	}
	s.rate.Acked(s.now, s.inFlight)
	s.ports.weigh(s.now, s.rate.RoundTrip()+mesh.SlotTime)
	for ; s.sent.Len() > 0 && s.sent.At(0).resolved; s.first++ {
		s.sent.Pop()
	}
	for s.frames.Len() > 0 && (*s.frames.At(0)).frame == nil {
		s.unref(s.frames.Pop())
	}
	if s.mtu.restartIfShrunk(s.now) {
		s.returnAll(now) // to be cut again, smaller
		s.pace = s.now   // what the hole took has not used the link
	}
	if s.mtu.choked {
		s.fail(now)
	} else if !s.up || s.now-s.reported >= reportTime || s.sent.Len() == 0 {
		s.up = true
		s.report(now)
	}
	return nil
}

func (s *Sender) resolve(p *packet, arrived bool) {
	p.resolved = true
	s.inFlight -= int(p.size)
	s.mtu.watchForChoking(s.now, int(p.size), arrived, p.why == sentProbe)
	if arrived || p.at > s.revived {
		s.mtu.observe(s.now, int(p.size), arrived, p.why == sentProbe)
	}
	tooLarge := s.mtu.tooLarge(s.now, int(p.size)) && !s.rate.Swamped()
	if p.why != sentProbe && (arrived || (p.at > s.revived && !tooLarge)) {
		s.rate.Count(p.at, int(p.size)+ipOverhead, arrived)
	}
	if arrived || (p.why != sentProbe && p.at > s.revived && !tooLarge) {
		s.ports.all[p.port].note(int(p.size), arrived)
	}
	if p.why <= sentPadding {
		s.awaited--
	}
	f := p.shard.frame
	if f == nil {
		return
	}
	f.refs++ // through the repair
	s.settle(p.shard)
	if arrived {
		f.add(p.shard.index)
	}
	switch {
	case f.frame == nil:
	case f.complete():
		s.delivered += len(f.frame.B)
		s.release(f)
	case f.pending == 0:
		s.repair(f)
	}
	s.unref(f)
}

// repair sends more shards of a frame whose last round fell short. It sends some
// to spare where more loss is likely or costly: a round trip is dearer than a packet.
func (s *Sender) repair(f *outgoing) {
	margin := repairMargin
	if f.urgent {
		margin = urgentMargin
	}
	queue := &s.repairs
	if f.control { // which keeps to its share of the lane: see lane.Precedence
		queue = &s.control
	}
	f.queue(queue, shardsFor(f.data-f.count, s.rate.Loss(), margin), mesh.Repair)
}

// Stirred reports whether Poll should be called now, after an acknowledgement.
// If not, the pace is all that the sender is waiting for.
func (s *Sender) Stirred() bool { return s.deadline != s.pace || s.pace <= s.now }

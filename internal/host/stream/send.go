package stream

import (
	"net"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// A stream may hold baseUnsent bytes that it has not yet sent, or what it delivers in unsentTime: a long path is used only
	// while enough waits to make up for its delay. Once the endpoint's streams hold unsentMemory, each may hold one chunk.
	baseUnsent   = 1 << 20
	unsentTime   = 300 * time.Millisecond
	unsentMemory = 16 << 20
	// sendMemory bounds all that they hold, but for maxQueued chunks each, and a reserve of one part in reserveShare.
	sendMemory   = 192 << 20
	reserveShare = 4
	// maxQueued is how many of a stream's chunks wait in the transport at once.
	maxQueued = 2
	// A stream has stalled once its reader has let it send nothing for stallTime, or its peer has been silent for longer than keep-alives take.
	stallTime   = time.Second
	silenceTime = 5 * time.Second
	// A burst of up to shortBurst bytes has the greatest weight there is.
	shortBurst  = 256 << 10
	shortWeight = 256

	// The data that far ends hold out of order for this endpoint's streams is
	// kept to what it delivers in reorderTime, which covers the difference
	// between paths, or to minReorder if that is more.
	reorderTime = 200 * time.Millisecond
	minReorder  = 4 << 20
	// While one stream waits, others keep the paths full. One that is loneShare
	// of all that is sent has no such help, and is allowed loneReorderTime.
	loneShare       = 0.95
	loneReorderTime = time.Second
)

// sendPool is what the sending sides of an endpoint's streams share.
type sendPool struct {
	limit      int
	memory     int
	buffered   int                // bytes not yet given to the transport
	unsent     [mesh.MaxSites]int // the same by site, with what blocked writers still hold, but for streams that are stalled
	background [mesh.MaxSites]int // and apart from those, for streams that give way
	ahead      int                // bytes acknowledged beyond a gap
	reserve                       // what it has lent is part of memory
	acked      meter
	clock      int64 // of fair queueing: the tag of the last chunk sent
}

func (p *sendPool) unsentTo(site mesh.Site, background bool) *int {
	if background {
		return &p.background[site]
	}
	return &p.unsent[site]
}

func (s *Stream) unsent() *int { return s.mux.send.unsentTo(s.peer.Site, s.background) }

// SetBackground says whether what this end has yet to send is background traffic.
func (s *Stream) SetBackground(background bool) {
	*s.unsent() -= s.out.counted
	s.background = background
	*s.unsent() += s.out.counted
}

// SetName gives what this end has yet to send the share of the links that the cluster file has for a name, if any.
func (s *Stream) SetName(name string) { s.party = mesh.Party{Kind: mesh.StreamParty, Name: name} }

// recount brings the stream's part of the pool's unsent bytes up to date. Plans keep
// links for those and background traffic gives way to them, so a stalled stream has none.
func (s *Stream) recount() {
	o := &s.out
	*s.unsent() -= o.counted
	o.counted = o.buffered + o.offered
	if o.stalled {
		o.counted = 0
	}
	*s.unsent() += o.counted
}

// reviewSenders finds the streams that have stalled, and those that have yet to hear of a controller that is back.
func (m *Mux) reviewSenders(now time.Time) {
	live := m.transport.Access.Plan.Live(now)
	var unplanned []uint64
	for id, s := range m.streams {
		if o := &s.out; o.counted > 0 && now.Sub(o.moved) >= stallTime {
			o.stalled = o.queued == 0 || now.Sub(m.transport.Heard(s.peer)) >= silenceTime
			s.recount()
		}
		if live && !s.planned && s.out.issued > 0 {
			unplanned = append(unplanned, id)
		}
	}
	slices.Sort(unplanned)
	for _, id := range unplanned {
		m.streams[id].followPlan(now)
	}
}

// followPlan gives the stream to the controller's routes, with the chunks that the transport has already.
func (s *Stream) followPlan(now time.Time) {
	s.planned = true
	for i := range s.out.issued {
		s.mux.transport.Replan(now, &(*s.out.chunks.At(i)).message)
	}
}

// pressure returns the share of the allowance for data out of order that is in use.
func (p *sendPool) pressure(now time.Time) float64 {
	return float64(p.ahead) / max(p.acked.rate(now)*reorderTime.Seconds(), minReorder)
}

// tooFarAhead reports whether the stream must wait for its gaps to close.
func (s *Stream) tooFarAhead(now time.Time) bool {
	o, pool := &s.out, &s.mux.send
	if o.ahead == 0 || pool.pressure(now) <= 1 {
		return false
	}
	rate := o.acked.rate(now)
	return rate < loneShare*pool.acked.rate(now) || float64(pool.ahead) > rate*loneReorderTime.Seconds()
}

type sender struct {
	chunks   fifo.Queue[*chunk] // from the oldest not acknowledged
	issued   int                // how many of them the transport has been given
	queued   int                // how many of those it has not sent
	buffered int                // bytes in the rest
	offered  int                // bytes that the writer still holds
	shelved  []*chunk           // refused, until the far end says to resume
	resumes  uint32
	ahead    int
	acked    meter
	written  uint64
	limit    uint64 // of the far end's window
	tag      int64
	rested   uint64    // written, when it last had nothing in flight
	moved    time.Time // when it last gave the transport a chunk
	stalled  bool      // it has long waited for its reader, or for a silent peer
	counted  int       // its part of the pool's unsent
	ended    bool
	err      error
}

type chunk struct {
	stream   *Stream
	buffer   *wire.Frame // nil once acknowledged
	size     int
	offset   uint64
	start    int64 // its place in the fair queue
	last     bool
	borrowed bool   // from the reserve
	resumes  uint32 // the stream's, when it was last sent
	head     [headSize]byte
	message  transport.Message
}

func (c *chunk) room() []byte { return c.buffer.B[c.size:min(cap(c.buffer.B), wire.ChunkSize)] }

// Write takes as much of p as there is room for, which may be none. The rest
// counts as work on its way, until the next Write or Withdraw.
func (s *Stream) Write(now time.Time, p []byte) (int, error) {
	o, pool := &s.out, &s.mux.send
	switch {
	case s.closed || (o.ended && o.err == nil):
		return 0, net.ErrClosed
	case o.err != nil:
		return 0, o.err
	}
	if o.chunks.Len() == 0 {
		o.rested = o.written
	}
	s.offer(len(p))
	taken := 0
	for taken < len(p) {
		c := o.tail()
		if c == nil || len(c.room()) == 0 {
			if c != nil && (pool.buffered >= unsentMemory || o.buffered >= o.mostUnsent(now)) {
				break
			}
			full := pool.memory >= pool.limit && o.chunks.Len() >= maxQueued
			if full && !s.mayBorrow() {
				break
			}
			size := wire.ChunkSize
			if c == nil && o.queued < maxQueued && !o.wasteful() { // it goes at once, so no later write will fill it
				size = min(size, len(p)-taken)
			}
			c = s.addChunk(size)
			if full {
				c.borrow()
			}
		}
		n := copy(c.room(), p[taken:])
		c.size, taken, o.written = c.size+n, taken+n, o.written+uint64(n)
		s.buffer(n)
		s.offer(len(p) - taken)
		s.issue(now)
	}
	return taken, nil
}

func (o *sender) mostUnsent(now time.Time) int {
	return int(min(max(o.acked.rate(now)*unsentTime.Seconds(), baseUnsent), unsentMemory/2))
}

// mayBorrow reports whether the stream may take a chunk from the reserve: its reader must have opened its window.
func (s *Stream) mayBorrow() bool {
	o, pool := &s.out, &s.mux.send
	reading := o.limit > baseWindow && o.written < o.limit && len(o.shelved) == 0
	return reading && pool.room(pool.limit/reserveShare, s.peer) > 0
}

func (c *chunk) borrow() {
	c.borrowed = true
	c.stream.mux.send.lend(c.stream.peer, cap(c.buffer.B))
}

// Withdraw says that the writer has given up on what Write did not take.
func (s *Stream) Withdraw() { s.offer(0) }

func (s *Stream) offer(n int) {
	s.out.offered = n
	s.recount()
}

func (s *Stream) buffer(n int) {
	s.out.buffered += n
	s.mux.send.buffered += n
	s.recount()
}

// tail returns the last chunk, if the transport has not been given it.
func (o *sender) tail() *chunk {
	if o.issued == o.chunks.Len() {
		return nil
	}
	return *o.chunks.At(o.chunks.Len() - 1)
}

// wasteful reports whether many chunks are in flight, and mostly empty. Windows count bytes,
// so small writes that nobody acknowledges would otherwise take a buffer each without end.
func (o *sender) wasteful() bool {
	const manyChunks = 128
	return o.issued >= manyChunks && o.written-(*o.chunks.At(0)).offset < uint64(o.issued)*wire.ChunkSize/4
}

func (s *Stream) addChunk(size int) *chunk {
	if size > wire.SmallFrame { // later writes may fill it
		size = wire.ChunkSize
	}
	c := &chunk{stream: s, buffer: wire.Alloc(size), offset: s.out.written}
	s.mux.send.memory += cap(c.buffer.B)
	s.out.chunks.Push(c)
	return c
}

// CloseWrite ends what this end writes.
func (s *Stream) CloseWrite(now time.Time) error {
	o := &s.out
	if o.err != nil || o.ended {
		return o.err
	}
	c := o.tail()
	if c == nil {
		c = s.addChunk(0)
	}
	c.last, o.ended = true, true
	s.Withdraw()
	s.issue(now)
	return nil
}

// weight returns the stream's share in the fair queue. Short bursts go ahead of
// the long ones. Long ones go by how much they have left, so that they end
// together: one left alone would be spread over every path, and wait on the slowest.
func (o *sender) weight() int64 {
	left := o.buffered + o.offered
	if o.written-o.rested+uint64(o.offered) <= shortBurst {
		return shortWeight
	}
	return min(1+int64(left/shortBurst), shortWeight/2)
}

// issue gives the transport the stream's next chunks, tagged for a weighted fair queue.
func (s *Stream) issue(now time.Time) {
	o, pool, t := &s.out, &s.mux.send, s.mux.transport
	for o.queued < maxQueued && o.issued < o.chunks.Len() && len(o.shelved) == 0 {
		c := *o.chunks.At(o.issued)
		if c.offset+uint64(c.size) > o.limit || s.tooFarAhead(now) {
			break
		}
		if o.issued == o.chunks.Len()-1 && len(c.room()) > 0 && !c.last && o.wasteful() {
			break // later writes will fill it
		}
		kind, mode := byte(kindData), transport.Direct
		if c.last {
			kind = kindLast
		}
		if !s.planned && t.Access.Plan.Live(now) {
			s.followPlan(now)
		}
		if s.planned {
			mode = transport.Planned
		}
		c.start = max(o.tag, pool.clock)
		o.tag = c.start + int64(c.size)*shortWeight/o.weight()
		c.message = transport.Message{To: s.peer, Type: transport.TypeStream, Class: wire.Bulk, Mode: mode, Priority: o.tag, Background: s.background, Party: s.party,
			Head: s.head(c.head[:0], kind, c.offset), Body: c.buffer.B[:c.size], Owner: c}
		c.resumes = o.resumes
		o.issued++
		o.queued++
		o.moved, o.stalled = now, false
		s.buffer(-c.size)
		t.Send(now, &c.message)
	}
	if o.offered > 0 && o.buffered <= o.mostUnsent(now)-baseUnsent/2 {
		s.Notify()
	}
}

// Sending implements transport.Owner.
func (c *chunk) Sending(now time.Time) {
	s := c.stream
	pool := &s.mux.send
	pool.clock = max(pool.clock, c.start)
	// Near the end of a burst, or of the room to reorder, nothing hides a repair's round trip.
	c.message.Urgent = float64(*s.unsent()) <= 2*pool.acked.rate(now)*reorderTime.Seconds() || pool.pressure(now) > 0.5
	s.out.queued--
	s.issue(now)
}

// Shelve implements transport.Shelver. Sent again on a timer, the chunks of
// stalled readers would fill the link. But a resume can overtake the refusal.
func (c *chunk) Shelve() bool {
	o := &c.stream.out
	if c.resumes != o.resumes {
		c.resumes = o.resumes
		return false
	}
	o.shelved = append(o.shelved, c)
	return true
}

func (s *Stream) resume(now time.Time) {
	o := &s.out
	o.resumes++
	for _, c := range o.shelved {
		c.resumes = o.resumes
		s.mux.transport.Resend(now, &c.message)
	}
	o.shelved = nil
	s.issue(now)
}

// Acked implements transport.Owner.
func (c *chunk) Acked(now time.Time) {
	s := c.stream
	o, pool := &s.out, &s.mux.send
	pool.acked.add(now, c.size)
	o.acked.add(now, c.size)
	c.release()
	ahead := c.size
	for o.chunks.Len() > 0 && (*o.chunks.At(0)).buffer == nil {
		ahead -= o.chunks.Pop().size
		o.issued--
	}
	o.ahead += ahead
	pool.ahead += ahead
	s.issue(now)
	s.finish()
}

func (c *chunk) release() {
	if c.buffer != nil {
		c.stream.mux.send.memory -= cap(c.buffer.B)
		if c.borrowed {
			c.stream.mux.send.lend(c.stream.peer, -cap(c.buffer.B))
		}
		c.buffer.Release()
		c.buffer = nil
	}
}

// stopSending drops all that has not been delivered.
func (s *Stream) stopSending(err error) {
	o := &s.out
	if o.err == nil {
		o.err = err
	}
	for o.chunks.Len() > 0 {
		c := o.chunks.Pop()
		s.mux.transport.Cancel(&c.message)
		c.release()
	}
	s.mux.send.ahead -= o.ahead
	o.issued, o.queued, o.ahead, o.shelved = 0, 0, 0, nil
	s.buffer(-o.buffered)
	s.Withdraw()
	s.Notify()
}

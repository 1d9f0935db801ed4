package stream

import (
	"io"
	"math"
	"net"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/fifo"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Every stream may always send baseWindow bytes beyond what has been read.
	// Its window then grows with what its reader takes in a second or so.
	baseWindow = 512 << 10
	// A new stream whose reader takes half of that at once may send up to headStart, which saves it a round trip.
	headStart = 8 << 20
	// receiveMemory is the pool that all of an endpoint's streams share. Stalled
	// readers can fill it, so there is one part in spareShare more for first windows, and a reserve
	// of that size for streams that are being read. When those are full too, a stream takes only the chunk that its reader is waiting for.
	receiveMemory = 192 << 20
	spareShare    = 6
	// poolShare is how much of what the others leave one stream may be granted,
	// so that a fast reader that stops cannot fill the pool.
	poolShare = 2.0 / 3
)

type receivePool struct {
	limit      int
	memory     int
	disordered int // bytes that wait for an earlier chunk
	peak       int
	reserve    // what it has lent is part of memory
}

type receiver struct {
	ready    fifo.Queue[piece] // in order, and unread
	early    map[uint64]piece  // by offset
	next     uint64            // of the oldest missing byte
	read     uint64
	limit    uint64 // of the window granted
	update   *transport.Message
	end      uint64
	ended    bool // end is known
	shut     bool // see CloseRead
	taken    meter
	memory   int  // its part of the pool
	borrowed int  // of that, from the reserve
	refused  bool // a chunk, since the last resume
}

type piece struct {
	frame    *wire.Frame
	data     []byte
	borrowed bool
}

func (in *receiver) complete() bool { return in.ended && in.next == in.end }

// reading reports whether the reader has taken all that there is, or has lately taken some.
func (in *receiver) reading(now time.Time) bool {
	return in.ready.Len() == 0 || now.Sub(in.taken.at) < meterTime
}

// hasRoom reports whether to take a chunk.
func (in *receiver) hasRoom(now time.Time, offset uint64, pool *receivePool) bool {
	waiting := in.ready.Len() == 0
	return pool.memory < pool.limit || (waiting && offset == in.next) ||
		(in.reading(now) && offset < in.read+baseWindow && pool.memory-pool.lent < pool.limit+pool.limit/spareShare)
}

// loan returns how much more the stream may take from the reserve. Its reader must have taken a whole first window, and still be reading.
func (s *Stream) loan(now time.Time) int {
	in, pool := &s.in, &s.mux.receive
	if in.read < baseWindow || !in.reading(now) {
		return 0
	}
	return pool.room(pool.limit/spareShare, s.peer)
}

func (s *Stream) receive(now time.Time, offset uint64, data []byte, last bool, f *wire.Frame) transport.Verdict {
	in, pool := &s.in, &s.mux.receive
	end := offset + uint64(len(data))
	if s.closed || in.shut {
		return turnDown(data)
	}
	if offset > in.limit || end > in.limit || (in.ended && (end > in.end || (last && end != in.end))) ||
		(offset < in.next && end > in.next) || (last && end < in.next) {
		s.control(now, kindReset, 0)
		s.fail(ErrReset)
		return transport.Invalid
	}
	if last {
		in.ended, in.end = true, end
		s.Notify()
	}
	if _, held := in.early[offset]; held || offset < in.next {
		return transport.Repeated
	}
	if len(data) == 0 {
		return transport.Used
	}
	arrived := piece{f, data, !in.hasRoom(now, offset, pool)}
	if arrived.borrowed && s.loan(now) <= 0 {
		in.refused = true
		return transport.Refused
	}
	s.account(arrived, cap(f.B))
	if offset > in.next {
		if in.early == nil {
			in.early = make(map[uint64]piece)
		}
		in.early[offset] = arrived
		pool.disordered += len(data)
		pool.peak = max(pool.peak, pool.disordered)
		return transport.Kept
	}
	for p, ok := arrived, true; ok; {
		in.next += uint64(len(p.data))
		s.makeReady(p)
		p, ok = in.early[in.next]
		if ok {
			delete(in.early, in.next)
			pool.disordered -= len(p.data)
		}
	}
	s.Notify()
	return transport.Kept
}

// makeReady queues a piece for the reader. One that fits in the last piece's
// buffer joins it, so that unread data costs about its own size, however it was written.
func (s *Stream) makeReady(p piece) {
	if n := s.in.ready.Len(); n > 0 {
		if last := s.in.ready.At(n - 1); len(p.data) <= cap(last.data)-len(last.data) {
			last.data = append(last.data, p.data...)
			s.release(p)
			return
		}
	}
	s.in.ready.Push(p)
}

// Read returns what has arrived in order, which may be nothing.
func (s *Stream) Read(now time.Time, p []byte) (int, error) {
	in := &s.in
	switch {
	case s.closed:
		return 0, net.ErrClosed
	case in.complete() && in.read == in.end && s.leftUnread():
		return 0, ErrReset
	case in.complete() && in.read == in.end:
		return 0, io.EOF
	case s.err != nil && in.ready.Len() == 0:
		return 0, s.err
	case in.shut && in.ready.Len() == 0:
		return 0, net.ErrClosed
	}
	n := 0
	for n < len(p) && in.ready.Len() > 0 {
		first := in.ready.At(0)
		copied := copy(p[n:], first.data)
		n, first.data = n+copied, first.data[copied:]
		if len(first.data) == 0 {
			s.release(in.ready.Pop())
		}
	}
	if n > 0 {
		in.read += uint64(n)
		in.taken.add(now, n)
		s.grant(now)
	}
	if n > 0 && in.refused && in.ready.Len() == 0 && !s.gone && !in.shut {
		in.refused = false
		s.control(now, kindResume, 0)
	}
	return n, nil
}

// CloseRead takes nothing more. What has arrived can still be read, and the far end counts the rest as lost.
func (s *Stream) CloseRead(now time.Time) {
	if s.established && !s.closed && !s.gone && !s.in.shut && !s.in.complete() {
		s.in.shut = true
		s.endReading(now, kindStop, hasOnly+s.in.next)
		s.Notify()
	}
}

// grant extends the window, when there is enough of it to be worth a message.
func (s *Stream) grant(now time.Time) {
	in := &s.in
	taken := in.taken.recent(now)
	earned := 3 * taken
	if taken >= baseWindow/2 {
		earned = max(earned, headStart-float64(in.read))
	}
	room := max(s.mux.receive.limit-s.mux.receive.memory+in.memory, s.loan(now)+in.borrowed)
	earned = min(earned, poolShare*float64(room))
	window := baseWindow + uint64(max(earned, 0))
	if s.gone || in.shut || in.complete() || in.read+window < in.limit+min(window/4, 1<<20) {
		return
	}
	if in.update != nil {
		s.mux.transport.Cancel(in.update)
	}
	in.limit = in.read + window
	in.update = s.control(now, kindWindow, in.limit)
}

// account adds to the memory that is held, for a piece.
func (s *Stream) account(p piece, bytes int) {
	s.mux.receive.memory += bytes
	s.in.memory += bytes
	if p.borrowed {
		s.mux.receive.lend(s.peer, bytes)
		s.in.borrowed += bytes
	}
}

func (s *Stream) release(held piece) {
	s.account(held, -cap(held.frame.B))
	held.frame.Release()
}

func (s *Stream) dropReceived() {
	in, pool := &s.in, &s.mux.receive
	for in.ready.Len() > 0 {
		s.release(in.ready.Pop())
	}
	for _, p := range in.early {
		pool.disordered -= len(p.data)
		s.release(p)
	}
	in.early = nil
}

// meter is a sum of bytes that fades with time.
type meter struct {
	sum float64
	at  time.Time
}

const meterTime = 500 * time.Millisecond

func (m *meter) recent(now time.Time) float64 {
	return m.sum * math.Exp(-float64(now.Sub(m.at))/float64(meterTime))
}

func (m *meter) rate(now time.Time) float64 { return m.recent(now) / meterTime.Seconds() }

func (m *meter) add(now time.Time, bytes int) { m.sum, m.at = m.recent(now)+float64(bytes), now }

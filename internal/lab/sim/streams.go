package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/host/stream"
)

// Streams carry stretches of one random pattern. Its period is prime, so no
// misplaced chunk can pass for the right one.
const (
	patternPeriod = 1_000_003
	maxPiece      = 256 << 10
)

var pattern = func() []byte {
	b := make([]byte, patternPeriod, patternPeriod+maxPiece)
	rand.NewChaCha8([32]byte{}).Read(b)
	return append(b, b[:maxPiece]...)
}()

// ending is how an end of a stream finishes.
type ending uint8

const (
	halfClose ending = iota // CloseWrite, read to the end, Close
	closeFull               // Close, whatever is still to come
	abort
)

// behaviour is what one end of a stream does.
type behaviour struct {
	size   int           // bytes to write before ending
	piece  int           // in each write
	pace   time.Duration // between writes
	ending ending
	stall  time.Duration // before it reads

	background bool
}

// flow is one stream, and the judge of promise 1 for it.
type flow struct {
	world    *world
	port     uint16
	from, to *machine
	deaf     bool // nobody listens
	dialled  bool // its time has come
	ends     [2]streamEnd
}

// streamEnd is the application at one end.
type streamEnd struct {
	behaviour
	flow    *flow
	peer    *streamEnd
	start   int // of its bytes, in the pattern
	process *process
	stream  *stream.Stream
	task    task

	written, read       int
	resting, stalled    bool
	wroteAll, writeOver bool
	sawEOF, readOver    bool
	closed, aborted     bool
}

// addFlow plans a stream, to be dialled after the given time.
func (w *world) addFlow(from, to *machine, after time.Duration, dialler, acceptor behaviour, deaf bool) *flow {
	f := &flow{world: w, port: uint16(len(w.flows) + 1), from: from, to: to, deaf: deaf}
	for i, b := range []behaviour{dialler, acceptor} {
		f.ends[i] = streamEnd{behaviour: b, flow: f, peer: &f.ends[1-i], start: w.rand.IntN(patternPeriod)}
	}
	w.flows = append(w.flows, f)
	if p := to.process; to.running() {
		p.run(func() { f.hostStarted(p) })
	}
	w.after(after, func() {
		f.dialled = true
		if from.running() {
			p := from.process
			f.ends[0].process = p
			p.run(func() { f.ends[0].begin(p, p.host.core.Streams.Dial(p.now(), to.host(), f.port)) })
		}
	})
	return f
}

func (f *flow) String() string { return fmt.Sprintf("stream %d (%v to %v)", f.port, f.from, f.to) }

func (f *flow) hostStarted(p *process) {
	if p.machine != f.to || f.deaf {
		return
	}
	l, err := p.host.core.Streams.Listen(f.port)
	if err != nil {
		f.world.violate("%v: %v", f, err)
		return
	}
	accept := &task{host: p.host, do: func() {
		for s := l.Accept(); s != nil; s = l.Accept() {
			if f.ends[1].stream != nil || f.ends[0].stream == nil || s.Peer() != f.from.host() {
				f.world.violate("%v: accepted a stream that nobody dialled", f)
			}
			f.ends[1].begin(p, s)
		}
	}}
	l.Notify = accept.wake
}

func (e *streamEnd) begin(p *process, s *stream.Stream) {
	e.process, e.stream, e.task = p, s, task{host: p.host, do: e.work}
	s.Notify = e.task.wake
	s.SetBackground(e.background)
	if e.stall > 0 {
		e.stalled = true
		p.after(e.stall, e.unstall)
	}
	e.task.wake()
}

func (e *streamEnd) unstall() {
	e.stalled = false
	e.task.wake()
}

func (e *streamEnd) bytesAt(offset, size int) []byte {
	return pattern[(e.start+offset)%patternPeriod:][:size]
}

// broken reports whether the far end has given this one a reason to fail.
// Faults of relays, links and the controller never do.
func (e *streamEnd) broken() bool {
	if p := e.peer.process; p != nil {
		return p.dead || e.peer.aborted
	}
	return e.flow.to.lives > 1 || !e.flow.to.running()
}

func (e *streamEnd) leftUnread() bool { return e.peer.closed && e.peer.read < e.written }

func (e *streamEnd) work() {
	f, s := e.flow, e.stream
	switch {
	case e.closed:
		return
	case !s.Established() && s.Err() == nil:
		return
	case s.Established() == f.deaf, f.deaf && !errors.Is(s.Err(), stream.ErrRefused):
		f.world.violate("%v: with a listener %v, the dial ended in %v", f, !f.deaf, s.Err())
	case f.deaf:
		e.writeOver, e.readOver = true, true
	}
	e.readSome()
	e.writeSome()
	if !e.closed && e.readOver && e.writeOver {
		e.closed = true
		s.Close(e.process.now())
	}
}

func (e *streamEnd) readSome() {
	f, w := e.flow, e.flow.world
	for !e.stalled && !e.readOver {
		got := w.scratch[:e.piece]
		n, err := e.stream.Read(e.process.now(), got)
		if e.read+n > e.peer.written || !bytes.Equal(got[:n], e.peer.bytesAt(e.read, n)) {
			w.violate("%v: the %d bytes read at offset %d are not those written", f, n, e.read)
			return
		}
		e.read += n
		e.readOver, e.sawEOF = err != nil, err == io.EOF
		switch {
		case e.sawEOF && (!e.peer.wroteAll || e.read != e.peer.written):
			w.violate("%v: a clean end after %d bytes of %d (writer closed: %v)", f, e.read, e.peer.written, e.peer.wroteAll)
		case e.sawEOF && e.peer.ending == closeFull && e.leftUnread():
			w.violate("%v: a clean end, though the far end closed after reading %d bytes of %d", f, e.peer.read, e.written)
		case err != nil && !e.sawEOF && !e.broken() && !(e.leftUnread() && e.read == e.peer.written):
			w.violate("%v: read failed for no reason: %v", f, err)
		case n == 0:
			return
		}
	}
}

func (e *streamEnd) writeSome() {
	f, now := e.flow, e.process.now()
	for !e.writeOver && !e.resting && e.written < e.size {
		piece := e.bytesAt(e.written, min(e.piece, e.size-e.written))
		n, err := e.stream.Write(now, piece)
		e.written += n
		if err != nil {
			e.writeOver = true
			if !e.broken() && !e.peer.closed {
				f.world.violate("%v: write failed for no reason: %v", f, err)
			}
		}
		if n < len(piece) {
			return
		}
		if e.pace > 0 && !f.world.calm {
			e.resting = true
			e.process.after(e.pace, func() {
				e.resting = false
				e.task.wake()
			})
		}
	}
	if e.writeOver || e.resting {
		return
	}
	e.writeOver = true
	switch e.ending {
	case halfClose:
		e.wroteAll = e.stream.CloseWrite(now) == nil
	case closeFull:
		e.wroteAll, e.closed = true, true
		e.stream.Close(now)
	case abort:
		e.aborted, e.closed = true, true
		e.stream.Abort(now)
	}
}

// pending returns what the stream has yet to do.
func (f *flow) pending() error {
	if !f.dialled {
		return fmt.Errorf("%v is yet to be dialled", f)
	}
	for i := range f.ends {
		e := &f.ends[i]
		if e.process != nil && !e.process.dead && !e.closed {
			return fmt.Errorf("%v: end %d has written %d of %d bytes, and read %d of %d", f, i, e.written, e.size, e.read, e.peer.written)
		}
	}
	if d := &f.ends[0]; d.wroteAll && !d.process.dead && f.ends[1].process == nil && !d.broken() {
		return fmt.Errorf("%v was written and closed, but never accepted", f)
	}
	return nil
}

package collective

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A result may be gigabytes, and all the host's traffic waits while any of it is
// copied. So it is read from the caller's buffer only as fast as it leaves.
const (
	// servedAhead chunks wait for a path: 3.5 MB, enough to make detours worth taking.
	servedAhead = 64
	// maxServed chunks may be unacknowledged: 56 MB, a round trip of 400 ms at 1 Gbit/s.
	maxServed = 1024
)

// piece is where a slice's result is in dst, and what it was when it was put there.
type piece struct {
	offset, size int
	hash         xxh3.Uint128
}

// serving is a committed result on its way to a peer.
type serving struct {
	job     *Job
	to      mesh.Host
	request message
	op      *Op
	next    int // the piece to read
	unsent  int
	unacked map[int]*servedChunk // by piece
}

// servedChunk is a copy of one piece, until it is acknowledged.
type servedChunk struct {
	transport.Message
	serving *serving
	piece   int
	buffer  *wire.Frame
}

func (j *Job) serve(now time.Time, to mesh.Host, m message) transport.Verdict {
	if m.view != 0 { // or one result could be asked for under endless names
		return transport.Invalid
	}
	if slices.ContainsFunc(j.serving, func(s *serving) bool { return s.to == to && s.request.opName == m.opName }) {
		return transport.Refused // it may be asking afresh, so answer when this copy has gone
	}
	m.body, m.frame = nil, nil // they are only borrowed
	s := &serving{job: j, to: to, request: m, op: j.committedOp(m), unacked: make(map[int]*servedChunk)}
	if s.op == nil {
		s.giveUp(now)
		return transport.Used
	}
	j.serving = append(j.serving, s)
	s.fill(now)
	return transport.Used
}

// committedOp returns the operation whose result m asks for, or nil.
func (j *Job) committedOp(m message) *Op {
	if j.last == nil || j.last.number != m.step {
		return nil
	}
	o := j.last.op(m.opName)
	if o == nil || !o.spec.spreads() || len(o.dst) != m.spec.Size {
		return nil
	}
	return o
}

// fill queues as many more pieces as there is room for.
func (s *serving) fill(now time.Time) {
	for s.next < len(s.op.pieces) && s.unsent < servedAhead && len(s.unacked) < maxServed {
		buffer := s.read(s.next)
		if buffer == nil {
			s.giveUp(now)
			return
		}
		m := s.request
		m.kind = kindFetched
		head := binary.BigEndian.AppendUint64(m.appendHead(nil, s.job.engine.transport.Protocol(s.to)), uint64(s.op.pieces[s.next].offset))
		c := &servedChunk{serving: s, piece: s.next, buffer: buffer}
		c.Message = transport.Message{To: s.to, Type: transport.TypeCollective, Class: wire.Collective, Head: head, Body: buffer.B, Owner: c}
		s.unacked[c.piece] = c
		s.next++
		s.unsent++
		s.job.engine.transport.Send(now, &c.Message)
	}
}

// read returns a copy of a piece, or nil if the caller's buffer no longer holds what was committed.
func (s *serving) read(i int) *wire.Frame {
	if s.op.step != s.job.last { // a later commit gave the buffer back, and it may have been unmapped
		return nil
	}
	p := s.op.pieces[i]
	buffer := wire.Alloc(p.size)
	copy(buffer.B, s.op.dst[p.offset:])
	// The copy is hashed, not the original, which the caller may be overwriting now.
	if codec.Hash(i, buffer.B) != p.hash {
		buffer.Release()
		return nil
	}
	return buffer
}

// giveUp tells the peer to ask another.
func (s *serving) giveUp(now time.Time) {
	m := s.request
	m.kind = kindMissing
	s.job.engine.transport.Post(now, s.to, transport.TypeCollective, m.appendHead(nil, s.job.engine.transport.Protocol(s.to)), nil)
	s.stop()
}

func (s *serving) stop() { s.job.stopServing(func(other *serving) bool { return other == s }) }

// Sending implements transport.Owner.
func (c *servedChunk) Sending(now time.Time) {
	c.serving.unsent--
	c.serving.fill(now)
}

// Acked implements transport.Owner.
func (c *servedChunk) Acked(now time.Time) {
	s := c.serving
	delete(s.unacked, c.piece)
	c.buffer.Release()
	if s.next < len(s.op.pieces) {
		s.fill(now)
	} else if len(s.unacked) == 0 {
		s.stop()
	}
}

func (j *Job) stopServing(stop func(*serving) bool) {
	j.serving = slices.DeleteFunc(j.serving, func(s *serving) bool {
		if !stop(s) {
			return false
		}
		for _, c := range s.unacked {
			j.engine.transport.Cancel(&c.Message)
			c.buffer.Release()
		}
		return true
	})
}

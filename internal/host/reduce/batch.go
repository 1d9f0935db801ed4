package reduce

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Two hosts may share thousands of groups, and each operation costs a few notices of some dozen bytes. Alone, each would have
// its own seal, packet, parity and acknowledgement. So those for one host that are due together travel as one message.

const (
	// KindBatch is such a message. Its notices share its job, view and step.
	KindBatch = 0x80

	// mostBatched bytes fit one packet.
	mostBatched = 1 << 10
	// While the caller may add operations, a host is sent a batch that is not full only so often. Its first waits for nothing.
	batchGap = 2 * time.Millisecond
)

// batch is the notices that one host has yet to be sent.
type batch struct {
	rank  int
	first Message
	count int
	body  []byte // of them all
	sent  time.Time
}

// batches are an attempt's.
type batches struct {
	to      map[mesh.Host]*batch
	waiting []*batch
}

// notify has a notice sent to a rank of its group, at the latest by the first Advance after batchGap. It keeps the body.
func (a *Attempt) notify(now time.Time, rank int, m Message) {
	all, to := &a.batches, a.job.placement.Host(m.Group, rank)
	if all.to == nil {
		all.to = map[mesh.Host]*batch{}
	}
	b := all.to[to]
	if b == nil {
		b = &batch{rank: rank}
		all.to[to] = b
	}
	if b.count == 0 {
		all.waiting = append(all.waiting, b)
		a.job.host.sender.TickBy(now.Add(batchGap))
	} else if len(b.body)+len(m.Body) >= mostBatched {
		a.sendBatch(now, b)
	}
	if b.count == 0 {
		b.first = m
	}
	b.count, b.body = b.count+1, m.appendBatched(b.body)
}

// sendBatches sends those that are due.
func (a *Attempt) sendBatches(now time.Time) {
	a.batches.waiting = slices.DeleteFunc(a.batches.waiting, func(b *batch) bool {
		if due := b.sent.Add(batchGap); !a.sealed && now.Before(due) {
			a.job.host.sender.TickBy(due)
			return false
		}
		a.sendBatch(now, b)
		return true
	})
}

func (a *Attempt) sendBatch(now time.Time, b *batch) {
	m := b.first
	if b.count > 1 {
		m = Message{Kind: KindBatch, Name: m.Name, Body: b.body}
	}
	a.send(now, b.rank, m, transport.Message{Class: wire.Control})
	*b = batch{rank: b.rank, sent: now}
}

func (m *Message) appendBatched(b []byte) []byte {
	s := m.spec
	b = append(wire.AppendBool(append(b, m.Kind, byte(s.Kind), byte(s.Type)), s.Average), s.Root)
	b = wire.AppendNumbers(b, uint64(s.Size), uint64(m.Group), uint64(m.Index), uint64(m.past), uint64(m.slice), uint64(len(m.Body)))
	return append(b, m.Body...)
}

// Unpack returns the notices of a batch. They borrow its frame: see Keep.
func (m *Message) Unpack() (notices []Message, err error) {
	r := wire.NewReader(m.Body)
	u32 := func() uint32 { return uint32(r.Number(math.MaxUint32)) }
	for r.Len() > 0 && r.Err() == nil {
		n := *m
		n.Kind, n.batched = r.U8(), true
		n.spec = Spec{Kind: Kind(r.U8()), Type: tensor.DType(r.U8()), Average: r.Bool(), Root: r.U8(), Size: int(r.Number(maxSize))}
		n.Group, n.Index, n.past, n.slice = u32(), u32(), u32(), u32()
		n.Body = r.Bytes(int(r.Number(wire.MaxFrame)))
		r.Require(n.Kind == kindBegun || n.Kind == kindAssign || n.Kind == kindOpening || n.Kind == kindSkipped || n.Kind == kindCharge)
		notices = append(notices, n)
	}
	return notices, r.Err()
}

// Keep returns a message that can outlast its delivery. It owns its frame, which is a new one if it came in a batch.
func (m Message) Keep() Message {
	if m.batched {
		m.Frame, m.batched = wire.Alloc(len(m.Body)), false
		m.Body = append(m.Frame.B[:0], m.Body...)
	}
	return m
}

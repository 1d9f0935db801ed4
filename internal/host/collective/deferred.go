package collective

import (
	"container/list"
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Once the memory for early messages is full, more are left with their senders. This host
// asks for them when their operation begins or can no longer, and for the oldest as memory comes free.

const (
	// maxDeferred bounds the tickets. Further messages are refused, and their senders try again by themselves.
	maxDeferred = 1 << 20
	// reviewEvery is how often it looks for operations that will never begin.
	reviewEvery = 250 * time.Millisecond
)

// deferrals is all the messages that an engine has left with their senders.
type deferrals struct {
	byAge     list.List // of *deferral
	byOp      map[jobOp]*list.Element
	count     int
	overdrawn int // the memory that wantOldest has asked for, beyond what came free
	reviewed  time.Time
}

type jobOp struct {
	job *Job
	opName
}

// deferral is those of one operation.
type deferral struct {
	jobOp
	messages []deferredMessage
}

type deferredMessage struct {
	ticket transport.Ticket
	memory int // that it would take here
}

// putOff leaves an early message with its sender.
func (e *Engine) putOff(j *Job, from mesh.Host, m message) transport.Verdict {
	all, op := &e.deferred, jobOp{j, m.opName}
	ticket, ok := e.transport.Defer(from, m.frame)
	if !ok || all.count >= maxDeferred {
		return transport.Refused
	}
	if all.byOp == nil {
		all.byOp = make(map[jobOp]*list.Element)
	}
	if all.byOp[op] == nil {
		all.byOp[op] = all.byAge.PushBack(&deferral{jobOp: op})
	}
	d := all.byOp[op].Value.(*deferral)
	d.messages = append(d.messages, deferredMessage{ticket, cap(m.frame.B)})
	all.count++
	return transport.Deferred
}

// wantOp asks for all of an operation's messages.
func (e *Engine) wantOp(now time.Time, op jobOp) {
	for e.deferred.byOp[op] != nil {
		e.wantOne(now, e.deferred.byOp[op])
	}
}

// wantOldest asks for the messages that would take the place of so much memory.
func (e *Engine) wantOldest(now time.Time, memory int) {
	all := &e.deferred
	memory -= all.overdrawn
	for memory > 0 && all.count > 0 {
		memory -= e.wantOne(now, all.byAge.Front())
	}
	all.overdrawn = max(-memory, 0)
}

func (e *Engine) wantOne(now time.Time, place *list.Element) (memory int) {
	all, d := &e.deferred, place.Value.(*deferral)
	m := d.messages[0]
	d.messages = d.messages[1:]
	all.count--
	if len(d.messages) == 0 {
		all.byAge.Remove(place)
		delete(all.byOp, d.jobOp)
	}
	e.transport.Want(now, m.ticket)
	return m.memory
}

// tickDeferred asks for the messages that are no longer early, so that they get the verdict that they now deserve.
func (e *Engine) tickDeferred(now time.Time) {
	if now.Sub(e.deferred.reviewed) < reviewEvery {
		return
	}
	e.deferred.reviewed = now
	for place := e.deferred.byAge.Front(); place != nil; {
		op := place.Value.(*deferral).jobOp
		place = place.Next()
		if e.job(op.job.id) != op.job || !op.job.mayBegin(op.opName) {
			e.wantOp(now, op)
		}
	}
}

// mayBegin reports whether an operation whose messages were early is still to come.
func (j *Job) mayBegin(name opName) bool {
	if s := j.step; s != nil && s.number == name.step && (s.detached || s.sealed || s.op(name) != nil) {
		return false
	}
	view, ok := j.ledger.View()
	return ok && name.view == view && name.step >= j.ledger.Next()
}

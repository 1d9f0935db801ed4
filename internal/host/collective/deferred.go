package collective

import (
	"container/list"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Once the memory for early messages is full, more are left with their senders. This host
// asks for them when their operation begins or can no longer, and for the oldest as memory comes free.

const (
	// maxDeferred bounds the tickets. Further messages are refused, and their senders try again by themselves.
	maxDeferred = 1 << 20
	// wantDelay lets one packet ask for many operations' messages.
	wantDelay = 2 * time.Millisecond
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
	asking    []*asking
}

// asking is what this host wants again of one step.
type asking struct {
	step jobOp // its first operation
	due  []transport.Ticket
	sent []*transport.Message
}

type jobOp struct {
	job *Job
	reduce.Name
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
func (e *Engine) putOff(j *Job, from mesh.Host, m reduce.Message) transport.Verdict {
	all, op := &e.deferred, jobOp{j, m.Name}
	if all.count >= maxDeferred {
		return transport.Refused
	}
	ticket := e.transport.Defer(from, m.Frame)
	if all.byOp == nil {
		all.byOp = make(map[jobOp]*list.Element)
	}
	if all.byOp[op] == nil {
		all.byOp[op] = all.byAge.PushBack(&deferral{jobOp: op})
	}
	d := all.byOp[op].Value.(*deferral)
	d.messages = append(d.messages, deferredMessage{ticket, cap(m.Frame.B)})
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
	e.want(now, d.jobOp, m.ticket)
	return m.memory
}

// want notes a ticket for the next tick, when it goes with the others of its step.
func (e *Engine) want(now time.Time, op jobOp, ticket transport.Ticket) {
	all := &e.deferred
	op.Group, op.Index = 0, 0
	i := slices.IndexFunc(all.asking, func(a *asking) bool { return a.step == op })
	if i < 0 {
		i, all.asking = len(all.asking), append(all.asking, &asking{step: op})
	}
	all.asking[i].due = append(all.asking[i].due, ticket)
	e.transport.TickBy(now.Add(wantDelay))
}

func (e *Engine) tickDeferred(now time.Time) {
	all := &e.deferred
	if now.Sub(all.reviewed) >= reviewEvery {
		all.reviewed = now
		e.reviewDeferred(now)
	}
	all.asking = slices.DeleteFunc(all.asking, func(a *asking) bool {
		if !a.step.over() {
			a.due, a.sent = nil, append(a.sent, e.transport.Want(now, a.due)...)
			return false
		}
		for _, m := range a.sent { // the senders drop theirs as they learn of that, and may never answer
			e.transport.Cancel(m)
		}
		return true
	})
}

// reviewDeferred asks for the messages that are no longer early, so that they get the verdict that they now deserve.
func (e *Engine) reviewDeferred(now time.Time) {
	for place := e.deferred.byAge.Front(); place != nil; {
		op := place.Value.(*deferral).jobOp
		place = place.Next()
		if s := op.job.step; op.over() || (s != nil && s.number == op.Step && (s.detached || s.sealed || s.op(op.Name) != nil)) {
			e.wantOp(now, op)
		}
	}
}

// over reports whether this host has done with an operation's step.
func (op jobOp) over() bool {
	j := op.job
	return j.engine.job(j.id) != j || j.isPast(op.Name)
}

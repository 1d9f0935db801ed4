package transport

import (
	"container/heap"
	"slices"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Priorities alone can starve a stream, a message that is spurned, or a job behind another's large step. So in each
// flow the message that has waited longest goes next, once mostOvertaking times its size has gone ahead of it.
const mostOvertaking = 16

// queue is a heap of messages. A message is in one queue at most, and knows its
// place, so that it can leave as soon as it is cancelled. Were it left until it
// reached the front, one message to a dead host would keep all those behind it,
// and whatever their owners refer to.
type queue struct {
	messages []*Message
	bytes    int
	passed   int
	lines    []line
}

// line is one flow's messages in a queue, as a list in order of arrival.
type line struct {
	first, last *Message
	overtaking  int // the bytes that have been sent ahead of the first, and not made up for
}

func (q *queue) lineOf(m *Message) int {
	return slices.IndexFunc(q.lines, func(l line) bool { return l.first.Flow == m.Flow })
}

// inTurn returns the oldest message of each flow in turn. The queue must not be empty.
func (q *queue) inTurn() *Message {
	l := q.lines[0]
	q.lines = append(slices.Delete(q.lines, 0, 1), l)
	return l.first
}

// take removes the message that is next, as it is sent.
func (q *queue) take(m *Message) {
	for i := range q.lines {
		switch l := &q.lines[i]; {
		case m != l.first && (m.Flow != l.first.Flow || l.first.mayStarve()):
			l.overtaking += m.size
		default:
			l.overtaking = max(l.overtaking-mostOvertaking*m.size, 0)
		}
	}
	m.leaveQueue()
	for _, l := range q.lines {
		if l.overtaking > mostOvertaking*l.first.size {
			l.first.overdue = true
			heap.Fix(q, l.first.place)
		}
	}
}

// mayStarve reports whether a message's own flow could keep it waiting. Not so a job's chunks, whose priorities go by their age.
func (m *Message) mayStarve() bool {
	return m.Class.Base() == wire.Bulk || m.isRequest() || m.spurned()
}

// add moves a message here, from whichever queue it is in.
func (q *queue) add(m *Message) {
	m.leaveQueue()
	heap.Push(q, m)
}

func (m *Message) leaveQueue() {
	if m.queue != nil {
		heap.Remove(m.queue, m.place)
	}
}

func (q *queue) Len() int { return len(q.messages) }

func (q *queue) Swap(i, j int) {
	q.messages[i], q.messages[j] = q.messages[j], q.messages[i]
	q.messages[i].place, q.messages[j].place = i, j
}

func (q *queue) Less(i, j int) bool {
	a, b := q.messages[i], q.messages[j]
	switch {
	case a.overdue != b.overdue:
		return a.overdue
	case a.spurned() != b.spurned():
		return b.spurned()
	case a.spurned() || a.Priority == b.Priority:
		return a.order < b.order
	}
	return a.Priority < b.Priority
}

func (q *queue) Push(item any) {
	m := item.(*Message)
	m.queue, m.place = q, len(q.messages)
	q.messages = append(q.messages, m)
	q.bytes += m.size
	if i := q.lineOf(m); i < 0 {
		q.lines = append(q.lines, line{first: m, last: m})
	} else {
		l := &q.lines[i]
		l.last.later, m.earlier, l.last = m, l.last, m
	}
}

func (q *queue) Pop() any {
	last := len(q.messages) - 1
	m := q.messages[last]
	q.messages[last], q.messages = nil, q.messages[:last]
	q.bytes -= m.size
	i := q.lineOf(m)
	l := &q.lines[i]
	if m.earlier == nil {
		l.first = m.later
	} else {
		m.earlier.later = m.later
	}
	if m.later == nil {
		l.last = m.earlier
	} else {
		m.later.earlier = m.earlier
	}
	if l.first == nil {
		q.lines = slices.Delete(q.lines, i, i+1)
	}
	m.queue, m.earlier, m.later, m.overdue = nil, nil, nil, false
	return m
}

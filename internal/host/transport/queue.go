package transport

import (
	"container/heap"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Priorities alone can starve a stream, or a message that is spurned. So the one that has waited
// longest goes next, once mostOvertaking times its size has gone ahead of it.
const mostOvertaking = 16

// queue is a heap of messages. A message is in one queue at most, and knows its
// place, so that it can leave as soon as it is cancelled. Were it left until it
// reached the front, one message to a dead host would keep all those behind it,
// and whatever their owners refer to.
type queue struct {
	messages []*Message
	bytes    int
	passed   int

	first, last *Message // of a list in order of arrival
	overtaking  int      // the bytes that have been sent ahead of the first, and not made up for
}

// take removes the message that is next, as it is sent.
func (q *queue) take(m *Message) {
	if m == q.first {
		q.overtaking = max(q.overtaking-mostOvertaking*m.size, 0)
	} else if q.first.mayStarve() {
		q.overtaking += m.size
	}
	m.leaveQueue()
	if m := q.first; m != nil && m.mayStarve() && q.overtaking > mostOvertaking*m.size {
		m.overdue = true
		heap.Fix(q, m.place)
	}
}

// mayStarve is false of collectives' chunks, whose priorities go by their age.
func (m *Message) mayStarve() bool { return m.Class == wire.Bulk || m.spurned() }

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
	if q.last == nil {
		q.first = m
	} else {
		q.last.later = m
	}
	m.earlier, q.last = q.last, m
}

func (q *queue) Pop() any {
	last := len(q.messages) - 1
	m := q.messages[last]
	q.messages[last], q.messages = nil, q.messages[:last]
	q.bytes -= m.size
	if m.earlier == nil {
		q.first = m.later
	} else {
		m.earlier.later = m.later
	}
	if m.later == nil {
		q.last = m.earlier
	} else {
		m.later.earlier = m.earlier
	}
	m.queue, m.earlier, m.later, m.overdue = nil, nil, nil, false
	return m
}

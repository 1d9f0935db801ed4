package transport

import "container/heap"

// queue is a heap of messages. A message is in one queue at most, and knows its
// place, so that it can leave as soon as it is cancelled. Were it left until it
// reached the front, one message to a dead host would keep all those behind it,
// and whatever their owners refer to.
type queue struct {
	messages []*Message
	bytes    int
	passed   int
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
	if spurned := b.refusals >= maxRefusals; spurned != (a.refusals >= maxRefusals) {
		return spurned
	}
	return a.Priority < b.Priority || (a.Priority == b.Priority && a.order < b.order)
}

func (q *queue) Push(item any) {
	m := item.(*Message)
	m.queue, m.place = q, len(q.messages)
	q.messages = append(q.messages, m)
	q.bytes += m.size
}

func (q *queue) Pop() any {
	last := len(q.messages) - 1
	m := q.messages[last]
	q.messages[last], q.messages = nil, q.messages[:last]
	q.bytes -= m.size
	m.queue = nil
	return m
}

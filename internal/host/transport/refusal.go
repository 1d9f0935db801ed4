package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Sent again on a timer, all that a peer keeps refusing would fill the link. So messages of one Topic
// wait here, and take turns to ask whether the peer has changed its mind.

// followers is how many control messages go after each that is no longer refused. The peer may have
// room for only one more of those, whereas it takes all of a topic's chunks or none.
const followers = 4

// backoff is the messages of one topic that one peer keeps refusing.
type backoff struct {
	topic
	waiting queue
	trying  []*Message
	due     time.Time // when the next may try, unless another is accepted first
}

type topic struct {
	peer *peer
	typ  Type
	name uint64
}

// spurned reports whether a message has been refused so often that it may be for ever.
func (m *Message) spurned() bool { return m.refusals >= maxRefusals }

// refused hears that a peer had no room for a flight.
func (t *Transport) refused(now time.Time, f *flight) {
	m := f.message
	m.refusals, m.held = m.refusals+1, HeldForRefusal
	key := topic{m.peer, m.Type, m.Topic}
	b := t.backoffOf[key]
	if b != nil || m.spurned() {
		t.counter++
		m.refusals, m.order = maxRefusals, t.counter // behind the others that are spurned
	}
	if m.Topic == 0 || !m.spurned() {
		t.retryLater(now, f)
		return
	}
	if b == nil {
		b = &backoff{topic: key}
		t.backoffOf[key], t.backoffs = b, append(t.backoffs, b)
	}
	t.land(f)
	b.waiting.add(m)
	b.due = now.Add(retryDelay)
}

func (t *Transport) tickBackoffs(now time.Time) {
	t.backoffs = slices.DeleteFunc(t.backoffs, func(b *backoff) bool {
		welcome := 0
		b.trying = slices.DeleteFunc(b.trying, func(m *Message) bool {
			settled := m.dead() || m.deferred
			if settled && m.Class == wire.Control {
				welcome += followers
			} else if settled {
				welcome = b.waiting.Len()
			}
			return settled || m.queue == &b.waiting
		})
		for range min(welcome, b.waiting.Len()) {
			t.tryNext(now, b, 0)
		}
		if len(b.trying) == 0 && b.waiting.Len() > 0 && !now.Before(b.due) {
			t.tryNext(now, b, maxRefusals)
		}
		if len(b.trying)+b.waiting.Len() > 0 {
			return false
		}
		delete(t.backoffOf, b.topic)
		return true
	})
}

// tryNext queues the message whose turn it is, as one that has had so many refusals.
func (t *Transport) tryNext(now time.Time, b *backoff, refusals int) {
	m := b.waiting.messages[0]
	m.leaveQueue()
	m.refusals, b.trying = refusals, append(b.trying, m)
	t.enqueue(now, m)
}

package transport

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Queues share their paths' windows, and the first served takes what room there
	// is. One that has seen maxPassed chunks of others go is served first.
	maxPassed = 8
	// A message refused this often may be for ever, and goes behind all others.
	maxRefusals = 10
)

// outbox is all that is bound for one site.
type outbox struct {
	to      mesh.Site
	queues  [backgroundRank + 1][Modes]queue
	yield   yield
	control [controlKinds]controlWindow
	served  uint64 // the transport's count of chunks, at this one's last
	first   int64  // see inTurn
}

// inTurn returns the outboxes in the order in which they take what room there is: in the host's ports, and in the credit of a link
// that begins several paths. That is by their oldest slices, which others wait for, and otherwise by how long they have gone without sending a chunk.
func (t *Transport) inTurn() []*outbox {
	t.order = append(t.order, t.outboxes[len(t.order):]...)
	for _, o := range t.order {
		o.first = math.MinInt64
		if q := t.edges(o); q != nil && t.chunks-o.served < uint64(mostOvertaking*len(t.order)) {
			o.first = q.messages[0].Priority
		}
	}
	slices.SortStableFunc(t.order, func(a, b *outbox) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.served, b.served)) })
	return t.order
}

// edges returns a queue in which chunks of a job's trees are waiting, or nil.
func (t *Transport) edges(o *outbox) *queue {
	for _, class := range t.Parties.jobs {
		if q := &o.queues[class][Edge]; q.Len() > 0 {
			return q
		}
	}
	return nil
}

// bytes returns those that wait in the queues of one rank.
func (o *outbox) bytes(rank wire.Class) (bytes int) {
	for mode := range o.queues[rank] {
		bytes += o.queues[rank][mode].bytes
	}
	return bytes
}

func (m *Message) dead() bool { return m.done || (!m.Lasting && m.epoch != m.peer.Epoch()) }

func (t *Transport) enqueue(now time.Time, m *Message) {
	m.held = NotHeld
	switch {
	case m.dead():
		t.Cancel(m)
	case !m.peer.Ready():
		m.held = HeldForPeer
		m.peer.parked.add(m)
		t.attend(now, m.peer)
	case m.Class == wire.Control:
		t.outboxes[m.To.Site].addControl(m)
		t.dirty = true
	default:
		t.outboxes[m.To.Site].queues[rank(m.Class, m.Background)][m.Mode].add(m)
		t.dirty = true
	}
}

// serve sends one message of each of an outbox's queues, and reports whether it moved any.
func (t *Transport) serve(now time.Time, o *outbox) (moved bool) {
	moved = t.serveControl(now, o)
	for _, overdue := range [...]bool{true, false} {
		for _, class := range t.Parties.ranks {
			for mode := range o.queues[class] {
				if q := &o.queues[class][mode]; q.Len() > 0 && (q.passed >= maxPassed) == overdue {
					moved = t.serveQueue(now, o, q) || moved
				}
			}
		}
	}
	return moved
}

func (t *Transport) serveQueue(now time.Time, o *outbox, q *queue) (moved bool) {
	m := q.messages[0]
	if m.dead() {
		t.Cancel(m)
		return true
	}
	w, held := t.throttle(now, o, q)
	m.held = held
	switch held {
	case NotHeld:
	case HeldForPeer:
		t.enqueue(now, m)
		return true
	case HeldForLag:
		m.peer.held.add(m)
		t.attend(now, m.peer)
		return true
	default:
		return false
	}
	q.take(m)
	if m.Class != wire.Control {
		t.chunks++
		o.served = t.chunks
		for _, class := range t.Parties.ranks {
			for mode := range o.queues[class] {
				other := &o.queues[class][mode]
				other.passed += min(other.Len(), 1)
			}
		}
	}
	q.passed = 0
	t.transmit(now, m, w)
	return true
}

// Paths returns the use of every path that has carried chunks.
func (t *Transport) Paths() []ways.PathUse { return t.atlas.Use() }

// Idle reports whether a chunk for a site would leave at once by its own link, and take nothing from any other link.
func (t *Transport) Idle(to mesh.Site) bool {
	self, table := t.cfg.Self.Site, t.Access.Table
	if !table.Up(self, to) || table[self].Links[to].Wait > ways.CalmWait || table[self].Uplink.Out > 0 || table.Tied(self, to) ||
		t.edges(t.outboxes[to]) != nil {
		return false
	}
	return !slices.ContainsFunc(t.Parties.jobs, func(class wire.Class) bool {
		_, room := t.Access.Pick(to, class, nil)
		return !room
	})
}

// Wait returns how long the collectives' chunks that are queued for a site's own link will take to leave.
func (t *Transport) Wait(to mesh.Site) time.Duration {
	var bytes, rate float64
	for _, class := range t.Parties.jobs {
		if queued := t.outboxes[to].bytes(class); queued > 0 {
			bytes, rate = bytes+float64(queued), rate+t.Access.Rate(to, class)
		}
	}
	return ways.Seconds(bytes / max(rate, 1))
}

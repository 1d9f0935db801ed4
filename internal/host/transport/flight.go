package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	retryDelay = 100 * time.Millisecond
	// maxFlights is how many of a message's transmissions can still be acknowledged.
	maxFlights = 8
	// The table can state little more than longestLag. A queue that long is taken for unknownLag.
	longestLag = 6500 * time.Millisecond
	unknownLag = 30 * time.Second
	// A body shorter than leastLent costs less to copy than to lend.
	leastLent = 1 << 10
)

// flight is one transmission of a message. Each has a number of its own, so an
// acknowledgement says which arrived and how long it took.
type flight struct {
	message *Message
	way
	sent    time.Time
	paced   bool // see pace.go
	jammed  bool // its path already was, when it was sent
	shunned bool // and so its first lane
	lost    bool // and its way
	struck  bool // it was taken for lost, and held against its way
	landed  bool // acknowledged, or given up on
	loan    wire.Loan
}

func (f *flight) timeout() time.Duration {
	timeout := f.path.timeout(f.message.Class, f.message.size)
	if f.paced {
		timeout += wire.Patience
	}
	return timeout
}

// delay is a message that was turned away, and waits before it tries again.
type delay struct {
	message *Message
	until   time.Time
}

func (t *Transport) transmit(now time.Time, m *Message, w way) {
	p, relay := w.path, w.relay
	h := wire.Header{Class: m.Class, Flags: wire.Turn(w.turn), Source: t.cfg.Self.ID, Dest: m.To.ID, Route: p.sites}
	again := m.sent
	m.sent = true
	if again {
		m.Urgent = true
		t.stats.Resent++
	} else if m.Owner != nil {
		m.Owner.Sending(now)
		if m.done {
			return
		}
	}
	if m.Urgent {
		h.Flags |= wire.Urgent
	}
	if again {
		h.Flags |= wire.Again
	}
	paced := p.paces[m.Class].spend(now, m.size)
	if paced {
		h.Flags |= wire.Patient
	}
	if len(m.numbers) == maxFlights {
		t.forget(m.numbers[0])
		m.numbers = append(m.numbers[:0], m.numbers[1:]...)
	}
	t.counter++
	f := &flight{message: m, way: w, sent: now, paced: paced, jammed: p.jammed(), shunned: p.shuns(relay), lost: m.peer.ways.isLost(w)}
	t.flights[t.counter], m.numbers = f, append(m.numbers, t.counter)
	p.flights.Push(f)
	if m.Class != wire.Control {
		p.inFlight, p.bytes, p.used = p.inFlight+m.size, p.bytes+uint64(m.size), now
		m.peer.inFlight += m.size
	} else {
		t.countControl(m, 1)
	}
	packet := wire.Packet{From: t.incarnation, To: m.peer.incarnation, Number: t.counter, Type: uint8(m.Type), Payload: m.Head}
	// If the relay's connection is full the frame is lost, and times out like any other.
	if t.cfg.Lend && len(m.Body) >= leastLent {
		relay.Send(now, wire.Lend(h, packet, m.Body, t.Keys.Next(m.To), &f.loan))
	} else {
		relay.Send(now, wire.Seal(h, packet, m.Body, t.Keys.Next(m.To)))
	}
	t.TickBy(now.Add(busyTick))
}

// forget ends a flight's use of its message's body, and ignores its acknowledgement from now on.
func (t *Transport) forget(number uint64) {
	if f := t.flights[number]; f != nil {
		f.loan.Recall()
		delete(t.flights, number)
	}
}

// land takes a flight out of its path's window, and reports whether it was still in it.
func (t *Transport) land(f *flight) bool {
	if f.landed {
		return false
	}
	f.landed, t.dirty = true, true
	if f.message.Class != wire.Control {
		f.path.inFlight -= f.message.size
		f.message.peer.inFlight -= f.message.size
	} else {
		t.countControl(f.message, -1)
	}
	return true
}

func (t *Transport) acked(now time.Time, p *peer, payload []byte) Verdict {
	r := wire.NewReader(payload)
	outside := r.Enter()
	count, echoes := int(r.U8()), int(r.U8())
	r.Leave(outside)
	if r.Err() != nil || r.Len() < count*ackSize+echoes*echoSize {
		return Invalid
	}
	for range count {
		number, wait, answer := r.U64(), r.Duration(), r.U8()
		f := t.flights[number]
		if f == nil || f.message.peer != p {
			continue
		}
		m, owner := f.message, f.message.Owner
		p.ways.arrived(now, f)
		if answer != ackAccepted {
			m.failures = 0
			switch s, shelves := owner.(Shelver); {
			case f.landed:
			case answer == ackDeferred:
				t.deferred(f)
			case shelves && s.Shelve():
				t.land(f)
			case shelves: // it is wanted now, and so must not go behind the others
				t.retryLater(now, f)
			default:
				t.refused(now, f)
			}
			continue
		}
		if m.Class != wire.Control && !(f.landed && (f.path.jammed() || f.path.shuns(f.relay))) { // trouble that has been left behind should not lengthen timeouts
			f.path.delivered(now, m.size, now.Sub(f.sent), wait)
		}
		f.path.adjustPace(now, f, wait)
		t.widen(now, p, m.size)
		t.accepted(now, m)
	}
	for range echoes { // these are late, and say nothing of the round trip
		if f := t.flights[r.U64()]; f != nil && f.message.peer == p {
			p.ways.arrived(now, f)
			t.accepted(now, f.message)
		}
	}
	return Used
}

func (t *Transport) accepted(now time.Time, m *Message) {
	owner := m.Owner
	t.Cancel(m)
	if owner != nil {
		owner.Acked(now)
	}
}

// bounced hears that a relay gave up on a flight.
func (t *Transport) bounced(now time.Time, at mesh.Site, body []byte) {
	number, err := wire.Decode[uint64](body)
	f := t.flights[number]
	if err != nil || f == nil || f.landed {
		return
	}
	if at != t.cfg.Self.Site && at != f.message.To.Site {
		f.message.bounces++
		if f.message.bounces >= paceAfter || f.paced || t.routes[f.message.To.Site].onlyCrowded(f.path) {
			f.path.slow(now, f)
		}
	}
	f.path.congested(now)
	t.failed(now, f)
	if m := f.message; m.avoidPath == nil {
		t.retry(now, f)
	} else { // not for the first time, so most likely from a dead host: slow down
		m.avoidPath = f.path
		m.peer.stalled = now.Sub(m.peer.heard) > stallTime
		t.retryLater(now, f)
	}
}

// retry gives up on a flight, and queues its message for another way.
func (t *Transport) retry(now time.Time, f *flight) {
	if t.land(f) {
		f.message.avoidPath = f.path
		t.enqueue(now, f.message)
	}
}

func (t *Transport) retryLater(now time.Time, f *flight) {
	if t.land(f) {
		t.delayed = append(t.delayed, delay{f.message, now.Add(retryDelay)})
	}
}

// rescue resends at once what went by a relay or a link that has since
// failed, fallen ill or been lost, or by a path that has since jammed while another is clear.
func (t *Transport) rescue(now time.Time) {
	for _, r := range t.routes {
		if !slices.ContainsFunc(r.paths, func(p *path) bool { return p.flights.Len() > 0 }) {
			continue
		}
		t.route(now, r.to)
		alternative := r.shortest.clear() || slices.ContainsFunc(r.detours, (*path).clear)
		for _, p := range r.paths {
			working := p == r.shortest || t.working(p.sites)
			for i := range p.flights.Len() {
				f := *p.flights.At(i)
				overtaken := alternative && p.jammed() && !f.jammed && f.message.Mode != Direct
				if f.landed {
					continue
				}
				left := (f.path.shuns(f.relay) && !f.shunned) || (f.message.peer.ways.isLost(f.way) && !f.lost)
				if p.crawls() && f.message.Class != wire.Control { // scouts are then often only late, and the chunk half across
					left = false
				}
				if !working || !f.relay.Alive() || overtaken || left || t.stranded(now, r, f) {
					t.retry(now, f)
				}
			}
		}
	}
}

func (t *Transport) tickFlights(now time.Time) {
	for len(t.delayed) > 0 && !now.Before(t.delayed[0].until) {
		m := t.delayed[0].message
		t.delayed[0], t.delayed = delay{}, t.delayed[1:]
		t.enqueue(now, m)
	}
	for _, r := range t.routes {
		for _, p := range r.paths {
			for range p.flights.Len() {
				f := *p.flights.At(0)
				if !f.landed && (now.Sub(f.sent) < f.timeout() || now.Before(t.graceUntil)) {
					break
				}
				p.flights.Pop()
				switch {
				case f.landed:
				case now.Sub(f.sent) < f.timeout()+t.slowEnds(f):
					p.flights.Push(f)
				default:
					t.timedOut(now, f)
				}
			}
			t.tickControl(now, p)
		}
	}
}

// tickControl times out the control messages that are behind a chunk, which on a slow path has far longer.
func (t *Transport) tickControl(now time.Time, p *path) {
	if p.flights.Len() == 0 || now.Before(t.graceUntil) {
		return
	}
	least := p.timeout(wire.Control, 0)
	for i := 0; i < p.flights.Len() && now.Sub((*p.flights.At(i)).sent) >= least; i++ {
		f := *p.flights.At(i)
		if !f.landed && f.message.Class == wire.Control && now.Sub(f.sent) >= f.timeout()+t.slowEnds(f) {
			t.timedOut(now, f)
		}
	}
}

// slowEnds returns the time to allow for the two hosts' own networks. A copy
// would only wait in the same queue, and lengthen it.
func (t *Transport) slowEnds(f *flight) time.Duration {
	table := t.Access.Table
	own, _ := access.Backlog(f.relay.Port())
	wait := max(own, table.Lag(t.cfg.Self).Wait) + table.Lag(f.message.To).Wait
	if wait >= longestLag && f.message.Class != wire.Control {
		wait = max(wait, unknownLag)
	}
	return 2 * wait // the queues may be growing, and the news of them is old
}

func (t *Transport) timedOut(now time.Time, f *flight) {
	m := f.message
	m.failures++
	if ways := &m.peer.ways; ways.answered.After(f.sent) || m.peer.heard.After(f.sent) {
		f.struck = true
		t.strike(now, m.peer, ways.trial(f.way))
		t.despairOf(now, f)
	}
	t.failed(now, f)
	if m.failures >= distrustAfter {
		if !slices.Contains(m.failedBy, f.relay) {
			m.failedBy = append(m.failedBy, f.relay)
		}
		m.peer.stalled = m.peer.heard.Before(f.sent) && now.Sub(m.peer.heard) > stallTime
	}
	t.retry(now, f)
}

// Quiet reports whether nothing is in flight, and no acknowledgement is owed.
func (t *Transport) Quiet() bool { return len(t.flights) == 0 && len(t.acking) == 0 }

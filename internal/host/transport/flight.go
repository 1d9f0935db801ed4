package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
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
	// A chunk that has bounced so often has no better way, and its path gets a pace.
	paceAfter = 3
	// A message that has failed so often has done so by many ways, each too seldom to be suspended, and asks for new ones.
	hopelessAfter = 2 * desperateAfter
	// A chunk may be stranded after twice what a clear path takes at worst: see ways/bypass.go.
	strandedAfter = 2 * ways.JamTime
)

// flight is one transmission of a message. Each has a number of its own, so an
// acknowledgement says which arrived and how long it took.
type flight struct {
	message *Message
	ways.Way
	sent    time.Time
	paced   bool // see ways/pace.go
	jammed  bool // its path already was, when it was sent
	shunned bool // and so its first lane
	lost    bool // and its way
	struck  bool // it was taken for lost, and held against its way
	expired bool // it has timed out
	landed  bool // acknowledged, or given up on
	loan    wire.Loan
}

func (f *flight) timeout() time.Duration {
	timeout := f.Path.Timeout(f.message.Class, f.message.size)
	if f.paced {
		timeout += wire.Patience
	}
	return timeout
}

// part returns what the flight's class has of its first lane beside other parties, or 0.
func (f *flight) part() float64 {
	if len(f.Path.Sites) < 2 {
		return 0
	}
	return f.Relay.Lane(f.Path.Sites[1]).Parts[f.message.Class].Share()
}

// Delay is a message that was turned away, and waits before it tries again.
type delay struct {
	message *Message
	until   time.Time
}

func (t *Transport) transmit(now time.Time, m *Message, w ways.Way) {
	p, relay := w.Path, w.Relay
	h := wire.Header{Class: m.Class, Flags: wire.Turn(w.Turn), Source: t.cfg.Self.ID, Dest: m.To.ID, Route: p.Sites}
	again := m.sent
	m.sent = true
	if again {
		m.Urgent = true
		t.stats.Resent++
		t.stats.ResentFor[m.resend]++
		m.resend = mesh.Refused // unless something else fails it
	} else if m.Owner != nil {
		m.Owner.Sending(now)
		if m.done {
			return
		}
	}
	t.stats.SentBytes += uint64(m.size)
	if m.Class != wire.Control {
		h.Badge = t.Parties.badgeOf(now, m, len(p.Sites) > 1)
	}
	if m.Urgent {
		h.Flags |= wire.Urgent
	}
	if again {
		h.Flags |= wire.Again
	}
	t.counter++
	paced := p.Depart(now, t.counter, m.Class, m.size)
	if paced {
		h.Flags |= wire.Patient
	}
	if len(m.numbers) == maxFlights {
		t.forget(m.numbers[0])
		m.numbers = append(m.numbers[:0], m.numbers[1:]...)
	}
	f := &flight{message: m, Way: w, sent: now, paced: paced, jammed: p.Collapsed(), shunned: p.Shuns(relay), lost: m.peer.ways.IsLost(w)}
	t.flights[t.counter], m.numbers = f, append(m.numbers, t.counter)
	if m.Class != wire.Control {
		m.peer.window.inFlight += m.size
	} else {
		t.outboxes[m.To.Site].countControl(m, 1)
	}
	packet := wire.Packet{From: t.incarnation, To: m.peer.Incarnation(), Number: t.counter, Type: uint8(m.Type), Payload: m.Head}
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
		f.Path.Land(f.message.Class, f.message.size)
		f.message.peer.window.inFlight -= f.message.size
	} else {
		t.outboxes[f.message.To.Site].countControl(f.message, -1)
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
		p.ways.Arrived(now, f.Way, f.struck)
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
		if m.Class != wire.Control && !(f.landed && (f.Path.Jammed() || f.Path.Shuns(f.Relay))) { // trouble that has been left behind should not lengthen timeouts
			f.Path.Delivered(now, m.Class, m.size, now.Sub(f.sent), wait, f.part())
		}
		if f.expired {
			f.Path.Overdue(now.Sub(f.sent))
		}
		if f.paced {
			f.Path.AdjustPace(now, m.Class, f.sent, wait)
		}
		p.window.widen(now, t.Access.Table.Lag(p.Host).Wait, m.size)
		t.accepted(now, m)
	}
	for range echoes { // these are late, and say nothing of the round trip
		if f := t.flights[r.U64()]; f != nil && f.message.peer == p {
			p.ways.Arrived(now, f.Way, f.struck)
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
	f.message.resend = mesh.Bounced
	if at != t.cfg.Self.Site && at != f.message.To.Site {
		f.message.bounces++
		if f.message.bounces >= paceAfter || f.paced || t.atlas.Last(f.message.To.Site).OnlyCrowded(f.Path) {
			f.Path.Slow(now, f.message.Class, f.sent)
		}
	}
	f.Path.Congested(now, f.message.Class)
	f.message.peer.ways.Failed(now, f.Way)
	if m := f.message; m.avoidPath == nil {
		t.retry(now, f)
	} else { // not for the first time, so most likely from a dead host: slow down
		m.avoidPath = f.Path
		m.peer.StallIfSilent(now, now)
		t.retryLater(now, f)
	}
}

// retry gives up on a flight, and queues its message for another way.
func (t *Transport) retry(now time.Time, f *flight) {
	if t.land(f) {
		f.message.avoidPath = f.Path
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
	for _, o := range t.outboxes {
		r := t.atlas.Last(o.to)
		if !slices.ContainsFunc(r.Paths, func(p *ways.Path) bool { return p.Flights.Len() > 0 }) {
			continue
		}
		t.atlas.Route(now, r.To)
		alternative := r.Shortest.Clear() || slices.ContainsFunc(r.Detours, (*ways.Path).Clear)
		for _, p := range r.Paths {
			working := p == r.Shortest || t.atlas.Working(p.Sites)
			for i := range p.Flights.Len() {
				f := t.aloft(p.Flights.At(i))
				if f == nil {
					continue
				}
				overtaken := alternative && p.Collapsed() && !f.jammed && f.message.Mode != Direct
				left := (f.Path.Shuns(f.Relay) && !f.shunned) || (f.message.peer.ways.IsLost(f.Way) && !f.lost)
				if p.Crawls() && f.message.Class != wire.Control { // scouts are then often only late, and the chunk half across
					left = false
				}
				if !working || !f.Relay.Alive() || overtaken || left || (now.Sub(f.sent) >= strandedAfter && f.message.bypass(r, p) != nil) {
					f.message.resend = mesh.Rerouted
					t.retry(now, f)
				}
			}
		}
	}
}

// aloft returns a flight that has not landed, or nil.
func (t *Transport) aloft(d *ways.Departure) *flight {
	if f := t.flights[d.Number]; f != nil && !f.landed {
		return f
	}
	return nil
}

func (t *Transport) tickFlights(now time.Time) {
	for len(t.delayed) > 0 && !now.Before(t.delayed[0].until) {
		m := t.delayed[0].message
		t.delayed[0], t.delayed = delay{}, t.delayed[1:]
		t.enqueue(now, m)
	}
	for _, o := range t.outboxes {
		for _, p := range t.atlas.Last(o.to).Paths {
			for range p.Flights.Len() {
				f := t.aloft(p.Flights.At(0))
				if f != nil && (now.Sub(f.sent) < f.timeout() || now.Before(t.graceUntil)) {
					break
				}
				departure := p.Flights.Pop()
				switch {
				case f == nil:
				case now.Sub(f.sent) < f.timeout()+t.slowEnds(f):
					p.Flights.Push(departure)
				default:
					t.timedOut(now, f)
				}
			}
			t.tickControl(now, p)
		}
	}
}

// tickControl times out the control messages that are behind a chunk, which on a slow path has far longer.
func (t *Transport) tickControl(now time.Time, p *ways.Path) {
	if p.Flights.Len() == 0 || now.Before(t.graceUntil) {
		return
	}
	least := p.Timeout(wire.Control, 0)
	for i := 0; i < p.Flights.Len() && now.Sub(p.Flights.At(i).Sent) >= least; i++ {
		f := t.aloft(p.Flights.At(i))
		if f != nil && f.message.Class == wire.Control && now.Sub(f.sent) >= f.timeout()+t.slowEnds(f) {
			t.timedOut(now, f)
		}
	}
}

// slowEnds returns the time to allow for the two hosts' own networks. A copy
// would only wait in the same queue, and lengthen it.
func (t *Transport) slowEnds(f *flight) time.Duration {
	table := t.Access.Table
	own, _ := access.Backlog(f.Relay.Port())
	wait := max(own, table.Lag(t.cfg.Self).Wait) + table.Lag(f.message.To).Wait
	if wait >= longestLag && f.message.Class != wire.Control {
		wait = max(wait, unknownLag)
	}
	return 2 * wait // the queues may be growing, and the news of them is old
}

func (t *Transport) timedOut(now time.Time, f *flight) {
	m := f.message
	f.expired = true
	m.failures++
	m.resend = mesh.TimedOut
	if m.peer.ways.Answered().After(f.sent) || m.peer.Heard().After(f.sent) {
		f.struck = true
		m.peer.ways.Missed(now, f.Way)
		if m.failures >= hopelessAfter {
			m.peer.ways.Despair(now, f.Way)
		}
	}
	f.message.peer.ways.Failed(now, f.Way)
	if m.failures >= distrustAfter {
		if !slices.Contains(m.failedBy, f.Relay) {
			m.failedBy = append(m.failedBy, f.Relay)
		}
		m.peer.StallIfSilent(now, f.sent)
	}
	t.retry(now, f)
}

// Quiet reports whether nothing is in flight, and no acknowledgement is owed.
func (t *Transport) Quiet() bool { return len(t.flights) == 0 && len(t.acking) == 0 }

package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/peers"
	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// peer is another endpoint, and all that waits for it alone.
type peer struct {
	*peers.Peer
	ways     *ways.Record
	notices  int // control messages, other than requests, that are neither acknowledged nor cancelled
	watchers int
	attended bool
	parked   queue // until it is ready
	held     queue // while its window is full: see lag.go
	window   lagWindow
	control  [controlKinds]controlQueue
	acks     acks
}

func (t *Transport) peer(h mesh.Host) *peer {
	p := t.peers[h]
	if p == nil {
		p = &peer{Peer: t.Of(h), ways: t.scouts.NewRecord(h)}
		t.peers[h] = p
	}
	return p
}

// Watch opens a session with a host ahead of need, and makes sure that its
// restart is noticed even if nothing is sent.
func (t *Transport) Watch(now time.Time, h mesh.Host) {
	p := t.peer(h)
	p.watchers++
	t.attend(now, p)
}

// Unwatch undoes one Watch.
func (t *Transport) Unwatch(h mesh.Host) { t.peer(h).watchers-- }

func (t *Transport) attend(now time.Time, p *peer) {
	if !p.attended {
		p.attended = true
		t.attended = append(t.attended, p)
	}
	if !p.Ready() {
		t.Greet(now, p.Peer)
		t.TickBy(now.Add(peers.HelloEvery))
	}
}

// heard records a packet that names both ends' present incarnations.
func (t *Transport) heard(now time.Time, p *peer) {
	p.Hear(now)
	for p.parked.Len() > 0 {
		t.enqueue(now, p.parked.messages[0])
	}
}

// post sends a control packet that is not acknowledged.
func (t *Transport) post(now time.Time, p *peer, typ Type, head, body []byte) {
	if t.Keys.Has(p.Host) {
		t.postAs(now, p, typ, func(h wire.Header) *wire.Frame {
			return wire.Seal(h, wire.Packet{From: t.incarnation, To: p.Incarnation(), Type: uint8(typ), Payload: head}, body, t.Keys.Next(p.Host))
		})
	}
}

func (t *Transport) postAs(now time.Time, p *peer, typ Type, frame func(wire.Header) *wire.Frame) {
	w := p.ways.ToPost(now)
	if w.Relay == nil || t.Replaced() {
		return
	}
	w.Relay.Send(now, frame(wire.Header{Flags: wire.Turn(w.Turn), Source: t.cfg.Self.ID, Dest: p.Host.ID, Route: w.Path.Sites}))
	if typ != typeHello || p.Doubted() { // a hello has an answer of its own
		p.ways.Posted(now, w)
	}
}

func (t *Transport) tickPeers(now time.Time) {
	for _, p := range t.acking {
		t.sendAcks(now, p)
	}
	t.acking = t.acking[:0]
	t.attended = slices.DeleteFunc(t.attended, func(p *peer) bool {
		for p.parked.Len() > 0 && p.parked.messages[0].dead() {
			t.Cancel(p.parked.messages[0]) // it was for a process that has been replaced
		}
		t.releaseHeld(now, p)
		p.attended = p.watchers > 0 || p.parked.Len()+p.held.Len() > 0
		if !p.attended {
			return true
		}
		if soon := t.Tend(now, p.Peer, p.parked.Len() > 0); soon > 0 {
			t.TickBy(now.Add(soon))
		}
		return false
	})
}

// Knock is Post for a host that may well be idle. Unless it is listed, its silence starts no search for other ways.
func (t *Transport) Knock(now time.Time, to mesh.Host, typ Type, head, body []byte) {
	if p := t.peer(to); p.Confirmed() || t.Lists(to) {
		t.Post(now, to, typ, head, body)
	} else {
		t.Introduce(now, p.Peer)
	}
}

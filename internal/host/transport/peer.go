package transport

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	helloEvery = 200 * time.Millisecond
	// usualHellos may go unanswered before their way is doubted.
	usualHellos = 2
	// keepAlive is how long a watched peer may be quiet before it is asked
	// whether it is still the same process.
	keepAlive = 3 * time.Second
	// A peer silent for stallTime gets only hellos until it answers, so that a
	// paused host does not fill the paths that it shares with its neighbours.
	stallTime = time.Second
)

// peer is another endpoint.
//
// Its incarnation is believed only from a hello that echoes our challenge, and
// the challenge changes with each incarnation believed. A process that died
// before the present one began never saw that challenge, so nothing it left in
// the network can bring it back. This needs no clock and no disk.
//
// A hello is signed, and so brings its sender's share of their keys, unless both have those already. The ring
// has keys only for the believed incarnation, and always while that is confirmed.
type peer struct {
	host         mesh.Host
	incarnation  uint64 // 0 until known
	epoch        uint32 // counts its restarts
	challenge    uint64
	birth        birth
	older        lifetime      // by how much that incarnation is older than this host
	olderAtFirst time.Duration // older.most when it was first believed, had that hello been as late as it can have been
	former       []uint64      // incarnations that have been replaced: see fence.go
	contest      contest
	calledAll    time.Time     // see mayCallAll
	rebuffed     time.Time     // when one of them was last told so
	protocol     wire.Protocol // in force with that incarnation; until there is one, the oldest
	confirmed    bool          // it knows our incarnation too, and so our share
	stalled      bool
	heard        time.Time
	greeted      time.Time
	calledSince  time.Time // when it was first sent a hello since it was last heard
	unanswered   int       // hellos
	notices      int       // control messages, other than requests, that are neither acknowledged nor cancelled
	watchers     int
	attended     bool
	parked       queue // until it is confirmed and not stalled
	held         queue // while its window is full: see lag.go
	inFlight     int   // bytes of chunks
	window       lagWindow
	control      [controlKinds]controlQueue
	acks         acks
	ways         scouting
}

func (p *peer) ready() bool { return p.confirmed && !p.stalled }

func (t *Transport) peer(h mesh.Host) *peer {
	p := t.peers[h]
	if p == nil {
		p = &peer{host: h, protocol: wire.Oldest, challenge: t.cfg.Rand.Uint64() | 1}
		t.peers[h] = p
	}
	return p
}

// Protocol returns the one to write in for a host.
func (t *Transport) Protocol(h mesh.Host) wire.Protocol { return t.peer(h).protocol }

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
	if !p.ready() {
		t.greet(now, p)
		t.TickBy(now.Add(helloEvery))
	}
}

func (t *Transport) greet(now time.Time, p *peer) {
	if since := now.Sub(p.greeted); since >= helloEvery && since >= t.shareTime(now, p.host.Site, leastWorth) {
		p.greeted = now
		t.sendHello(now, p, 0, true, p.confirmed && p.unanswered < usualHellos) // or it may be unable to open them
		p.unanswered++
	}
}

func (t *Transport) sendHello(now time.Time, p *peer, echo uint64, ask, sealed bool) {
	if hello := t.writeHello(now, p, echo, ask, 0); sealed {
		t.post(now, p, typeHello, hello, nil)
	} else {
		t.postSigned(now, p, p.incarnation, hello)
	}
}

func (t *Transport) writeHello(now time.Time, p *peer, echo uint64, ask bool, dismissed uint64) []byte {
	if !p.calledSince.After(p.heard) {
		p.calledSince = now
	}
	b, draft := wire.Newest.Begin(nil)
	b = wire.AppendBool(wire.AppendU64s(b, p.challenge, echo), ask)
	b = wire.AppendU64s(append(b, byte(wire.Oldest), byte(wire.Newest)), dismissed)
	b = wire.AppendNumbers(b, uint64(t.lifetime(now).most.Milliseconds()), uint64(t.awake.Milliseconds()))
	born := t.birth()
	return draft.End(wire.AppendNumbers(wire.AppendU64s(b, born.Life, born.Number), uint64(born.waited.Milliseconds())))
}

func (t *Transport) hello(now time.Time, p *peer, pkt wire.Packet) Verdict {
	var card keyring.Card
	if !pkt.Sealed {
		var err error
		pkt.Payload, card, err = t.Keys.Verify(p.host, pkt)
		if err != nil {
			return Invalid
		}
	}
	r := wire.NewReader(pkt.Payload)
	outside := r.Enter()
	challenge, echo, asked := r.U64(), r.U64(), r.Bool()
	protocol, agreed := wire.Agree(wire.Protocol(r.U8()), wire.Protocol(r.U8()))
	span := func() time.Duration {
		return time.Duration(r.Number(math.MaxInt64/4/uint64(time.Millisecond))) * time.Millisecond
	}
	dismissed, life := r.U64(), lifetime{span(), span()}
	var born birth
	if r.Protocol() >= 3 {
		born = birth{wire.Serial{Life: r.U64(), Number: r.U64()}, span()}
	}
	r.Leave(outside)
	if r.Err() != nil || !agreed {
		return Invalid
	}
	if dismissed == t.incarnation && !p.isFormer(pkt.From) {
		t.stepDown(now)
		return Used
	}
	alive := echo == p.challenge && !p.isFormer(pkt.From)
	adopted := alive && pkt.From != p.incarnation && t.prevails(now, p, pkt.From, life, born)
	if p.isFormer(pkt.From) {
		t.rebuff(now, p, pkt.From)
		return Used
	}
	if restored := pkt.From == p.incarnation && !t.Keys.Has(p.host); (adopted || restored) && t.Keys.Trust(card) != nil {
		return Invalid
	}
	if adopted {
		p.protocol, p.birth, p.contest, p.olderAtFirst = protocol, born, contest{}, life.most+now.Sub(cmp.Or(p.calledSince, now))-t.lifetime(now).least
		t.adopt(now, p, pkt.From)
	}
	if own := t.lifetime(now); alive && pkt.From == p.incarnation {
		p.older, p.contest.defended = lifetime{life.most - own.most, life.least - own.least}, true
		p.birth, p.contest.believedOlder = cmp.Or(born, p.birth), max(p.contest.believedOlder, p.older.most)
	}
	settled := pkt.From == p.incarnation && pkt.To == t.incarnation
	switch {
	case pkt.From == p.contest.rival && alive && p.contest.defended && now.Sub(p.contest.answered) < helloEvery: // or each answer would bring two more
	case pkt.From != p.incarnation && asked && !p.mayCallAll(now):
	case pkt.From != p.incarnation && asked:
		if pkt.From == p.contest.rival {
			p.contest.answered = now
		}
		t.postSigned(now, p, wire.Everyone, t.writeHello(now, p, challenge, true, 0))
	case asked || adopted:
		t.sendHello(now, p, challenge, !settled, pkt.Sealed)
	}
	if settled {
		t.heard(now, p)
	}
	return Used
}

func (t *Transport) adopt(now time.Time, p *peer, incarnation uint64) {
	restarted := p.incarnation != 0
	p.incarnation, p.challenge, p.confirmed, p.acks = incarnation, t.cfg.Rand.Uint64()|1, false, acks{}
	if !restarted {
		return
	}
	p.epoch++ // which cancels its messages, wherever they are queued
	t.resumeAll(now, p)
	for _, h := range t.handlers {
		if h != nil {
			h.PeerRestarted(now, p.host)
		}
	}
}

// heard records a packet that names both ends' present incarnations.
func (t *Transport) heard(now time.Time, p *peer) {
	p.heard, p.confirmed, p.stalled, p.unanswered = now, true, false, 0
	for p.parked.Len() > 0 {
		t.enqueue(now, p.parked.messages[0])
	}
}

// post sends a control packet that is not acknowledged.
func (t *Transport) post(now time.Time, p *peer, typ Type, head, body []byte) {
	if t.Keys.Has(p.host) {
		t.postAs(now, p, typ, func(h wire.Header) *wire.Frame {
			return wire.Seal(h, wire.Packet{From: t.incarnation, To: p.incarnation, Type: uint8(typ), Payload: head}, body, t.Keys.Next(p.host))
		})
	}
}

func (t *Transport) postSigned(now time.Time, p *peer, incarnation uint64, hello []byte) {
	t.postAs(now, p, typeHello, func(h wire.Header) *wire.Frame {
		return wire.Clear(h, t.Keys.Sign(p.host, wire.Packet{From: t.incarnation, To: incarnation, Type: uint8(typeHello), Payload: hello}))
	})
}

func (t *Transport) postAs(now time.Time, p *peer, typ Type, frame func(wire.Header) *wire.Frame) {
	w := t.wayToPost(now, p)
	if w.relay == nil || t.replaced {
		return
	}
	w.relay.Send(now, frame(wire.Header{Flags: wire.Turn(w.turn), Source: t.cfg.Self.ID, Dest: p.host.ID, Route: w.path.sites}))
	if typ != typeHello || p.unanswered >= usualHellos { // a hello has an answer of its own
		t.posted(now, p, w)
	}
}

func (t *Transport) tickPeers(now time.Time) {
	const eagerHellos = 25 // after which a peer that is not needed yet is asked less often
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
		switch {
		case !p.attended:
		case !p.ready() && (p.parked.Len() > 0 || p.unanswered < eagerHellos):
			t.greet(now, p)
			t.TickBy(now.Add(helloEvery))
		case now.Sub(p.heard) > keepAlive && now.Sub(p.greeted) > keepAlive/3:
			t.greet(now, p)
		}
		return !p.attended
	})
}

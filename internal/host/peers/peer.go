package peers

import (
	"cmp"
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/keyring"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// HelloEvery is the least time between two hellos to one peer.
	HelloEvery = 200 * time.Millisecond
	// usualHellos may go unanswered before their way is doubted.
	usualHellos = 2
	// keepAlive is how long a watched peer may be quiet before it is asked
	// whether it is still the same process.
	keepAlive = 3 * time.Second
	// A peer silent for stallTime gets only hellos until it answers, so that a
	// paused host does not fill the paths that it shares with its neighbours.
	stallTime = time.Second
)

// Peer is another endpoint.
//
// Its incarnation is believed only from a hello that echoes our challenge, and
// the challenge changes with each incarnation believed. A process that died
// before the present one began never saw that challenge, so nothing it left in
// the network can bring it back. This needs no clock and no disk.
//
// A hello is signed, and so brings its sender's share of their keys, unless both have those already. The ring
// has keys only for the believed incarnation, and always while that is confirmed.
type Peer struct {
	Host         mesh.Host
	incarnation  uint64 // 0 until known
	epoch        uint32 // counts its restarts
	challenge    uint64
	birth        birth
	older        lifetime      // by how much that incarnation is older than this host
	olderAtFirst time.Duration // older.most when it was first believed, had that hello been as late as it can have been
	former       []uint64      // incarnations that have been replaced: see fence.go
	contest      contest
	calledAll    time.Time // see mayCallAll
	rebuffed     time.Time // when one of them was last told so
	confirmed    bool      // it knows our incarnation too, and so our share
	stalled      bool
	heard        time.Time
	greeted      time.Time
	calledSince  time.Time // when it was first sent a hello since it was last heard
	unanswered   int       // hellos
}

// Ready reports whether messages may be sent to it.
func (p *Peer) Ready() bool { return p.confirmed && !p.stalled }

// Confirmed reports whether each end knows the other's incarnation.
func (p *Peer) Confirmed() bool { return p.confirmed }

// Incarnation returns the believed one, or 0.
func (p *Peer) Incarnation() uint64 { return p.incarnation }

// Epoch counts its restarts.
func (p *Peer) Epoch() uint32 { return p.epoch }

// Heard returns when it last was.
func (p *Peer) Heard() time.Time { return p.heard }

// Doubted reports whether more hellos than usual are unanswered.
func (p *Peer) Doubted() bool { return p.unanswered >= usualHellos }

// Hear records a packet that names both ends' present incarnations.
func (p *Peer) Hear(now time.Time) {
	p.heard, p.confirmed, p.stalled, p.unanswered = now, true, false, 0
}

// StallIfSilent makes it unready if it has long been silent, and so since something was sent.
func (p *Peer) StallIfSilent(now, sent time.Time) {
	p.stalled = p.heard.Before(sent) && now.Sub(p.heard) > stallTime
}

// Tend greets a peer that is watched or needed, if that is due. It returns how soon to call again, or 0 if there is no hurry.
func (d *Directory) Tend(now time.Time, p *Peer, needed bool) time.Duration {
	const eagerHellos = 25 // after which a peer that is not needed yet is asked less often
	switch {
	case !p.Ready() && (needed || p.unanswered < eagerHellos):
		d.Greet(now, p)
		return HelloEvery
	case now.Sub(p.heard) > keepAlive && now.Sub(p.greeted) > keepAlive/3:
		d.Greet(now, p)
	}
	return 0
}

// Introduce sends one signed hello, whose silence is held against nothing.
func (d *Directory) Introduce(now time.Time, p *Peer) { d.sendHello(now, p, 0, true, false) }

// Greet sends a hello, unless the last is too recent.
func (d *Directory) Greet(now time.Time, p *Peer) {
	if since := now.Sub(p.greeted); since >= HelloEvery && since >= d.carrier.HelloGap(now, p.Host.Site) {
		p.greeted = now
		d.sendHello(now, p, 0, true, p.confirmed && p.unanswered < usualHellos) // or it may be unable to open them
		p.unanswered++
	}
}

func (d *Directory) sendHello(now time.Time, p *Peer, echo uint64, ask, sealed bool) {
	if hello := d.writeHello(now, p, echo, ask, 0); sealed {
		d.carrier.PostHello(now, p, hello)
	} else {
		d.carrier.PostSigned(now, p, p.incarnation, hello)
	}
}

func (d *Directory) writeHello(now time.Time, p *Peer, echo uint64, ask bool, dismissed uint64) []byte {
	if !p.calledSince.After(p.heard) {
		p.calledSince = now
	}
	b, draft := wire.Begin(nil)
	b = wire.AppendBool(wire.AppendU64s(b, p.challenge, echo), ask)
	b = wire.AppendU64s(b, dismissed)
	b = wire.AppendNumbers(b, uint64(d.lifetime(now).most.Milliseconds()), uint64(d.awake.Milliseconds()))
	born := d.birth()
	return draft.End(wire.AppendNumbers(wire.AppendU64s(b, born.lead, uint64(born.number)<<32|uint64(born.clock)), uint64(born.waited.Milliseconds())))
}

// TakeHello reports whether a hello is valid, and whether it names both ends' present incarnations.
func (d *Directory) TakeHello(now time.Time, p *Peer, pkt wire.Packet) (valid, settled bool) {
	var card keyring.Card
	if !pkt.Sealed {
		var err error
		pkt.Payload, card, err = d.keys.Verify(p.Host, pkt)
		if err != nil {
			return false, false
		}
	}
	r := wire.NewReader(pkt.Payload)
	outside := r.Enter()
	challenge, echo, asked := r.U64(), r.U64(), r.Bool()
	span := func() time.Duration {
		return time.Duration(r.Number(math.MaxInt64/4/uint64(time.Millisecond))) * time.Millisecond
	}
	dismissed, life := r.U64(), lifetime{span(), span()}
	born := birth{r.U64(), r.U32(), r.U32(), span()}
	r.Leave(outside)
	if r.Err() != nil {
		return false, false
	}
	if dismissed == d.incarnation && !p.isFormer(pkt.From) {
		d.stepDown(now)
		return true, false
	}
	alive := echo == p.challenge && !p.isFormer(pkt.From)
	adopted := alive && pkt.From != p.incarnation && d.prevails(now, p, pkt.From, life, born)
	if p.isFormer(pkt.From) {
		d.Rebuff(now, p, pkt.From)
		return true, false
	}
	if restored := pkt.From == p.incarnation && !d.keys.Has(p.Host); (adopted || restored) && d.keys.Trust(card) != nil {
		return false, false
	}
	if adopted {
		p.birth, p.contest, p.olderAtFirst = born, contest{}, life.most+now.Sub(cmp.Or(p.calledSince, now))-d.lifetime(now).least
		d.adopt(now, p, pkt.From)
	}
	if own := d.lifetime(now); alive && pkt.From == p.incarnation {
		p.older, p.contest.defended = lifetime{life.most - own.most, life.least - own.least}, true
		p.birth, p.contest.believedOlder = cmp.Or(born, p.birth), max(p.contest.believedOlder, p.older.most)
	}
	settled = pkt.From == p.incarnation && pkt.To == d.incarnation
	switch {
	case pkt.From == p.contest.rival && alive && p.contest.defended && now.Sub(p.contest.answered) < HelloEvery: // or each answer would bring two more
	case pkt.From != p.incarnation && asked && !p.mayCallAll(now):
	case pkt.From != p.incarnation && asked:
		if pkt.From == p.contest.rival {
			p.contest.answered = now
		}
		d.carrier.PostSigned(now, p, wire.Everyone, d.writeHello(now, p, challenge, true, 0))
	case asked || adopted:
		d.sendHello(now, p, challenge, !settled, pkt.Sealed)
	}
	return true, settled
}

func (d *Directory) adopt(now time.Time, p *Peer, incarnation uint64) {
	restarted := p.incarnation != 0
	p.incarnation, p.challenge, p.confirmed = incarnation, d.rand.Uint64()|1, false
	if restarted {
		p.epoch++
	}
	d.carrier.Adopted(now, p, restarted)
}

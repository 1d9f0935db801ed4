package transport

import (
	"time"

	"github.com/braid-net/braid/internal/host/peers"
	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// carrier is a Transport as its peers, scouts and questions see it.
type carrier struct{ *Transport }

func (c carrier) PostHello(now time.Time, p *peers.Peer, hello []byte) {
	c.post(now, c.peer(p.Host), typeHello, hello, nil)
}

func (c carrier) PostSigned(now time.Time, p *peers.Peer, incarnation uint64, hello []byte) {
	c.postAs(now, c.peer(p.Host), typeHello, func(h wire.Header) *wire.Frame {
		return wire.Clear(h, c.Keys.Sign(p.Host, wire.Packet{From: c.incarnation, To: incarnation, Type: uint8(typeHello), Payload: hello}))
	})
}

func (c carrier) HelloGap(now time.Time, to mesh.Site) time.Duration { return c.PollGap(now, to) }

// Adopted need not cancel the old process's messages: its epoch has done so, wherever they are queued.
func (c carrier) Adopted(now time.Time, adopted *peers.Peer, restarted bool) {
	p := c.peer(adopted.Host)
	p.acks = acks{}
	if !restarted {
		return
	}
	c.resumeAll(now, p)
	for _, h := range c.handlers {
		if h != nil {
			h.PeerRestarted(now, p.Host)
		}
	}
}

func (c carrier) SendScout(now time.Time, to mesh.Host, w ways.Way, flags wire.Flags, scout ways.Scout) {
	w.Relay.Send(now, wire.Clear(
		wire.Header{Flags: flags | wire.Turn(w.Turn), Source: c.cfg.Self.ID, Dest: to.ID, Route: w.Path.Sites},
		wire.Packet{From: c.incarnation, To: scout.To, Number: scout.Number, Type: uint8(typeScout),
			Payload: wire.Append(nil, scout.Sightings)}))
}

func (c carrier) WayLost()    { c.stale = true }
func (c carrier) WayCleared() { c.dirty = true }

func (c carrier) PostReferral(now time.Time, to mesh.Host, head, body []byte) {
	c.Post(now, to, typeReferral, head, body)
}

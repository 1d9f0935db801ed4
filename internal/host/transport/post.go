package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// The states that go to one peer keep to stateShare of a slow path, and less on a long one, whose links many pairs share.
	stateShare = 0.05
	// stateOverhead is about what headers, parity and a lane's acknowledgement add to each.
	stateOverhead = 250
	// A gap under leastStateGap is not worth keeping. One over mostStateGap might pass for silence.
	leastStateGap = 20 * time.Millisecond
	mostStateGap  = time.Second
	// On one link it is no more than hopStateGap.
	hopStateGap = 400 * time.Millisecond
)

// state is the latest of a series of posts.
type state struct {
	peer       *peer
	epoch      uint32
	typ        Type
	head, body []byte // body is nil unless one is waiting
	within     time.Duration
	free       time.Time // when the next may go
	sent       time.Time
	worth      float64 // which may hold it back for longer, while the path stays slow: see chatter.go
}

// PostState is Post for a series of payloads of which each replaces the last, and that have the same head.
// On a path so slow that they would crowd out chunks, only the latest is sent now and then: but at least once within a time, if that is not zero.
// On any other path one that is awaited goes by two relays, so that neither's pause delays it.
func (t *Transport) PostState(now time.Time, to mesh.Host, typ Type, head, body []byte, within time.Duration, awaited bool) {
	p := t.peer(to)
	i := slices.IndexFunc(t.states, func(s state) bool { return s.peer == p && s.typ == typ && slices.Equal(s.head, head) })
	if i >= 0 {
		t.states[i].epoch, t.states[i].body = p.Epoch(), slices.Clone(body)
		return
	}
	t.Post(now, to, typ, head, body)
	shortest := t.atlas.Route(now, to.Site).Shortest
	if shortest == nil {
		return
	}
	takes := max(float64(len(body)+stateOverhead)/shortest.Capacity, mesh.AnswerBytes/shortest.Back)
	gap := min(min(ways.Seconds(takes/stateShare), hopStateGap)*time.Duration(len(shortest.Sites)-1), mostStateGap)
	gap = max(gap, min(ways.Seconds(float64(len(body)+stateOverhead)/shortest.Share/stateShare), hopStateGap))
	gap = min(gap, cmp.Or(within, gap))
	if gap >= leastStateGap {
		t.states = append(t.states, state{peer: p, typ: typ, head: slices.Clone(head), within: within, free: now.Add(gap), sent: now, worth: t.stateWorth(to.Site, len(body))})
		t.TickBy(now.Add(gap))
	} else if awaited && p.Confirmed() && t.Keys.Has(to) && !t.Replaced() {
		if w := p.ways.Second(now); w.Relay != nil {
			h := wire.Header{Flags: wire.Turn(w.Turn), Source: t.cfg.Self.ID, Dest: to.ID, Route: w.Path.Sites}
			w.Relay.Send(now, wire.Seal(h, wire.Packet{From: t.incarnation, To: p.Incarnation(), Type: uint8(typ), Payload: head}, body, t.Keys.Next(to)))
		}
	}
}

func (t *Transport) tickStates(now time.Time) {
	var due []state
	t.states = slices.DeleteFunc(t.states, func(s state) bool {
		free := s.free
		if !now.Before(free) {
			gap := t.atlas.ShareTime(now, s.peer.Host.Site, s.worth)
			free = s.sent.Add(min(gap, cmp.Or(s.within, gap)))
		}
		if now.Before(free) {
			t.TickBy(free)
			return false
		}
		due = append(due, s)
		return true
	})
	for _, s := range due {
		if s.body != nil && s.epoch == s.peer.Epoch() {
			t.PostState(now, s.peer.Host, s.typ, s.head, s.body, s.within, false)
		}
	}
}

package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// SetRelaysOfSites takes every site's relays from the cluster file, and keeps the lists. Jobs need them.
func (t *Transport) SetRelaysOfSites(relays [][]uint8) { t.relaysOfSites = relays }

// RelaysOf returns a site's. The caller must not modify the list.
func (t *Transport) RelaysOf(site mesh.Site) []uint8 {
	if int(site) >= len(t.relaysOfSites) {
		return nil
	}
	return t.relaysOfSites[site]
}

// Inquire sends a question to a site's relays, once, and with no promise. Each number takes the next way there.
func (t *Transport) Inquire(now time.Time, to mesh.Site, q wire.Inquiry) {
	if t.replaced || int(to) >= len(t.cfg.Hosts) || len(t.RelaysOf(to)) == 0 {
		return
	}
	route := t.Access.PathTo(to)
	if route == nil {
		return
	}
	if firsts := t.Access.Firsts(route); len(firsts) > 0 {
		turn := uint8(q.Number / uint64(len(firsts)) % wire.Turns)
		firsts[q.Number%uint64(len(firsts))].Send(now, q.Frame(wire.Header{Flags: wire.Turn(turn), Source: t.cfg.Self.ID, Route: route}))
	}
}

func (t *Transport) takeAnswer(now time.Time, f *wire.Frame) Verdict {
	answer, err := wire.DecodeInquiry(f.Body())
	if err != nil || answer.Life == 0 {
		return Invalid
	}
	if t.Answered != nil {
		t.Answered(now, f.Source().Site, answer)
	}
	return Used
}

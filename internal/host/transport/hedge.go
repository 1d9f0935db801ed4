package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/knob"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A link that shrinks near the end of a step keeps the chunks that it was given at its old rate, while all others fall idle.
// The table would tell too late. So an urgent chunk whose acknowledgement is overdue is copied over a detour that has nothing else to do.

var overdueAfter = time.Duration(knob.F("HEDGE", 99) * 1e9)
var idleBacklog = time.Duration(knob.F("HIDLE", .05) * 1e9)
var xAll = knob.F("HALL", 1) > 0

// hedge copies the overdue chunks on a route's own link.
func (t *Transport) hedge(now time.Time, r *route) {
	p, table := r.shortest, t.Access.Table
	if p == nil || p.inFlight == 0 || table[t.cfg.Self.Site].Uplink.Out+table[r.to].Uplink.In > 0 { // which a copy must pass too
		return
	}
	due := p.rtt + overdueAfter + seconds(float64(2*t.cfg.Hosts[t.cfg.Self.Site]+1)*wire.ChunkSize/p.capacity)
	late := 0
	for i := range p.flights.Len() {
		f := *p.flights.At(i)
		if now.Sub(f.sent) < due && !(xAll && (late > 2 || p.smooth > due)) {
			return
		}
		if m := f.message; !f.landed && m.Urgent && m.Mode == Edge {
			late++
			if len(m.numbers) > 1 {
				continue
			}
			w := t.idleDetour(now, t.route(now, r.to), m)
			if w.relay == nil {
				return
			}
			t.transmit(now, m, w)
		}
	}
}

// idleDetour returns the quickest one that has room for m.
func (t *Transport) idleDetour(now time.Time, r *route, m *Message) (best way) {
	for _, p := range r.detours {
		if p.backlog+p.delay-p.rtt/2 < idleBacklog && (best.path == nil || p.delay < best.path.delay) {
			if relay := t.room(now, p, m); relay != nil {
				best = way{path: p, relay: relay}
			}
		}
	}
	return best
}

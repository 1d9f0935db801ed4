package transport

import (
	"time"

	"github.com/braid-net/braid/internal/host/ways"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/proto/xp"
)

var (
	xHedge = xp.D("HEDGE", 0)
	xAll   = xp.B("HALL")
	xHB    = xp.F("HB", 1)
	xDB    = xp.F("DB", 1)
	xChoosy = xp.F("CHOOSY", 1)
)

func hedge(t *Transport, now time.Time, o *outbox) {
	if xHedge == 0 {
		return
	}
	for _, other := range t.outboxes {
		if xIdle && other.queues[wire.Collective][Edge].Len() > 0 {
			return
		}
	}
	r := t.atlas.Last(o.to)
	for _, p := range r.Paths {
		for i := range p.Flights.Len() {
			f := t.aloft(p.Flights.At(i))
			if f == nil || f.message.Class != wire.Collective || f.message.Mode != Edge || !(f.message.Urgent || xAll) {
				continue
			}
			m, age := f.message, now.Sub(f.sent)
			if age < p.RTT+xHedge {
				break
			}
			t.atlas.Route(now, o.to)
			var best ways.Way
			least := age - p.RTT
			for n := range len(r.Detours) + 1 {
				q := r.Other(n)
				if q == nil || q == p || q.Tied {
					continue
				}
				if at := q.Delay + time.Duration(xHB*float64(q.Backlog)) + ways.Seconds(2*wire.ChunkSize/q.Capacity); at < least {
					if relay := t.room(now, q, m); relay != nil {
						best, least = ways.Way{Path: q, Relay: relay}, at
					}
				}
			}
			if best.Relay != nil {
				m.resend = 3
				t.land(f)
				t.transmit(now, m, best)
			}
		}
	}
}
var xIdle = xp.B("HIDLE")

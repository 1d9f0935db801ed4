package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay/lane"
)

// A table takes its trunk's first lane, which may lead to a relay that damages it, or is cut off
// from most of its site. The tables that come back show whether it is arriving, by the age of this site's row.

const (
	// A row older than missedAge, and a round trip, has missed two tables at rest.
	missedAge = 2*access.IdlePeriod + access.IdlePeriod/4
	// Spare copies then take the other lanes in turn, up to spareShare of the link and spareCopies at once.
	spareShare  = 0.01
	spareCopies = 16
	// When the row has been older than unheardAge for unheardTime, the usual lane is asked to find another partner.
	unheardAge  = 2 * time.Second
	unheardTime = 6 * time.Second
)

// hearing is what a lead knows of how its tables reach one neighbour.
type hearing struct {
	toldAt, missedAt time.Time // when the neighbour last said, and last said that they do not
	heardAt          time.Time // when any of its gossip last came
	unheardFor       time.Duration
	spareAt          time.Time // of the last spare copies
	turn             int
	garbling         garbling // of the neighbour's own
}

// gossip sends the table to a neighbour. It borrows the table.
func (ld *lead) gossip(now time.Time, to mesh.Site, table []byte) {
	f := wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{ld.cfg.Site, to}}, table)
	if f == nil {
		return
	}
	defer ld.fw.forward(now, f)
	if ld.garbledAt(now, to) {
		f.Set(wire.Elsewhere)
	}
	h, link := &ld.hearing[to], ld.rows[ld.cfg.Site].Links[to]
	missed := now.Sub(h.missedAt) < missedAge
	if !missed && now.Sub(ld.written[to]) < missedAge+link.RTT { // if its tables do not come, it cannot say
		return
	}
	rest := min(now.Sub(h.spareAt), time.Minute)
	copies := min(int(rest.Seconds()*spareShare*link.CapacityOrAssumed())/len(f.B), spareCopies)
	if rest < access.IdlePeriod/2 || copies == 0 {
		return
	}
	h.spareAt = now
	lanes := ld.fw.lanesTo(to)
	for i := 0; i < min(copies, len(lanes)) && len(lanes) > 1; i++ {
		h.turn++
		ld.fw.sendBy(now, lanes[h.turn%len(lanes)], f.Clone())
	}
	if h.unheardFor >= unheardTime {
		h.unheardFor = 0
		f.Set(wire.Elsewhere)
	}
}

// noteHearing takes the age that a neighbour's table gives this site's row.
func (ld *lead) noteHearing(now time.Time, from mesh.Site, age time.Duration) {
	h, link := &ld.hearing[from], ld.rows[ld.cfg.Site].Links[from]
	elapsed := min(now.Sub(h.toldAt), 2*access.IdlePeriod)
	h.toldAt = now
	if age >= missedAge+link.RTT {
		h.missedAt = now
	}
	if age < unheardAge+link.RTT || link.Capacity < lane.Slow { // a slow link delays tables whatever their lane
		elapsed = -elapsed / 4
	}
	h.unheardFor = max(h.unheardFor+elapsed, 0)
}

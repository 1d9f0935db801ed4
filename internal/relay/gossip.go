package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/uplink"
	"github.com/braid-net/braid/internal/proto/wire"
)

// gossipShare is the most of a link that tables take under load. They go before
// any chunk, so at their usual pace they would be half of a link of 10 kB/s.
const gossipShare = 0.1

// gossip sends an encoded table over a link, if the link can afford it.
func (r *Relay) gossip(now time.Time, to mesh.Site, capacity float64, table []byte) {
	allowed := r.outlets[to].gossip.spend(now, len(table), capacity)
	if !allowed {
		return
	}
	f := wire.With(wire.Header{Kind: wire.KindGossip, Route: []mesh.Site{r.cfg.Site, to}}, table)
	if f != nil {
		r.forward(now, f)
	}
}

// gossipBudget spaces out the tables for one link. It never makes them rarer than they are at rest.
type gossipBudget struct {
	paidUntil time.Time // when the link's share will have carried those sent so far
}

// spend takes a table's cost from the budget, unless the table must be left out.
func (g *gossipBudget) spend(now time.Time, size int, capacity float64) (allowed bool) {
	owed := max(g.paidUntil.Sub(now), 0)
	if owed > uplink.IdlePeriod/2 {
		return false
	}
	if capacity > 0 {
		cost := min(float64(size)/(gossipShare*capacity), uplink.IdlePeriod.Seconds())
		g.paidUntil = now.Add(min(owed+time.Duration(cost*float64(time.Second)), uplink.IdlePeriod))
	}
	return true
}

package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A lead sends each neighbour its own row, and another site's only if the neighbour does not get that from its author.
// Twice a second every lead that has such a row sends it. In between, only the two with the shortest detours do.

const (
	forwarders = 2
	// A site's gossip is overdue after these, under load and at rest.
	overdueBusy = 5 * access.BusyPeriod
	overdueIdle = access.IdlePeriod * 3 / 2
)

// spread is what a lead has yet to pass on.
type spread struct {
	news     mesh.SiteSet // the rows that have changed since it last gossiped
	fullAt   time.Time    // when it last sent all that its neighbours lack
	idleAt   time.Time    // when it last gossiped at rest
	excerpts []byte       // scratch
}

// unheard returns the sites whose gossip is overdue.
func (r *Relay) unheard(now time.Time) (sites mesh.SiteSet) {
	for far, o := range r.outlets {
		silence := now.Sub(o.hearing.heardAt)
		// A neighbour speaks more often only once it has heard of the work.
		shared := now.Sub(r.lead.spread.idleAt) - access.IdlePeriod - r.site.rows[r.cfg.Site].Links[far].RTT
		if o.to != r.cfg.Site && (silence > overdueIdle || (r.site.busy && min(silence, shared) > overdueBusy)) {
			sites = sites.With(o.to)
		}
	}
	return sites
}

// spreadTable gossips to every neighbour. It borrows the table's encoding.
func (r *Relay) spreadTable(now time.Time, table mesh.Table, encoded []byte) {
	s, rows := &r.lead.spread, wire.SplitTable(encoded)
	if !r.site.busy {
		s.idleAt = now
	}
	full := !r.site.busy || now.Sub(s.fullAt) >= access.IdlePeriod-access.BusyPeriod
	if full {
		s.fullAt = now
	}
	for to := range mesh.Site(len(table)) {
		if !table[r.cfg.Site].Links[to].Up {
			continue
		}
		sent := lacks(table, to).With(to) // by its own row it tells how well it is heard
		if !full {
			sent = r.nearest(table, lacks(table, to)&s.news, to)
		}
		s.excerpts = wire.AppendExcerpt(s.excerpts[:0], rows, sent.With(r.cfg.Site))
		r.gossip(now, to, s.excerpts)
	}
	s.news = 0
}

// lacks returns the other sites whose rows a site may not get from their authors.
func lacks(table mesh.Table, to mesh.Site) (sites mesh.SiteSet) {
	for from := range mesh.Site(len(table)) {
		if from != to && (table[to].Age > missedAge || !hears(table, from, to)) {
			sites = sites.With(from)
		}
	}
	return sites
}

func hears(table mesh.Table, from, to mesh.Site) bool {
	return table.Up(from, to) && !table[to].Unheard.Has(from)
}

// nearest returns those of the sites for which this one is among the forwarders.
func (r *Relay) nearest(table mesh.Table, sites mesh.SiteSet, to mesh.Site) (served mesh.SiteSet) {
	for _, from := range sites.Sites() {
		detour := func(via mesh.Site) time.Duration {
			if !hears(table, from, via) || !hears(table, via, to) {
				return mesh.NeverHeard
			}
			return table[from].Links[via].RTT + table[via].Links[to].RTT + time.Duration(via) // no two are equal
		}
		own, nearer := detour(r.cfg.Site), 0
		for via := range mesh.Site(len(table)) {
			if detour(via) < own {
				nearer++
			}
		}
		if nearer < forwarders {
			served = served.With(from)
		}
	}
	return served
}

package relay

import (
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A lead sends each neighbour its own row, and another site's only if the neighbour does not get that from its author.
// The two leads with the shortest detours pass on each version of such a row. Twice a second a few others send it too, in turn.

const (
	forwarders, spareForwarders = 2, 8
	// Under load, rounds of gossip keep to uplinkShare of the smallest uplink, if that leaves one in every longestRound.
	uplinkShare  = 0.01
	longestRound = 3 * access.BusyPeriod
	// At rest each probe's result hurries one. They are then restFrame apart for each site, and at least twice as far as under load.
	restFrame = 4 * time.Millisecond
	// A lead may be so many rounds ahead of either.
	roundsAhead = 3
	// A site's gossip is overdue after these, under load and at rest.
	overdueBusy = 5 * access.BusyPeriod
	overdueIdle = access.IdlePeriod * 3 / 2
)

// spread is what a lead has yet to pass on.
type spread struct {
	news      mesh.SiteSet // the rows that have changed since it last gossiped
	fullAt    time.Time    // when it last sent all that its neighbours lack
	idleAt    time.Time    // when it last gossiped at rest
	ahead     float64      // the rounds that it has sent early
	countedAt time.Time
	turn      int          // counts the full rounds
	greeted   mesh.SiteSet // the neighbours that have had a round since their links came up
	excerpts  []byte       // scratch
}

// unheard returns the sites whose gossip is overdue.
func (ld *lead) unheard(now time.Time) (sites mesh.SiteSet) {
	for far, o := range ld.fw.outlets {
		silence := now.Sub(ld.hearing[far].heardAt)
		// A neighbour speaks more often only once it has heard of the work.
		shared := now.Sub(ld.spread.idleAt) - access.IdlePeriod - ld.rows[ld.cfg.Site].Links[far].RTT
		if o.to != ld.cfg.Site && (silence > overdueIdle || (ld.member.busy && min(silence, shared) > overdueBusy)) {
			sites = sites.With(o.to)
		}
	}
	return sites
}

// spreadTable gossips to every neighbour. It borrows the table's encoding.
func (ld *lead) spreadTable(now time.Time, table mesh.Table, encoded []byte) {
	s, rows := &ld.spread, wire.SplitTable(encoded)
	if !ld.member.busy {
		s.idleAt = now
	}
	cost := ld.roundTime(table, len(rows[ld.cfg.Site]))
	s.ahead, s.countedAt = max(s.ahead-float64(now.Sub(s.countedAt))/float64(cost+1), 0), now
	if s.ahead > roundsAhead {
		ld.member.reportBy(now.Add(cost))
		return
	}
	s.ahead++
	full := now.Sub(s.fullAt) >= access.IdlePeriod-access.BusyPeriod
	if full {
		s.fullAt, s.turn, s.news = now, s.turn+1, mesh.Below(len(table))
	}
	greeted, turns := s.greeted, (len(table)*len(table)-1)/(spareForwarders*spareForwarders)+1
	s.greeted = 0
	serving := forwarders
	if cost >= longestRound && !full {
		serving = 1
	}
	for to := range mesh.Site(len(table)) {
		if !table[ld.cfg.Site].Links[to].Up {
			continue
		}
		s.greeted = s.greeted.With(to)
		sent := lacks(table, to)
		if inTurn := full && (s.turn+int(ld.cfg.Site+to))%turns == 0; greeted.Has(to) && !inTurn {
			sent = ld.nearest(table, sent&s.news, to, serving)
		}
		if full || (!ld.member.busy && turns == 1) {
			sent = sent.With(to) // by its own row it tells how well it is heard
		}
		s.excerpts = wire.AppendExcerpt(s.excerpts[:0], rows, sent.With(ld.cfg.Site))
		ld.gossip(now, to, s.excerpts)
		if ld.fw.outlets[to].bulkyGap(s.excerpts) > 0 { // this site's own row must not expire between two of those
			s.excerpts = wire.AppendExcerpt(s.excerpts[:0], rows, mesh.SetOf(ld.cfg.Site))
			ld.gossip(now, to, s.excerpts)
		}
	}
	s.news = 0
}

// bulkyGap returns the time to leave after a table that passes on so many rows that
// one a second would take more than bulkyShare of the lane; for any other table, 0.
func (o *Outlet) bulkyGap(table []byte) time.Duration {
	const bulkyShare, mostSeconds, ends = 0.125, 10, 2
	excess := float64(len(table))/o.Capacity() - bulkyShare
	if excess <= 0 || wire.CountRows(table) <= ends {
		return 0
	}
	return time.Duration(min(1+excess/adviceShare, mostSeconds) * float64(time.Second))
}

// roundTime returns the mean time to leave between rounds, given the size of a row.
func (ld *lead) roundTime(table mesh.Table, size int) time.Duration {
	var seconds float64
	for i := range table {
		if in := table[i].Uplink.In; in > 0 {
			seconds = max(seconds, float64((len(table)-1)*size)/(uplinkShare*in))
		}
	}
	round := time.Duration(min(seconds*float64(time.Second), float64(longestRound)))
	if !ld.member.busy {
		return max(2*round, time.Duration(len(table))*restFrame)
	}
	return round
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

// nearest returns those of the sites for which this one is among so many nearest forwarders.
func (ld *lead) nearest(table mesh.Table, sites mesh.SiteSet, to mesh.Site, serving int) (served mesh.SiteSet) {
	for _, from := range sites.Sites() {
		detour := func(via mesh.Site) time.Duration {
			if !hears(table, from, via) || !hears(table, via, to) {
				return mesh.NeverHeard
			}
			// Near equals take different rows. A lane drops gossip beyond its share, and two would carry them all.
			handicap := time.Duration((int(via)+int(from))%len(table)) * time.Millisecond / 2
			return table[from].Links[via].RTT + table[via].Links[to].RTT + handicap + time.Duration(via) // no two are equal
		}
		own, nearer := detour(ld.cfg.Site), 0
		for via := range mesh.Site(len(table)) {
			if detour(via) < own {
				nearer++
			}
		}
		if nearer < serving {
			served = served.With(from)
		}
	}
	return served
}

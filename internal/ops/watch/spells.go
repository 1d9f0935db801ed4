package watch

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The host that reports a step knows which site it waited for. What that site was itself waiting for is in the table.

const (
	// namingTime is the longest from a relay's falling ill to its diagnosis.
	namingTime = 10 * time.Second
	// A host or a link is behind if it needs holdingLag to catch up, which is longer than any link's queue.
	holdingLag = 150 * time.Millisecond
	// spellGap ends a spell. It is a few reports, so that one lost with a relay does not.
	spellGap = 300 * time.Millisecond
	// keptSpells of each suspect outlast the steps that a report can tell of.
	keptSpells = 2 * mesh.MaxRecentSteps
)

// suspect is a machine, or else the link from its site to another.
type suspect struct {
	mesh.Subject
	to mesh.Site
}

// spell is a time for which a host or a link was behind, or a relay was shunned.
type spell struct{ from, until time.Time }

// spells holds the latest of each suspect. The zero value is ready.
type spells struct{ of map[suspect][]spell }

func (all *spells) follow(s Sight) {
	for site := range s.Cluster.AllSites() {
		row := &s.Table[site]
		if row.Age >= mesh.RowLife {
			continue
		}
		written := s.Now.Add(-row.Age)
		for _, id := range row.Sick {
			all.note(suspect{Subject: mesh.RelaySubject(site, id)}, written)
		}
		for _, lag := range row.Work.Lags {
			if lag.Wait >= holdingLag {
				all.note(suspect{Subject: mesh.HostSubject(mesh.Host{Site: site, ID: lag.Host})}, written)
			}
		}
		for to, backlog := range row.Work.To {
			if l := row.Links[to]; l.Capacity > 0 && float64(backlog.Total())/l.Capacity+l.Wait.Seconds() >= holdingLag.Seconds() {
				all.note(suspect{mesh.Subject{Role: mesh.LinksRole, Site: site}, mesh.Site(to)}, written)
			}
		}
	}
}

func (all *spells) note(who suspect, at time.Time) {
	gap := spellGap
	if who.Role == mesh.RelayRole { // it stays shunned between steps, when rows are far apart
		gap = mesh.RowLife
	}
	known := all.of[who]
	if n := len(known); n > 0 && at.Sub(known[n-1].until) < gap {
		known[n-1].until = at
		return
	}
	if all.of == nil {
		all.of = map[suspect][]spell{}
	}
	all.of[who] = last(append(known, spell{at, at}), keptSpells)
}

// culprit returns the host that was behind for most of a step; or else, if a site was awaited for its vote, the link to it that was behind for longest.
func (all *spells) culprit(s Sight, step Step) (name string) {
	var host string
	hostTime, linkTime := step.ended.Sub(step.Began)/2, time.Duration(0)
	for who, spells := range all.of {
		var behind time.Duration
		for _, spell := range spells {
			behind += max(min(spell.until.Sub(step.Began), step.ended.Sub(step.Began))-max(spell.from.Sub(step.Began), 0), 0)
		}
		switch {
		case who.Role == mesh.HostRole && step.sites.Has(who.Site) && behind > hostTime:
			host, hostTime = diagnosis.Subject(who.Subject, s.name(who.Site)), behind
		case who.Role == mesh.LinksRole && step.last == mesh.Awaited{Site: who.to, For: mesh.NeedVote} && behind > linkTime:
			name, linkTime = s.linkName(who.Site, who.to), behind
		}
	}
	if host != "" {
		return host
	}
	return name
}

// sickened reports whether a relay began to be shunned during a step.
func (all *spells) sickened(s Sight, step Step, relay string) bool {
	during := func(spell spell) bool { return spell.from.After(step.Began) && !spell.from.After(step.ended) }
	for who, spells := range all.of {
		if who.Role == mesh.RelayRole && diagnosis.Subject(who.Subject, s.name(who.Site)) == relay && slices.ContainsFunc(spells, during) {
			return true
		}
	}
	return false
}

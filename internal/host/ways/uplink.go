package ways

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// A detour passes the uplinks at both its ends, as the direct link does, and a third site's twice.

const (
	// startTime is how long the table takes to show all the work of a step that has begun.
	startTime = 300 * time.Millisecond
	// A site is narrow if it can send less than narrowGain times its job's rate. Whatever more it carries makes the step longer.
	narrowGain = 1.5
	// Among more than manySites there is always a wider one, so there its links alone can make a site narrow.
	manySites = 12
)

// heldFor returns how long chunks wait for a direct link only because an uplink is full.
func (p *Path) heldFor(table mesh.Table) time.Duration {
	if len(p.Sites) != 2 {
		return 0
	}
	from, to := p.Sites[0], p.Sites[1]
	l := &table[from].Links[to]
	if table[from].Uplink.Out+table[to].Uplink.In == 0 || l.Full || Seconds(2*MinWindow/p.Capacity) >= JamTime {
		return 0
	}
	return l.Wait
}

// NoteWork hears that a table or a plan has come.
func (a *Atlas) NoteWork(now time.Time) {
	if !a.access.Table.Busy() {
		a.busySince = time.Time{}
	} else if a.busySince.IsZero() {
		a.busySince = now
	}
}

// HasSpare reports whether a site can carry chunks of trees that were not planned through it.
func (a *Atlas) HasSpare(now time.Time, via mesh.Site) bool {
	row, plan := &a.access.Table[via], a.access.Plan.Plan
	if row.Uplink.Out > 0 && (a.busySince.IsZero() || now.Sub(a.busySince) < startTime) {
		return false
	}
	var links float64
	for i := range row.Links {
		links += row.Links[i].Capacity
	}
	width := min(links, cmp.Or(row.Uplink.Out, links))
	return plan == nil || !slices.ContainsFunc(plan.Packings, func(k mesh.Packing) bool {
		return k.Sites.Has(via) && k.Sites.Has(a.self) && width < narrowGain*k.Rate && (row.Uplink.Out > 0 || k.Sites.Len() > manySites)
	})
}

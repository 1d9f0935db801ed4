package peers

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// lastWords is how long a process that has ended must have been silent, so that what it sent last has arrived.
const lastWords = 2 * time.Second

// Process returns this endpoint's name in mesh.Ended, which is never 0. It may be called at any time.
func (d *Directory) Process() uint32 { return uint32(d.incarnation) }

// Heard returns when a host was last heard from; the zero time if never.
func (d *Directory) Heard(h mesh.Host) time.Time { return d.Of(h).heard }

// Ended reports whether a host's relays have seen the end of the process that this endpoint knows as that host.
func (d *Directory) Ended(now time.Time, h mesh.Host) bool {
	if int(h.Site) >= len(d.access.Table) {
		return false
	}
	p, row := d.Of(h), &d.access.Table[h.Site]
	return now.Sub(p.heard) >= lastWords && !row.Hosts.Has(h.ID) && slices.Contains(row.Ended, mesh.Ended{Host: h.ID, Process: uint32(p.incarnation)})
}

// Vacant reports whether a host has no process, and its relays have seen one end. This endpoint need not have met that.
func (d *Directory) Vacant(now time.Time, h mesh.Host) bool {
	if int(h.Site) >= len(d.access.Table) {
		return false
	}
	row := &d.access.Table[h.Site]
	return now.Sub(d.Heard(h)) >= lastWords && !row.Hosts.Has(h.ID) && !row.Restarted.Has(h.ID) &&
		slices.ContainsFunc(row.Ended, func(e mesh.Ended) bool { return e.Host == h.ID })
}

// Unlisted reports whether a host's site is heard, and none of its relays has that host.
func (d *Directory) Unlisted(now time.Time, h mesh.Host) bool {
	if int(h.Site) >= len(d.access.Table) {
		return false
	}
	row := &d.access.Table[h.Site]
	return row.Age < mesh.RowLife-now.Sub(d.access.TableAt) && len(row.Relays) > 0 && !row.Hosts.Has(h.ID)
}

// Away reports whether a host is out of touch, and has not been seen to end.
func (d *Directory) Away(now time.Time, h mesh.Host) bool {
	return (!d.Lists(h) || !d.Reaches(h.Site)) && !d.Vacant(now, h)
}

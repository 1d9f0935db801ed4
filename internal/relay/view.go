package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/load"
)

// view is what all the parts of a relay read. Each field names the part that writes it.
type view struct {
	// Findings go out with every report. Any part may raise one.
	Findings mesh.Findings
	Revision uint32 // of the cluster file; likewise

	cfg      Config
	siblings *access.Set // its own entry stands for its own lanes, and is never alive
	deadline time.Time
	heard    time.Time // from any other node of the site

	// From the lead's bulletins, or the lead itself.
	rows    mesh.Table  // their ages are in written
	written []time.Time // by site, on this clock; zero if never
	clock   siteClock

	// From health.
	accused []uint8
	edition uint32  // of accused, by which a client is known to have heard it
	sick    []uint8 // the site's verdict
	gauge   load.Gauge
}

func newView(cfg Config, now time.Time) *view {
	v := &view{cfg: cfg, siblings: access.New(cfg.Site, cfg.Sites, cfg.Relays), deadline: now, heard: now}
	v.siblings.SetSelf(cfg.ID)
	return v
}

func (v *view) widen(sites int) {
	v.cfg.Sites = sites
	v.siblings.Widen(sites)
	v.rows, v.written = v.rows.Padded(sites), mesh.Pad(v.written, sites)
}

// Table returns the links as the relay knows them, good until the next call on the relay.
func (v *view) Table(now time.Time) mesh.Table {
	for i, t := range v.written {
		v.rows[i].Age = min(now.Sub(t), mesh.NeverHeard)
	}
	return v.rows
}

func (v *view) self() *access.Relay { return v.siblings.Relay(v.cfg.ID) }

func (v *view) hears(id uint8) bool {
	sibling := v.siblings.Relay(id)
	return id == v.cfg.ID || (sibling != nil && sibling.Alive())
}

// Sick reports whether the relay's siblings have found it so.
func (v *view) Sick() bool { return slices.Contains(v.sick, v.cfg.ID) }

// FarSick reports whether another site says that one of its relays is sick.
func (v *view) FarSick(now time.Time, site mesh.Site, id uint8) bool {
	return now.Sub(v.written[site]) < mesh.RowLife && slices.Contains(v.rows[site].Sick, id)
}

// endsOf returns what the table says of the two ends of a lane from this site.
func (v *view) endsOf(now time.Time, near uint8, to mesh.Site, far uint8) mesh.LaneEnds {
	var theirs mesh.RelayLoad
	if now.Sub(v.written[to]) < mesh.RowLife {
		theirs = v.rows[to].RelayLoad(far)
	}
	return mesh.EndsOf(v.rows[v.cfg.Site].RelayLoad(near), theirs)
}

// misses reports whether a host's site has lately written a row without it.
func (v *view) misses(now time.Time, h mesh.Host) bool {
	return int(h.Site) < len(v.rows) && now.Sub(v.written[h.Site]) < mesh.RowLife && !v.rows[h.Site].Hosts.Has(h.ID)
}

// Deadline returns when Tick is next due.
func (v *view) Deadline() time.Time { return v.deadline }

func (v *view) tickBy(t time.Time) {
	if t.Before(v.deadline) {
		v.deadline = t
	}
}

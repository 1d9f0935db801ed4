package relay

import (
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Widen makes room for at least so many sites. The relay also does so by itself
// when it reads of more, so that one whose cluster file is old can still lead
// its site, and pass a new site's frames to the siblings that have lanes there.
func (r *Relay) Widen(sites int) {
	if sites <= len(r.outlets) {
		return
	}
	r.cfg.Sites = sites
	for to := len(r.outlets); to < sites; to++ {
		r.outlets = append(r.outlets, &Outlet{relay: r, to: mesh.Site(to), wake: func() {}, width: 1})
	}
	r.siblings.Widen(sites)
	r.status, r.stats.Sent = mesh.Pad(r.status, sites), mesh.Pad(r.stats.Sent, sites)
	r.site.rows, r.site.written = r.site.rows.Padded(sites), mesh.Pad(r.site.written, sites)
	r.lead.links, r.lead.paces = mesh.Pad(r.lead.links, sites), mesh.Pad(r.lead.paces, sites)
	for _, c := range r.clients {
		c.accounts = mesh.Pad(c.accounts, sites)
		c.report = wire.Report{Row: c.report.Row.Padded(sites), Lanes: mesh.Pad(c.report.Lanes, sites)}
	}
}

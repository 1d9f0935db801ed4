package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// weighRelays puts the relays' loads in the site's new row, and returns what they can carry together.
func (ld *lead) weighRelays(now time.Time, row *mesh.Row, reports *siteReports) (limit mesh.Uplink) {
	var loads []mesh.RelayLoad
	for _, id := range row.Relays {
		if !slices.Contains(ld.sick, id) {
			l := reports[id].Load
			l.ID, l.Spared = id, 0
			loads = append(loads, l)
		}
	}
	row.Loads, limit = ld.balance.Weigh(now, loads, ld.Table(now), ld.cfg.Site)
	ld.rows[ld.cfg.Site].Loads = row.Loads // the trunks are paced by the weights that go out with those paces
	return limit
}

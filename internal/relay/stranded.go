package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// When a rack loses its uplink, its relays still hear each other, choose a lead, and take frames that they cannot
// deliver. They are stranded, and so alone, if they have no hosts and have reason to think that other relays do.
// Once other sites have left them they hear no more of those others, so it lasts until the cut is seen to end.

// partingTime is how long it can take for a lead that is cut off to be replaced, and its hosts to be missed.
const partingTime = 8 * time.Second

// parting is what a relay knows of a cut in its site's network.
type parting struct {
	withHosts [mesh.MaxRelays]time.Time // when each relay was last in a row of this site that had hosts
	beyond    []uint8                   // relays on the far side; none unless this side is stranded
}

// noteOwnRow takes the site's row as this relay's lead has it, which may be this relay.
func (p *parting) noteOwnRow(now time.Time, row mesh.Row) {
	here := func(id uint8) bool { return slices.Contains(row.Relays, id) }
	if !row.Hosts.Empty() {
		p.beyond = nil
		for _, id := range row.Relays {
			p.withHosts[id] = now
		}
		return
	}
	p.beyond = slices.DeleteFunc(p.beyond, here)
	if len(p.beyond) > 0 {
		return
	}
	for id, at := range p.withHosts {
		if now.Sub(at) < partingTime && !here(uint8(id)) { // it has gone with the hosts
			p.beyond = append(p.beyond, uint8(id))
		}
	}
}

// noteOtherRow takes the site's row as another site has it, which shows a cut that is older than this relay.
func (p *parting) noteOtherRow(own, other mesh.Row) {
	here := func(id uint8) bool { return slices.Contains(own.Relays, id) }
	if other.Age < mesh.RowLife && own.Hosts.Empty() && !other.Hosts.Empty() && len(own.Relays) > 0 && !slices.ContainsFunc(other.Relays, here) {
		p.beyond = slices.Clone(other.Relays)
	}
}

// Promising reports whether a far relay is likely to reach its site's hosts, to go by
// that site's row. If the row has none it may be from a stranded part, and then the rest are.
func (o *Outlet) Promising(far uint8) bool {
	row := o.fw.rows[o.to]
	return slices.Contains(row.Relays, far) != row.Hosts.Empty()
}

package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/load"
)

// weighRelays puts the relays' loads in the site's new row, and returns what they can carry together.
func (ld *lead) weighRelays(now time.Time, row *mesh.Row, reports *siteReports) mesh.Uplink {
	var loads, sick []mesh.RelayLoad
	for _, sibling := range ld.siblings.Relays() {
		id := sibling.ID
		l := ld.rows[ld.cfg.Site].RelayLoad(id) // a new lead has yet to hear from most
		if reports[id] != nil {
			l = reports[id].Load
		} else if !sibling.Alive() {
			continue
		}
		l.ID, l.Spared = id, 0
		if !slices.Contains(ld.sick, id) {
			loads = append(loads, l)
		} else if l.Queue > 0 { // it carries nothing new, but its lanes are still telling of that
			sick = append(sick, mesh.RelayLoad{ID: id, Queue: l.Queue})
		}
	}
	weighed, limit := ld.balance.Weigh(now, loads, ld.Table(now), ld.cfg.Site)
	row.Loads = load.Worst(slices.Concat(weighed, sick), mesh.MaxLoads)
	ld.rows[ld.cfg.Site].Loads = row.Loads // the trunks are paced by the weights that go out with those paces

	weak, full := ld.shortages.Review(now, weighed, limit, len(loads), ld.member.busy)
	for _, l := range weak {
		ld.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.RelayWeak, Subject: mesh.RelaySubject(ld.cfg.Site, l.ID),
			Detail: "can carry far less than its siblings"})
	}
	if full && (len(loads) > 1 || ld.fw.Hosts() > 1) { // one relay and one host cannot tell which of them is the limit
		ld.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.RelaysFull, Subject: mesh.Subject{Role: mesh.WholeSite, Site: ld.cfg.Site},
			Detail: "has more traffic than its relays can carry"})
	}
	return limit
}

package watch

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// namingTime is the longest from a relay's falling ill to its diagnosis.
	namingTime = 10 * time.Second
	// A host holds a step back if it is behind by holdingLag, longer than any link's queue, for most of it.
	holdingLag = 150 * time.Millisecond
)

// machineDrag gathers the machines that held one step back. The zero value is ready.
type machineDrag struct {
	weight   [mesh.MaxSites]float64
	behind   []hostDrag
	wasSick  [mesh.MaxSites][]uint8 // when each site was last seen
	seen     mesh.SiteSet
	sickened []string
}

type hostDrag struct {
	host   mesh.Host
	weight float64
}

// addRow takes a busy site's row, at a moment that has the given weight.
func (d *machineDrag) addRow(s Sight, site mesh.Site, weight float64) {
	row := s.Table[site]
	for _, id := range row.Sick {
		name := diagnosis.Subject(mesh.RelaySubject(site, id), s.name(site))
		if d.seen.Has(site) && !slices.Contains(d.wasSick[site], id) && !slices.Contains(d.sickened, name) {
			d.sickened = append(d.sickened, name)
		}
	}
	d.seen, d.wasSick[site] = d.seen.With(site), row.Sick

	d.weight[site] += weight
	for _, lag := range row.Work.Lags {
		if lag.Wait < holdingLag {
			continue
		}
		host := mesh.Host{Site: site, ID: lag.Host}
		i := slices.IndexFunc(d.behind, func(h hostDrag) bool { return h.host == host })
		if i < 0 {
			i, d.behind = len(d.behind), append(d.behind, hostDrag{host: host})
		}
		d.behind[i].weight += weight
	}
}

// slowestHost returns "" if every host kept up for most of the step.
func (d *machineDrag) slowestHost(s Sight) (name string) {
	most := 0.5
	for _, h := range d.behind {
		if share := h.weight / d.weight[h.host.Site]; share > most {
			most, name = share, diagnosis.Subject(mesh.HostSubject(h.host), s.name(h.host.Site))
		}
	}
	return name
}

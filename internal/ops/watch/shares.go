package watch

import (
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/admin"
)

// Share is what one job, copy, version or stream is sending between sites. Streams with no name stand for all that have no weight of their own.
type Share struct {
	Kind     string  `json:"kind"`
	Name     string  `json:"name"`
	Weight   float64 `json:"weight"`
	RateMbps float64 `json:"rate_mbps"` // from all its hosts, in about the last second
	Part     float64 `json:"part"`      // of all that hosts are sending
}

func (s Sight) shares() (shares []Share) {
	var all mesh.Work
	var total float64
	for _, row := range s.Table {
		if row.Age >= mesh.RowLife {
			continue
		}
		for _, u := range row.Work.Uses {
			all.AddUse(u)
			total += u.Rate
		}
	}
	for _, u := range all.Uses {
		shares = append(shares, Share{u.Party.Kind.String(), mesh.Printable(u.Party.Name), u.Weight.Number(), mbps(u.Rate), u.Rate / max(total, 1)})
	}
	return shares
}

func shareMetrics(m *admin.Metrics, snap Snapshot) {
	for _, s := range snap.Shares {
		m.Gauge("share_weight", "The weight of a job, copy, version or stream that is sending.", s.Weight, "kind", s.Kind, "name", s.Name)
		m.Gauge("share_bytes_per_second", "What its hosts are sending to other sites.", s.RateMbps*1e6/8, "kind", s.Kind, "name", s.Name)
	}
}

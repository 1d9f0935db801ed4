package watch

import (
	"strings"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/admin"
	"github.com/braid-net/braid/internal/sys/config"
)

// Cost is what the links cost, at the prices of the cluster file.
type Cost struct {
	MaxSlowdown float64    `json:"max_slowdown"`
	Spent       float64    `json:"spent"`    // since the running relays started, with headers, repairs and probes
	PerHour     float64    `json:"per_hour"` // at the rates of this moment
	Plans       []PlanCost `json:"plans"`
}

// PlanCost is what it costs to all-reduce a gigabyte among some sites, as it travels.
type PlanCost struct {
	Sites        []string `json:"sites"`
	PerGB        float64  `json:"per_gb"`
	FastestPerGB float64  `json:"fastest_per_gb"` // if prices were ignored
}

func (s Sight) cost(links []Link) *Cost {
	slowdown, priced := s.Table.Slowdown()
	c := &Cost{MaxSlowdown: slowdown, Plans: []PlanCost{}}
	for site := range s.Cluster.AllSites() {
		c.Spent += s.Table[site].Spent.Amount()
	}
	if !priced && c.Spent == 0 {
		return nil
	}
	for _, l := range links {
		c.PerHour += config.BytesPerSecond(l.RateMbps) / mesh.ChunkShare / mesh.Gigabyte * l.CostPerGB * 3600
	}
	for i := 0; s.Plan.Live(s.Now) && i < len(s.Plan.Packings); i++ {
		k := &s.Plan.Packings[i]
		c.Plans = append(c.Plans, PlanCost{s.Names(k.Sites.Sites()), k.Cost.Amount(), k.FastestCost.Amount()})
	}
	return c
}

func costMetrics(m *admin.Metrics, snap Snapshot) {
	if snap.Cost == nil {
		return
	}
	m.Gauge("cost_per_second", "What the links cost at the rates of this moment.", snap.Cost.PerHour/3600)
	for _, l := range snap.Links {
		m.Gauge("link_cost_per_byte", "The link's price.", l.CostPerGB/mesh.Gigabyte, "from", l.From, "to", l.To)
	}
	for _, p := range snap.Cost.Plans {
		const help = "What it costs to all-reduce a byte among some sites, as planned and by the fastest trees."
		sites := strings.Join(p.Sites, ",")
		m.Gauge("plan_cost_per_byte", help, p.PerGB/mesh.Gigabyte, "sites", sites, "trees", "planned")
		m.Gauge("plan_cost_per_byte", help, p.FastestPerGB/mesh.Gigabyte, "sites", sites, "trees", "fastest")
	}
}

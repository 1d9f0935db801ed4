package braid

import (
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/inside"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

func init() {
	inside.NewEndpoint = func(p inside.Parts, names mesh.Numbering, hosts []int) any {
		cluster := new(config.Cluster)
		for site, count := range hosts {
			cluster.Sites = append(cluster.Sites, config.Site{Name: names[site], Hosts: count})
		}
		self, node := p.Core.Self(), new(config.Node)
		node.Site, node.ID = names[self.Site], int(self.ID)
		return &Endpoint{node: node, names: names, cluster: cluster, core: p.Core, driver: p.Driver, closed: p.Closed, stop: p.Stop, jobs: make(map[*Job]bool)}
	}
	inside.PartsOf = func(job any) inside.Parts {
		e := job.(*Job).endpoint
		return inside.Parts{Core: e.core, Driver: e.driver, Closed: e.closed, Stop: e.stop}
	}
	inside.JobCore = func(job any) *collective.Job { return job.(*Job).core }
}

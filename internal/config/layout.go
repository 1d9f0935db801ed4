package config

import "github.com/braid-net/braid/internal/mesh"

// RelayIDs lists a site's relays.
func (c *Cluster) RelayIDs(site mesh.Site) []uint8 {
	var ids []uint8
	for _, r := range c.Site(site).Relays {
		ids = append(ids, uint8(r.ID))
	}
	return ids
}

// HostCounts returns how many hosts each site has, by ID.
func (c *Cluster) HostCounts() []int {
	counts := make([]int, c.Width())
	for id, s := range c.AllSites() {
		counts[id] = s.Hosts
	}
	return counts
}

// CapsFrom returns the limit on each link out of a site, in bytes a second; 0 for none.
func (c *Cluster) CapsFrom(site mesh.Site) []float64 {
	caps := make([]float64, mesh.MaxSites)
	for _, limit := range c.Caps {
		if to, ok := c.SiteID(limit.To); ok && limit.From == c.Site(site).Name {
			caps[to] = BytesPerSecond(limit.Mbps)
		}
	}
	return caps
}

// BytesPerSecond converts from the cluster file's unit of rate.
func BytesPerSecond(mbps float64) float64 { return mbps * 1e6 / 8 }

// SiteID returns the ID of the node's site.
func (n *Node) SiteID() mesh.Site {
	id, _ := n.Cluster.SiteID(n.Site)
	return id
}

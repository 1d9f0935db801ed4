package config

import "github.com/braid-net/braid/internal/mesh"

// RelayIDs lists a site's relays.
func (c *Cluster) RelayIDs(site mesh.Site) []uint8 {
	var ids []uint8
	for _, r := range c.Sites[site].Relays {
		ids = append(ids, uint8(r.ID))
	}
	return ids
}

// HostCounts returns how many hosts each site has.
func (c *Cluster) HostCounts() []int {
	var counts []int
	for _, s := range c.Sites {
		counts = append(counts, s.Hosts)
	}
	return counts
}

// CapsFrom returns the limit on each link out of a site, in bytes a second; 0 for none.
func (c *Cluster) CapsFrom(site mesh.Site) []float64 {
	caps := make([]float64, len(c.Sites))
	for _, limit := range c.Caps {
		if to, ok := c.SiteID(limit.To); ok && limit.From == c.Sites[site].Name {
			caps[to] = BytesPerSecond(limit.Mbps)
		}
	}
	return caps
}

// BytesPerSecond converts from the cluster file's unit of rate.
func BytesPerSecond(mbps float64) float64 { return mbps * 1e6 / 8 }

// SiteID returns the position of the node's site.
func (n *Node) SiteID() mesh.Site {
	id, _ := n.Cluster.SiteID(n.Site)
	return id
}

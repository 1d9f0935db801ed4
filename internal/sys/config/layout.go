package config

import "github.com/braid-net/braid/internal/proto/mesh"

// RelayIDs lists a site's relays.
func (c *Cluster) RelayIDs(site mesh.Site) []uint8 {
	var ids []uint8
	for _, r := range c.Site(site).Relays {
		ids = append(ids, uint8(r.ID))
	}
	return ids
}

// RelaysOfSites returns RelayIDs of each site, by ID.
func (c *Cluster) RelaysOfSites() [][]uint8 {
	relays := make([][]uint8, c.Width())
	for id := range c.AllSites() {
		relays[id] = c.RelayIDs(id)
	}
	return relays
}

// HostCounts returns how many hosts each site has, by ID.
func (c *Cluster) HostCounts() []int {
	counts := make([]int, c.Width())
	for id, s := range c.AllSites() {
		counts[id] = s.Hosts
	}
	return counts
}

// PoliciesFrom returns what is allowed on each link out of a site, and its price.
func (c *Cluster) PoliciesFrom(site mesh.Site) []mesh.Policy {
	policies := make([]mesh.Policy, mesh.MaxSites)
	for to := range c.AllSites() {
		if to != site {
			policies[to].Price, policies[to].Slowdown = c.Site(site).CostPerGB, c.MaxSlowdown
		}
	}
	for _, limit := range c.Caps {
		to, ok := c.SiteID(limit.To)
		if !ok || limit.From != c.Site(site).Name {
			continue
		}
		policies[to].Cap = BytesPerSecond(limit.Mbps)
		if limit.CostPerGB != nil {
			policies[to].Price = *limit.CostPerGB
		}
		if limit.Share != nil {
			policies[to].Share = max(*limit.Share, mesh.SpareShare)
		}
	}
	return policies
}

// BytesPerSecond converts from the cluster file's unit of rate.
func BytesPerSecond(mbps float64) float64 { return mbps * 1e6 / 8 }

// SiteID returns the ID of the node's site.
func (n *Node) SiteID() mesh.Site {
	id, _ := n.Cluster.SiteID(n.Site)
	return id
}

package mesh

// Placement says which hosts take part in a job, and which of each site's has each group. It is never modified.
type Placement struct {
	Hosts [][]Host // by rank, which is the order of their sites
	Dealt [][]Host // by rank: the hosts that a site's groups go to in turn. One that is listed twice gets twice as many

	// These are nil unless groups have moved from there: see package deal.
	Moved []map[uint32]Host // by rank and group
	Loads map[Host]float64  // see Load
}

// NewPlacement deals a site's groups as given, or else to all its hosts in turn.
func NewPlacement(hosts [][]Host, dealt map[Site][]Host) Placement {
	p := Placement{Hosts: hosts}
	for _, site := range hosts {
		if given := dealt[site[0].Site]; len(given) > 0 {
			site = given
		}
		p.Dealt = append(p.Dealt, site)
	}
	return p
}

// Sites returns them by rank.
func (p Placement) Sites() []Site {
	sites := make([]Site, len(p.Hosts))
	for rank, hosts := range p.Hosts {
		sites[rank] = hosts[0].Site
	}
	return sites
}

// Host returns that of a rank in a group.
func (p Placement) Host(group uint32, rank int) Host {
	if p.Moved != nil {
		if h, ok := p.Moved[rank][group]; ok {
			return h
		}
	}
	return HostOf(p.Dealt[rank], group)
}

// Alike reports whether a group has the same members in another placement of the same sites.
func (p Placement) Alike(other Placement, group uint32) bool {
	for rank := range p.Hosts {
		if p.Host(group, rank) != other.Host(group, rank) {
			return false
		}
	}
	return true
}

// Load returns how many times its listed work a host has.
func (p Placement) Load(h Host) float64 {
	if load, ok := p.Loads[h]; ok {
		return load
	}
	return 1
}

// HostOf returns the host of a group, among those that one site deals its groups to.
func HostOf(dealt []Host, group uint32) Host { return dealt[int(group)%len(dealt)] }

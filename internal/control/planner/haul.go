package planner

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Any one link of a haul can fill it, so a job's trees use only one, and reach its two ends within the metros.
// That costs no rate, and the haul then has one sender and one backlog, as a link of its own would.

// ampleShare of all that a site can send out of its metro must fit a link within it, or its own links are kept too.
const ampleShare = 0.75

// addHauls makes each a bottleneck, and its links as wide as its first.
func (n *network) addHauls(hauls []mesh.Bottleneck) {
	if len(hauls) > 0 {
		n.haulOf = make([]int, len(n.up))
	}
	for _, haul := range hauls {
		var links []int
		for _, pair := range haul.Links {
			l := n.link(int(pair.From), int(pair.To))
			links = append(links, l)
			n.haulOf[l], n.capacity[l] = len(n.bottlenecks), n.capacity[links[0]]
		}
		n.hauls, n.bottlenecks = append(n.hauls, links), append(n.bottlenecks, n.capacity[links[0]])
	}
}

// carriers returns, for each link that a job on some sites can do without, the one that takes its place.
func (n *network) carriers(job mesh.SiteSet) map[int]int {
	if n.hauls == nil {
		return nil
	}
	out, in := make([]float64, n.sites), make([]float64, n.sites)
	for _, links := range n.hauls {
		var senders, receivers mesh.SiteSet
		for _, l := range links {
			senders, receivers = senders.With(mesh.Site(l/n.sites)), receivers.With(mesh.Site(l%n.sites))
		}
		for _, site := range senders.Sites() {
			out[site] += n.capacity[links[0]]
		}
		for _, site := range receivers.Sites() {
			in[site] += n.capacity[links[0]]
		}
	}
	ample := func(from, to int, needed float64) bool {
		l := n.link(from, to)
		return from == to || (n.up[l] && n.haulOf[l] == 0 && n.capacity[l] >= ampleShare*needed)
	}
	usable := func(l int) bool { return n.up[l] && job.Has(mesh.Site(l/n.sites)) && job.Has(mesh.Site(l%n.sites)) }
	carriers := map[int]int{}
	for _, links := range n.hauls {
		first := slices.IndexFunc(links, usable)
		if first < 0 {
			continue
		}
		carrier := links[first]
		for _, l := range links {
			if n.price != nil && usable(l) && n.price[l] < n.price[carrier] {
				carrier = l
			}
		}
		for _, l := range links {
			if from, to := l/n.sites, l%n.sites; l != carrier && usable(l) && ample(from, carrier/n.sites, out[from]) && ample(carrier%n.sites, to, in[to]) {
				carriers[l] = carrier
			}
		}
	}
	return carriers
}

// carrier returns the link that the job's trees use for one.
func (g *jobGraph) carrier(l int) int {
	if carrier, ok := g.carriers[l]; ok {
		return carrier
	}
	return l
}

// counted returns the link on whose rows the backlog of one counts.
func (g *jobGraph) counted(l int) int {
	if g.limits.rowsOf[l] == nil {
		return g.carrier(l)
	}
	return l
}

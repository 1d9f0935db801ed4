package least

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// maxOwnLimits is the most links that each get a limit. The search grows as the cube of that, and takes a second at 16 sites.
const maxOwnLimits = 16 * 15

// graph is the links that carry anything, and the limits that bytes count against.
type graph struct {
	sites  []site
	links  []link
	limits []limit
	loose  bool
	money  []int // the limit on what is spent in a second, if there is one
}

type site struct {
	Site
	// What a byte counts against when it sets out from this site's hosts, and when it ends at them.
	starts, ends []int
}

type link struct {
	Link
	place  int   // in the Network
	limits []int // with the relays of the site that it leads to
}

type limit struct {
	kind, name string
	rate       float64
}

func orNoLimit(rate float64) float64 { return cmp.Or(rate, math.Inf(1)) }

// rates returns what a machine can send or receive alone, and both together.
func (m Machine) rates() (each, both float64) {
	if m.Down {
		return 0, 0
	}
	return min(orNoLimit(m.Card), orNoLimit(m.Kernel)), min(2*orNoLimit(m.Card), orNoLimit(m.Kernel))
}

func totals(machines []Machine) (each, both float64) {
	for _, m := range machines {
		e, b := m.rates()
		each, both = each+e, both+b
	}
	if len(machines) == 0 {
		return math.Inf(1), math.Inf(1)
	}
	return each, both
}

// forwards returns what a site's relays can pass. Each byte comes into one and goes out again, whether it leaves, arrives or passes through.
func (s Site) forwards() float64 {
	_, both := totals(s.Relays)
	return both / 2
}

func newGraph(n Network) *graph {
	g := new(graph)
	for i, l := range n.Links {
		blocked := slices.ContainsFunc(n.Bottlenecks, func(b Bottleneck) bool { return b.Rate == 0 && slices.Contains(b.Links, i) })
		if l.Rate > 0 && !blocked && n.Sites[l.From].forwards() > 0 && n.Sites[l.To].forwards() > 0 {
			g.links = append(g.links, link{Link: l, place: i})
		}
	}
	g.loose = len(g.links) > maxOwnLimits
	for i, s := range n.Sites {
		g.addSite(i, s)
	}
	for _, b := range n.Bottlenecks {
		g.share(limit{"bottleneck", "bottleneck " + b.Name, b.Rate}, func(l link) bool { return slices.Contains(b.Links, l.place) })
	}
	for i, l := range g.links {
		if !g.loose {
			g.links[i].limits = append(l.limits, g.add(limit{"link", fmt.Sprintf("link %s to %s", n.Sites[l.From].Name, n.Sites[l.To].Name), l.Rate})...)
		}
	}
	return g
}

func (g *graph) addSite(i int, s Site) {
	for _, way := range []struct {
		name   string
		uplink float64
		uses   func(link) bool
	}{{"out of ", s.Out, func(l link) bool { return l.From == i }}, {"into ", s.In, func(l link) bool { return l.To == i }}} {
		if total := g.total(way.uses); orNoLimit(way.uplink) < total {
			g.share(limit{"uplink", "uplink " + way.name + s.Name, way.uplink}, way.uses)
		} else if g.loose {
			g.share(limit{"link", "links " + way.name + s.Name, total}, way.uses)
		}
	}
	relays := g.share(limit{"relays", "relays of " + s.Name, s.forwards()}, func(l link) bool { return l.To == i })
	each, both := totals(s.Hosts)
	hosts := func(rate float64) []int { return g.add(limit{"hosts", "hosts of " + s.Name, rate}) }
	var together []int
	if both < 2*each {
		together = hosts(both)
	}
	g.sites = append(g.sites, site{s, slices.Concat(relays, hosts(each), together), slices.Concat(hosts(each), together)})
}

// total adds up the rates of some links.
func (g *graph) total(of func(link) bool) (rate float64) {
	for _, l := range g.links {
		if of(l) {
			rate += l.Rate
		}
	}
	return rate
}

// add returns a limit's place, or nothing if it has no bound, or passes nothing and so is never used.
func (g *graph) add(l limit) []int {
	if l.rate == 0 || math.IsInf(l.rate, 1) {
		return nil
	}
	g.limits = append(g.limits, l)
	return []int{len(g.limits) - 1}
}

// share adds a limit that some links count against.
func (g *graph) share(shared limit, by func(link) bool) []int {
	place := g.add(shared)
	for i, l := range g.links {
		if by(l) {
			g.links[i].limits = append(l.limits, place...)
		}
	}
	return place
}

// paths are the cheapest ways between all pairs of sites.
type paths struct {
	*graph
	cost  [][]float64
	first [][]int // the link that each begins with
}

// paths is Floyd and Warshall's method.
func (g *graph) paths(cost func(link) float64) *paths {
	p, n := &paths{graph: g}, len(g.sites)
	for i := range n {
		p.cost, p.first = append(p.cost, slices.Repeat([]float64{math.Inf(1)}, n)), append(p.first, make([]int, n))
		p.cost[i][i] = 0
	}
	for i, l := range g.links {
		if c := cost(l); c < p.cost[l.From][l.To] {
			p.cost[l.From][l.To], p.first[l.From][l.To] = c, i
		}
	}
	for via, onwards := range p.cost {
		for from, row := range p.cost {
			for to, rest := range onwards {
				if c := row[via] + rest; c < row[to] {
					row[to], p.first[from][to] = c, p.first[from][via]
				}
			}
		}
	}
	return p
}

// carry adds to the limits' loads those of some bytes from one site's hosts to another's.
func (p *paths) carry(load []float64, from, to int, bytes float64) {
	count := func(limits []int) {
		for _, i := range limits {
			load[i] += bytes
		}
	}
	count(p.sites[from].starts)
	for at := from; at != to; at = p.links[p.first[at][to]].To {
		l := p.links[p.first[at][to]]
		count(l.limits)
		for _, i := range p.money {
			load[i] += bytes * l.Price
		}
	}
	count(p.sites[to].ends)
}

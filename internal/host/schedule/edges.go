package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// An edge between two members may be a mix of paths through sites that are not in the job. The controller plans those with the
// trees. With none alive, every host works them out from the table. All else here then takes each edge for one link, as wide as its paths together.

const (
	// Improvised edges get a path more in each of so many rounds.
	detourRounds = 12
	// A path is not worth having for less than leastDetour of its edge.
	leastDetour = 0.04
)

// Edges returns those that have detours. The caller must not modify them.
func (s *Scheduler) Edges(now time.Time) []mesh.Route {
	if !s.multipath || len(s.sites) == len(s.access.Table) {
		return nil
	}
	if k := s.access.Plan.Packing(s.set); k != nil && s.access.Plan.Live(now) {
		return k.Edges
	}
	if now.Sub(s.edgesAt) >= reviseEvery {
		s.edges, s.edgesAt = improviseEdges(s.access.Table, s.sites), now
	}
	return s.edges
}

// PathsOf returns those of one edge; nil if it takes its own link.
func (s *Scheduler) PathsOf(now time.Time, from, to mesh.Site) []mesh.Path {
	return mesh.PathsBetween(s.Edges(now), from, to)
}

// Table returns the table as the job's trees meet it, in which each edge that has detours is a link. The caller must not modify it.
func (s *Scheduler) Table(now time.Time) mesh.Table {
	edges := s.Edges(now)
	if len(edges) == 0 {
		return s.access.Table
	}
	if len(s.table) == 0 || s.tableOf != &edges[0] || s.tableAt != s.access.TableAt {
		s.table, s.tableOf, s.tableAt = withEdges(s.access.Table, edges), &edges[0], s.access.TableAt
	}
	return s.table
}

func withEdges(measured mesh.Table, edges []mesh.Route) mesh.Table {
	table := slices.Clone(measured)
	for i := range table {
		table[i].Links, table[i].Tariff.Prices = slices.Clone(table[i].Links), slices.Clone(table[i].Tariff.Prices)
	}
	for _, e := range edges {
		var edge mesh.Link
		var rtt, lag, wait, price float64
		for _, p := range e.Paths {
			path := asLink(measured, p.Sites(e.From, e.To))
			if rate := min(p.Rate, path.Capacity); path.Up && rate > 0 {
				edge.Up, edge.Capacity = true, edge.Capacity+rate
				rtt, lag, wait = rtt+rate*float64(path.RTT), lag+rate*float64(path.Lag), wait+rate*float64(path.Wait)
				price += rate * measured.PriceAlong(p.Sites(e.From, e.To))
			}
		}
		if edge.Up {
			edge.RTT, edge.Lag, edge.Wait = time.Duration(rtt/edge.Capacity), time.Duration(lag/edge.Capacity), time.Duration(wait/edge.Capacity)
			table[e.From].Links[e.To] = edge
			if tariff := &table[e.From].Tariff; price > 0 || int(e.To) < len(tariff.Prices) {
				if len(tariff.Prices) == 0 {
					tariff.Slowdown = math.MaxUint32 // which leaves it to the sites that have prices of their own
				}
				tariff.Prices = mesh.Pad(tariff.Prices, len(table))
				tariff.Prices[e.To] = mesh.MoneyOf(price / edge.Capacity)
			}
		}
	}
	return table
}

// asLink returns what a chain of sites is to a chunk.
func asLink(table mesh.Table, sites []mesh.Site) mesh.Link {
	path := mesh.Link{Up: true, Capacity: math.Inf(1)}
	for i := 1; i < len(sites); i++ {
		if !table.Up(sites[i-1], sites[i]) {
			return mesh.Link{}
		}
		l := &table[sites[i-1]].Links[sites[i]]
		path.Capacity, path.RTT, path.Lag, path.Wait = min(path.Capacity, l.CapacityOrAssumed()), path.RTT+l.RTT, path.Lag+l.Lag, path.Wait+l.Wait
	}
	return path
}

// improviseEdges deals the edges what the members' own links leave of the network. In each round every edge takes its widest path,
// and those that meet share alike. It goes by capacities alone, so the traffic that follows it cannot move it, and all hosts find much the same.
func improviseEdges(table mesh.Table, sites []mesh.Site) []mesh.Route {
	n, members := len(table), mesh.SetOf(sites...)
	w := newNetwork(table, nil)
	left := make([]float64, len(w.pipes))
	for p := range left {
		left[p] = w.pipes[p].capacity
	}
	var edges []mesh.Route
	var widths []float64
	for _, from := range sites {
		for _, to := range sites {
			edges, widths = append(edges, mesh.Route{From: from, To: to}), append(widths, 0)
			if table.Up(from, to) {
				own := table[from].Links[to].CapacityOrAssumed()
				edges[len(edges)-1].Paths, widths[len(edges)-1] = []mesh.Path{{Rate: own}}, own
				for _, p := range pipesOf(table, []mesh.Site{from, to}) {
					left[p] -= own
				}
			}
		}
	}
	slowness, users := make([]float64, n*n), make([]float64, len(left))
	vias, pipes := make([][]mesh.Site, len(edges)), make([][]int, len(edges))
	for range detourRounds {
		for l := range slowness {
			slowness[l] = math.Inf(1)
			if from, to := mesh.Site(l/n), mesh.Site(l%n); left[l] > 0 && table.Up(from, to) && table.Up(to, from) {
				slowness[l] = 1 / narrowest(left, pipesOf(table, []mesh.Site{from, to}), nil)
			}
		}
		clear(users)
		var cheapest mesh.Cheapest
		for i, e := range edges {
			if i%len(sites) == 0 {
				cheapest = mesh.CheapestFrom(e.From, mesh.Below(n)&^members, n, slowness)
			}
			vias[i], pipes[i] = cheapest.Via(e.To), nil
			dearer := table.Up(e.From, e.To) && table.PriceAlong(mesh.Path{Via: vias[i]}.Sites(e.From, e.To)) > table.Price(e.From, e.To)
			if len(vias[i]) > 0 && !dearer { // only the planner can weigh the time that it saves
				pipes[i] = pipesOf(table, mesh.Path{Via: vias[i]}.Sites(e.From, e.To))
			}
			for _, p := range pipes[i] {
				users[p]++
			}
		}
		before := slices.Clone(left)
		for i := range edges {
			if pipes[i] == nil {
				continue
			}
			rate := narrowest(before, pipes[i], users)
			for _, p := range pipes[i] {
				left[p] -= rate
			}
			addPath(&edges[i], vias[i], rate)
			widths[i] += rate
		}
	}
	for i := range edges {
		edges[i].Paths = slices.DeleteFunc(edges[i].Paths, func(p mesh.Path) bool { return p.Rate <= leastDetour*widths[i] })
	}
	return slices.DeleteFunc(edges, func(e mesh.Route) bool {
		return !slices.ContainsFunc(e.Paths, func(p mesh.Path) bool { return len(p.Via) > 0 })
	})
}

// narrowest returns the least that some pipes have left, for each of their users if that is not nil.
func narrowest(left []float64, pipes []int, users []float64) float64 {
	least := math.Inf(1)
	for _, p := range pipes {
		if users == nil {
			least = min(least, left[p])
		} else {
			least = min(least, left[p]/users[p])
		}
	}
	return max(least, 0)
}

func addPath(e *mesh.Route, via []mesh.Site, rate float64) {
	i := slices.IndexFunc(e.Paths, func(p mesh.Path) bool { return slices.Equal(p.Via, via) })
	if i < 0 {
		i, e.Paths = len(e.Paths), append(e.Paths, mesh.Path{Via: via})
	}
	e.Paths[i].Rate += rate
}

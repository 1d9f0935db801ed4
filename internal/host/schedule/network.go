package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// network says what the edges between a job's ranks must pass through.
type network struct {
	ranks int
	pipes []pipe
	edges []edge // by pair of ranks

	slowdown float64 // that the operator allows, to save money
	priced   bool
}

// pipe is a link, a haul, or one direction of a site's uplink.
type pipe struct {
	capacity float64 // as measured, so 0 if it has not been
	backlog  float64
	rtt      time.Duration
}

type edge struct {
	pipes []int // of the shortest working path, in order
	hops  int
	price float64 // of a gigabyte
}

func newNetwork(table mesh.Table, sites []mesh.Site) network {
	n := len(table)
	w := network{ranks: len(sites), pipes: make([]pipe, n*n+2*n)}
	w.slowdown, w.priced = table.Slowdown()
	for from, row := range table {
		w.pipes[outOf(n, from)].capacity, w.pipes[into(n, from)].capacity = row.Uplink.Out, row.Uplink.In
		for to, l := range row.Links {
			backlog := float64(row.Work.To[to].Total())
			w.pipes[from*n+to].capacity, w.pipes[from*n+to].rtt = l.Capacity, l.RTT
			w.pipes[pipeOf(table, mesh.Site(from), mesh.Site(to))].backlog += backlog
			w.pipes[outOf(n, from)].backlog += backlog
			w.pipes[into(n, to)].backlog += backlog
		}
	}
	for _, from := range sites {
		for _, to := range sites {
			var path []mesh.Site
			if !table.Up(from, to) {
				path = table.Shortest(from, to, table.Up)
			}
			if path == nil { // even if there is none: the table may be wrong, and nothing must look free
				path = []mesh.Site{from, to}
			}
			w.edges = append(w.edges, edge{pipesOf(table, path), len(path) - 1, table.PriceAlong(path)})
		}
	}
	return w
}

// Among n sites, a link's pipe is from*n + to, and these are the uplinks'.
func outOf(n, site int) int { return n*n + site }
func into(n, site int) int  { return n*n + n + site }

// pipeOf returns a link's own, which for those of one haul is their first's.
func pipeOf(table mesh.Table, from, to mesh.Site) int {
	first := table.FirstOf(mesh.Pair{From: from, To: to})
	return int(first.From)*len(table) + int(first.To)
}

// sharesHaul reports whether two of the links among some sites do.
func sharesHaul(table mesh.Table, sites []mesh.Site) bool {
	members := mesh.SetOf(sites...)
	return slices.ContainsFunc(table.Hauls(), func(h mesh.Bottleneck) bool {
		return len(slices.DeleteFunc(h.Links, func(l mesh.Pair) bool { return !members.Has(l.From) || !members.Has(l.To) })) > 1
	})
}

// pipesOf returns those that a chain of sites passes through, in order.
func pipesOf(table mesh.Table, path []mesh.Site) (pipes []int) {
	n := len(table)
	for i := 1; i < len(path); i++ {
		a, b := int(path[i-1]), int(path[i])
		if table[a].Uplink.Out > 0 {
			pipes = append(pipes, outOf(n, a))
		}
		pipes = append(pipes, pipeOf(table, path[i-1], path[i]))
		if table[b].Uplink.In > 0 {
			pipes = append(pipes, into(n, b))
		}
	}
	return pipes
}

func (w *network) edge(from, to int) *edge { return &w.edges[from*w.ranks+to] }

// priceOf returns what a gigabyte costs on a slice's trees.
func (w *network) priceOf(t *Trees) (price float64) {
	for rank := range w.ranks {
		price += w.edge(rank, int(t.Reduce[rank])).price + w.edge(int(t.Spread[rank]), rank).price
	}
	return price
}

// seconds returns how long the pipe takes to send some bytes.
func (p *pipe) seconds(bytes float64) float64 {
	return math.Min(bytes/cmp.Or(p.capacity, mesh.AssumedCapacity), time.Hour.Seconds())
}

// flight returns the delay from one rank to another, in seconds.
func (w *network) flight(from, to int) (seconds float64) {
	for _, p := range w.edge(from, to).pipes {
		seconds += w.pipes[p].rtt.Seconds() / 2
	}
	return seconds
}

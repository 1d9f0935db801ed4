package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The linear program's work grows as the fourth power of the sites, so beyond mostForSimplex a mix is a
// forest: a fixed number of trees of equal weight. Each in turn moves its subtrees to the parents whose links
// and uplinks would finish soonest. That needs no matrix, and the trees are sound after every move.
const (
	mostForSimplex = 12
	// treesPerSite is enough for a thin link's share to be a whole number of trees, nearly.
	treesPerSite = 12
	// A few sites may have a detour through each of many others.
	leastTreesWithDetours = 256
	// A row's price is its finishing time, squared so many times. Fewer leave the tightest rows
	// too full, and more take several plans to settle.
	steepness = 5
	// A forest is tended until a pass changes its finishing time by less than leastGain, or for maxPasses.
	leastGain = 0.002
	maxPasses = 6

	// A slice waits for the slowest of dozens of edges, so a forest's heights count for more than heightCost and hopDelay
	// say. A hop also takes as long as hopChunks do on its link: the link has only a part of its uplinks, and others come first.
	forestHeightCost = 0.25
	forestHopDelay   = 0.06
	hopChunks        = 4
	// slowestHop bounds that, since on very slow links it is the rate that makes a step long.
	slowestHop = 0.25
	// A site is a root only for what it has beyond leafRoom times the rate. With less it is among the last to finish.
	leafRoom = 1.25
)

// crossing returns the seconds that a chunk takes over an edge, by some path.
func (g *jobGraph) crossing(e int, v via) float64 {
	seconds := g.depth(e, v, forestHopDelay)
	for _, l := range g.route(e, v) {
		seconds += g.sending(l)
	}
	return seconds
}

// sending is a link's part of that, beyond its delay.
func (g *jobGraph) sending(l int) float64 {
	return min(hopChunks*wire.ChunkSize/(g.limits.capacity[g.limits.rowsOf[l][0]]*g.limits.unit), slowestHop)
}

// replant returns a forest for g, in which each site is the root of a share of the trees by what it has to spare. It keeps those of old that it can.
func replant(g *jobGraph, old []pairing) []pairing {
	size := treesPerSite * g.nodes()
	if g.hasDetours() {
		size = max(size, leastTreesWithDetours)
	}
	owed, total := g.spare(), 0.0
	for _, spare := range owed {
		total += spare
	}
	for v := range owed {
		owed[v] *= float64(size) / total
	}
	trees := make([]pairing, 0, size)
	for i, t := range old {
		if root := t.halves[reducing].root; owed[root] > 0 && len(trees) < size && g.holdsAll(old[i:i+1]) {
			trees = append(trees, pairing{t.halves, 1 / float64(size)})
			owed[root]--
		}
	}
	for len(trees) < size {
		root := slices.Index(owed, slices.Max(owed))
		trees = append(trees, pairing{[phases]half{g.shallowest(reducing, root), g.shallowest(spreading, root)}, 1 / float64(size)})
		owed[root]--
	}
	// Hosts deal slices evenly along the list, so like trees belong together.
	slices.SortStableFunc(trees, func(a, b pairing) int { return cmp.Compare(a.halves[reducing].root, b.halves[reducing].root) })
	return trees
}

// spare returns about what each site could send and receive beyond what a leaf does, in the limits' units. None is 0.
func (g *jobGraph) spare() []float64 {
	n := g.nodes()
	room := make([]float64, n)
	var total float64
	for v := range n {
		room[v] = min(g.width(reducing, v), g.width(spreading, v))
		total += room[v]
	}
	rate := min(total/float64(2*n-2), slices.Min(room))
	for v := range room {
		room[v] = max(room[v]-leafRoom*rate, rate*1e-6)
	}
	return room
}

// width returns about what a node's edges to all its possible parents can carry together.
func (g *jobGraph) width(ph phase, v int) float64 {
	lim := &g.limits
	load, total := make([]float64, len(lim.capacity)), 0.0
	add := func(r route) {
		own := lim.capacity[lim.rowsOf[r[0]][0]]
		lim.addLoad(load, r, own)
		total += own
	}
	for u := range g.nodes() {
		if r := g.routes[g.edge(ph, v, u)]; r != nil {
			add(r)
		}
	}
	for far := range g.net.sites {
		l := g.net.link(int(g.sites[v]), far)
		if ph == spreading {
			l = g.net.link(far, int(g.sites[v]))
		}
		if g.hasDetours() && lim.rowsOf[l] != nil && !slices.Contains(g.sites, mesh.Site(far)) {
			add(route{l})
		}
	}
	for row, bytes := range load {
		if bytes >= total*(1-1e-9) { // a row that all the edges share
			total = min(total, lim.capacity[row])
		}
	}
	return total
}

// tender is the state of one forest's improvement. Its figures are by row, unless they say otherwise.
type tender struct {
	graph    *jobGraph
	rows     [][]int   // by edge: those that its own route uses
	queued   []float64 // before the forest's work; times are over that of the last row at the start
	each     []float64 // the time that one tree's edge adds
	edges    []float64 // how many use it
	price    []float64 // of one more
	paths    []via     // by edge: the cheapest, lately
	costs    []float64 // scratch for finding those
	perMoney float64   // what spending one more weighs, where the mean tree's time weighs 1
	steady   float64   // the time that the forest took at the start, with nothing queued
}

// tend evens out when the rows finish bytes of work, after the seconds that are queued on each; queued may be nil.
// It reports whether more would gain nothing.
func tend(g *jobGraph, trees []pairing, queued []float64, bytes, perMoney float64, budget *simplex.Budget) (converged bool) {
	t, n := newTender(g, trees, queued, bytes), g.nodes()
	t.perMoney = perMoney
	costs := [phases]*treeCosts{newTreeCosts(n), newTreeCosts(n)}
	for ph, c := range costs {
		for i := range c.depth {
			c.depth[i] = forestHeightCost * g.crossing(g.edge(phase(ph), i/n, i%n), 0)
		}
	}
	for range maxPasses {
		before := t.finish()
		for i := range trees {
			if budget.Spent() {
				return false
			}
			const stride = 7919 // a prime, so that the roots take turns
			tree, scale := &trees[i*stride%len(trees)], float64(len(trees))/t.cost()
			if g.hasDetours() {
				budget.Spend(t.findPaths(scale))
			}
			for ph, c := range costs {
				t.improve(&tree.halves[ph], c, scale)
			}
			budget.Spend(50 * n * n)
		}
		if math.Abs(t.finish()/before-1) < leastGain {
			return true
		}
	}
	return false
}

func newTender(g *jobGraph, trees []pairing, queued []float64, bytes float64) *tender {
	lim, rows := &g.limits, len(g.limits.capacity)
	t := &tender{graph: g, rows: make([][]int, len(g.routes)), queued: make([]float64, rows), each: make([]float64, rows),
		edges: g.loadOf(trees), price: make([]float64, rows), paths: make([]via, len(g.routes))}
	for e, r := range g.routes {
		for _, l := range r {
			t.rows[e] = append(t.rows[e], lim.rowsOf[l]...)
		}
	}
	copy(t.queued, queued)
	var last float64
	for row, capacity := range lim.capacity {
		t.edges[row] = math.Round(t.edges[row] * float64(len(trees)))
		t.each[row] = bytes / float64(len(trees)) / (capacity * lim.unit)
		if t.edges[row] > 0 {
			last = max(last, t.queued[row]+t.edges[row]*t.each[row])
			t.steady = max(t.steady, t.edges[row]*t.each[row])
		}
	}
	t.steady /= last
	for row := range rows {
		t.queued[row] /= last
		t.each[row] /= last
		t.add(row, 0)
	}
	return t
}

// add changes the edges on a row.
func (t *tender) add(row int, edges float64) {
	t.edges[row] += edges
	t.price[row] = t.priceOf(row, t.edges[row]+1)
}

// priceOf returns the price of a row's last edge, if it had so many.
func (t *tender) priceOf(row int, edges float64) float64 {
	const least, most = 1e-4, 1e4 // so that a price is neither 0 nor infinite
	price := min(max(t.queued[row]+edges*t.each[row], least), most)
	// A leaf's sums leave long before its results come, so its uplink seems to have time to spare. But it has none over the whole step.
	if row >= t.graph.limits.links {
		price = max(price, min(edges*t.each[row]/t.steady, most))
	}
	for range steepness {
		price *= price
	}
	return price
}

// cost returns about the price of all the trees together: that of each row's last edge, for all its edges.
func (t *tender) cost() (sum float64) {
	for row, edges := range t.edges {
		sum += edges * t.priceOf(row, edges)
	}
	return sum
}

// finish returns a smooth measure of when the last rows finish.
func (t *tender) finish() float64 { return math.Pow(t.cost(), 1/float64(1<<steepness)) }

// findPaths gives each edge its cheapest, and returns the work that it took.
func (t *tender) findPaths(scale float64) int {
	g := t.graph
	depth := func(l int) float64 { return forestHeightCost * (g.net.delay[l] + forestHopDelay + g.sending(l)) }
	t.costs = g.linkCosts(t.costs, func(row int) float64 { return t.price[row] * scale }, depth, t.perMoney)
	return g.cheapestPaths(t.costs, t.paths) + 15*len(t.costs) + 350*len(t.paths)
}

// priceOn returns the price of one more edge on a path.
func (t *tender) priceOn(e int, v via) (price float64) {
	if v == 0 {
		if t.rows[e] == nil {
			return math.Inf(1)
		}
		for _, row := range t.rows[e] {
			price += t.price[row]
		}
		return price
	}
	for _, l := range t.graph.route(e, v) {
		for _, row := range t.graph.limits.rowsOf[l] {
			price += t.price[row]
		}
	}
	return price
}

// bestPath returns the best of an edge's own route, its cheapest lately and one that it holds, with the price of that.
func (t *tender) bestPath(e int, held via, scale float64) (best via, price float64) {
	g, least := t.graph, math.Inf(1)
	price = least
	for i, v := range [...]via{held, 0, t.paths[e]} {
		if i > 0 && v == held {
			continue
		}
		offer := t.priceOn(e, v)*scale + t.perMoney*g.net.priceAlong(g.route(e, v))
		if v != 0 {
			offer += g.toll(g.route(e, v))
		}
		if cost := offer + forestHeightCost*g.crossing(e, v)/float64(g.nodes()-1); cost < least {
			best, price, least = v, offer, cost
		}
	}
	return best, price
}

// improve gives each subtree in turn its best parent, and path to that. Prices times scale make the mean tree cost 1, as in the linear program.
func (t *tender) improve(h *half, costs *treeCosts, scale float64) {
	g, n := t.graph, t.graph.nodes()
	use := func(v int, edges float64) {
		for _, l := range g.routeOf(h, v) {
			for _, row := range g.limits.rowsOf[l] {
				t.add(row, edges)
			}
		}
	}
	for v := 0; v < n && g.hasDetours(); v++ {
		costs.depth[v*n+int(h.parent[v])] = forestHeightCost * g.crossing(g.edge(h.phase, v, int(h.parent[v])), h.via[v])
	}
	var s shape
	costs.measure(h, &s)
	var paths [mesh.MaxSites]via
	for v := range n {
		if v == h.root {
			continue
		}
		use(v, -1)
		for u := range n {
			e := g.edge(h.phase, v, u)
			if !g.hasDetours() {
				costs.edge[v*n+u] = t.priceOn(e, 0)*scale + t.perMoney*g.net.priceAlong(g.routes[e])
				continue
			}
			var held via
			if u == int(h.parent[v]) {
				held = h.via[v]
			}
			paths[u], costs.edge[v*n+u] = t.bestPath(e, held, scale)
			costs.depth[v*n+u] = forestHeightCost * g.crossing(e, paths[u])
		}
		if best := costs.bestParent(h, &s, v); best != int(h.parent[v]) || paths[best] != h.via[v] {
			h.parent[v], h.via[v] = uint8(best), paths[best]
			costs.measure(h, &s)
		}
		use(v, 1)
	}
}

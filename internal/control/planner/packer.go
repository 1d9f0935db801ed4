package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A mix evens out the links' backlogs over the work that it is planned for,
// counted here in seconds at the full rate. Plans take effect some 300 ms after
// what they correct, so a horizon under minHorizon overshoots; one over
// maxHorizon lets a slow link's backlog fill the window while others run dry.
const (
	minHorizon = 0.4
	maxHorizon = 0.8
)

// delayWeight times a link's delay counts as backlog: what a long link sends
// last arrives late, and later still if it needs a repair, so it should stop early.
const delayWeight = 1.5

// repackDrift is how far a capacity may move before the fastest mix is redone.
const repackDrift = 0.01

// packer plans the all-reduce of one set of sites.
type packer struct {
	sites mesh.SiteSet
	ring  []mesh.Site

	detours []detour     // those in force
	edges   []mesh.Route // as they are published
	fastest solution     // on the edges' own routes and those detours; under prices, the thrifty mix
	open    solution     // on any paths
	rivalry rivalry
	thrifty thrifty // under prices

	corrected []pairing // the latest mix that allowed for backlog
}

// solution is the fastest mix on empty links, and the graph that it was found for.
type solution struct {
	graph     *jobGraph
	mix       []pairing
	converged bool
}

func (p *packer) plan(net *network, job mesh.JobWork, w work, budget simplex.Budget) mesh.Packing {
	outside := mesh.Below(net.sites) &^ p.sites
	if job.Direct || p.sites.Len() == 1 {
		outside, p.detours = 0, nil
	}
	whole := net
	if outside != 0 {
		net, w.tree = p.rivalry.leave(net, w.tree, p.sites, &budget)
	}
	correct := job.Unassigned > 0 && p.sites.Len() > 1 && slices.Max(w.tree) > 0
	searches := 1
	if outside != 0 {
		searches++
	}
	if correct {
		searches++
	}
	var g *jobGraph
	var fastestCost float64
	p.edges = nil
	if net.price != nil && p.sites.Len() > 1 {
		g, fastestCost = p.economise(net, outside, correct, &budget)
	} else {
		g, p.thrifty = newJobGraph(net, p.sites, p.detours, 0), thrifty{}
		budget -= p.fastest.update(g, p.corrected, budget/simplex.Budget(searches))
		if outside != 0 {
			open := newJobGraph(net, p.sites, nil, outside)
			budget -= p.open.update(open, p.fastest.mix, budget/simplex.Budget(searches-1))
			g = p.chooseDetours(g, open)
		}
	}
	mix, rate, cost := p.fastest.mix, g.rateOf(p.fastest.mix), g.costOf(p.fastest.mix)
	if correct {
		bytes := min(max(float64(job.Unassigned), minHorizon*rate), maxHorizon*rate)
		mix = p.findCorrected(g, g.queued(net, w.tree), bytes, rate, &budget)
	}
	if p.ring == nil || (job.Outstanding == 0 && !w.collective) { // a step keeps its order
		p.ring = orderRing(whole, p.sites, p.ring)
	}
	return mesh.Packing{
		Sites:   p.sites,
		Ring:    p.ring,
		Trees:   g.publish(mix, net.sites),
		Edges:   p.edges,
		Rate:    rate,
		Latency: time.Duration(g.latencyOf(mix) * float64(time.Second)),
		Cost:    mesh.MoneyOf(cost),

		FastestCost: mesh.MoneyOf(fastestCost),
	}
}

// chooseDetours takes those of the open graph's mix if they are worth a change, and otherwise drops any that are out of use.
// It returns the graph of the fastest mix.
func (p *packer) chooseDetours(g, open *jobGraph) *jobGraph {
	if open.rateOf(p.open.mix) > (1+detourGain)*g.rateOf(p.fastest.mix) {
		g = newJobGraph(g.net, p.sites, detoursOf(open, p.open.mix), 0)
		p.fastest = solution{graph: g, mix: slices.Clone(p.open.mix)}
	}
	p.keepDetours(g)
	return g
}

// keepDetours puts in force those that the mix uses.
func (p *packer) keepDetours(g *jobGraph) {
	flows, detours := g.edgeFlows(p.fastest.mix)
	slices.SortFunc(detours, func(a, b detour) int { return cmp.Or(cmp.Compare(a.edge, b.edge), cmp.Compare(a.via, b.via)) })
	p.detours, p.edges = detours, g.publishEdges(flows)
}

// detoursOf lists all that a mix takes.
func detoursOf(g *jobGraph, mix []pairing) (detours []detour) {
	seen := map[detour]bool{}
	for i := range mix {
		for ph := range phases {
			h := &mix[i].halves[ph]
			for v, path := range h.via[:g.nodes()] {
				if d := (detour{g.edge(ph, v, int(h.parent[v])), path}); path != 0 && !seen[d] {
					seen[d], detours = true, append(detours, d)
				}
			}
		}
	}
	return detours
}

// resembles reports whether a mix that is best for old is as good for g.
func (g *jobGraph) resembles(old *jobGraph) bool {
	return slices.Equal(g.listed, old.listed) && slices.EqualFunc(g.routes, old.routes, slices.Equal) && slices.EqualFunc(g.limits.rowsOf, old.limits.rowsOf, slices.Equal) &&
		slices.EqualFunc(g.limits.capacity, old.limits.capacity, func(a, b float64) bool {
			return math.Abs(a*g.limits.unit/(b*old.limits.unit)-1) < repackDrift
		}) &&
		slices.EqualFunc(g.delay, old.delay, func(a, b float64) bool { return math.Abs(a-b) < hopDelay/4 })
}

// update solves for a graph, unless the last is much like it, and returns the work that it took. It may start from some other trees too.
func (s *solution) update(g *jobGraph, others []pairing, budget simplex.Budget) simplex.Budget {
	if s.converged && g.resembles(s.graph) {
		return 0
	}
	left := budget
	s.graph, s.converged = g, true
	switch {
	case g.nodes() == 1:
		s.mix = pairUp(g, nil)
	case g.large():
		s.mix = replant(g, s.mix)
		s.converged = tend(g, s.mix, nil, 1, 0, &left)
	default:
		s.mix = pairUp(g, newPackProgram(g, nil, thrift{}, treesOf(s.mix, others)).solve(&left))
		s.converged = !left.Spent()
	}
	return budget - left
}

// queued returns the seconds for which each row is already spoken for, given
// the backlog in bytes by link.
func (g *jobGraph) queued(net *network, backlog []float64) []float64 {
	lim := &g.limits
	queued, width, delayed := make([]float64, len(lim.capacity)), make([]float64, len(lim.capacity)), make([]float64, len(lim.capacity))
	for l := range lim.rowsOf {
		lim.addLoad(queued, route{g.counted(l)}, backlog[l])
		lim.addLoad(width, route{l}, net.capacity[l])
		lim.addLoad(delayed, route{l}, net.capacity[l]*net.delay[l])
	}
	for row, capacity := range lim.capacity { // an uplink has the mean delay of its links
		queued[row] = queued[row]/(capacity*lim.unit) + delayWeight*delayed[row]/width[row]
	}
	return queued
}

// typical returns the backlog of the median link, or of the median uplink if that is more.
// Under prices, those that the mix hardly loads do not count.
func (g *jobGraph) typical(queued, load []float64) (seconds float64) {
	var busiest float64
	for row, capacity := range g.limits.capacity {
		busiest = max(busiest, load[row]/capacity)
	}
	var kinds [2][]float64
	for row, capacity := range g.limits.capacity {
		if kind := min(row/g.limits.links, 1); g.net.price == nil || load[row]/capacity > busiest/2 {
			kinds[kind] = append(kinds[kind], queued[row])
		}
	}
	for _, kind := range kinds {
		if len(kind) > 0 {
			seconds = max(seconds, slices.Sorted(slices.Values(kind))[len(kind)/2])
		}
	}
	return seconds
}

// findCorrected returns the mix that finishes bytes of work soonest, after
// what is queued on each row. rate is that of the fastest mix.
func (p *packer) findCorrected(g *jobGraph, queued []float64, bytes, rate float64, budget *simplex.Budget) []pairing {
	// A link with more backlog than the new work will take sets the makespan by itself, and
	// would leave the mix free to be slow elsewhere. So count it as just full when the typical link is.
	level := g.typical(queued, g.loadOf(p.fastest.mix)) + bytes/rate
	committed := make([]float64, len(queued))
	for row, seconds := range queued {
		committed[row] = min(seconds, level)
	}
	if g.large() {
		mix := slices.Clone(p.fastest.mix)
		tend(g, mix, committed, bytes, p.thrifty.perMoney, budget)
		return mix
	}
	for row, capacity := range g.limits.capacity {
		committed[row] = committed[row] * capacity * g.limits.unit / bytes
	}
	mix := pairUp(g, newPackProgram(g, committed, g.within(p.fastest.mix), treesOf(p.fastest.mix, p.corrected)).solve(budget))
	if budget.Spent() { // cut short, it may be worse than what was there
		for _, other := range [][]pairing{p.fastest.mix, p.corrected} {
			if g.holdsAll(other) && g.finishTime(other, queued, bytes) < g.finishTime(mix, queued, bytes) {
				mix = other
			}
		}
	}
	p.corrected = mix
	return mix
}

// finishTime returns when the last link that a mix uses has sent its share of bytes.
func (g *jobGraph) finishTime(mix []pairing, queued []float64, bytes float64) (last float64) {
	for row, load := range g.loadOf(mix) {
		if load > 0 {
			last = max(last, queued[row]+load*bytes/(g.limits.capacity[row]*g.limits.unit))
		}
	}
	return last
}

func (g *jobGraph) holdsAll(mix []pairing) bool {
	return len(mix) > 0 && !slices.ContainsFunc(mix, func(p pairing) bool {
		return !g.holds(&p.halves[reducing]) || !g.holds(&p.halves[spreading])
	})
}

// treesOf lists the distinct trees of some mixes.
func treesOf(mixes ...[]pairing) []half {
	var trees []half
	seen := make(map[half]bool)
	for _, pair := range slices.Concat(mixes...) {
		for _, h := range pair.halves {
			if !seen[h] {
				seen[h] = true
				trees = append(trees, h)
			}
		}
	}
	return trees
}

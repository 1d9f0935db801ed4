package planner

import (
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

	// The fastest mix on empty links, and the graph that it was found for.
	graph     *jobGraph
	fastest   []pairing
	converged bool

	corrected []pairing // the latest mix that allowed for backlog
}

func (p *packer) plan(net *network, job mesh.JobWork, w work, budget simplex.Budget) mesh.Packing {
	g := newJobGraph(net, p.sites)
	correct := job.Unassigned > 0 && g.nodes() > 1 && slices.Max(w.tree) > 0
	if !p.converged || !g.resembles(p.graph) {
		share := budget
		if correct {
			share /= 2
		}
		budget -= share
		p.findFastest(g, &share)
		budget += share
	}
	mix, rate := p.fastest, g.rateOf(p.fastest)
	if correct {
		bytes := min(max(float64(job.Unassigned), minHorizon*rate), maxHorizon*rate)
		mix = p.findCorrected(g, g.queued(net, w.tree), bytes, rate, &budget)
	}
	if p.ring == nil || (job.Outstanding == 0 && !w.collective) { // a step keeps its order
		p.ring = orderRing(net, p.sites, p.ring)
	}
	return mesh.Packing{
		Sites:   p.sites,
		Ring:    p.ring,
		Trees:   g.publish(mix, net.sites),
		Rate:    rate,
		Latency: time.Duration(g.latencyOf(mix) * float64(time.Second)),
	}
}

// resembles reports whether a mix that is best for old is as good for g.
func (g *jobGraph) resembles(old *jobGraph) bool {
	return slices.EqualFunc(g.routes, old.routes, slices.Equal) && slices.EqualFunc(g.limits.rowsOf, old.limits.rowsOf, slices.Equal) &&
		slices.EqualFunc(g.limits.capacity, old.limits.capacity, func(a, b float64) bool {
			return math.Abs(a*g.limits.unit/(b*old.limits.unit)-1) < repackDrift
		}) &&
		slices.EqualFunc(g.delay, old.delay, func(a, b float64) bool { return math.Abs(a-b) < hopDelay/4 })
}

func (p *packer) findFastest(g *jobGraph, budget *simplex.Budget) {
	p.graph, p.converged = g, true
	if g.nodes() == 1 {
		p.fastest = pairUp(g, nil)
		return
	}
	if g.nodes() > mostForSimplex {
		p.fastest = replant(g, p.fastest)
		p.converged = tend(g, p.fastest, nil, 1, budget)
		return
	}
	p.fastest = pairUp(g, newPackProgram(g, nil, p.warmTrees()).solve(budget))
	p.converged = !budget.Spent()
}

// queued returns the seconds for which each row is already spoken for, given
// the backlog in bytes by link.
func (g *jobGraph) queued(net *network, backlog []float64) []float64 {
	lim := &g.limits
	queued, width, delayed := make([]float64, len(lim.capacity)), make([]float64, len(lim.capacity)), make([]float64, len(lim.capacity))
	for l := range lim.rowsOf {
		lim.addLoad(queued, route{l}, backlog[l])
		lim.addLoad(width, route{l}, net.capacity[l])
		lim.addLoad(delayed, route{l}, net.capacity[l]*net.delay[l])
	}
	for row, capacity := range lim.capacity { // an uplink has the mean delay of its links
		queued[row] = queued[row]/(capacity*lim.unit) + delayWeight*delayed[row]/width[row]
	}
	return queued
}

// typical returns the backlog of the median link, or of the median uplink if that is more.
func (g *jobGraph) typical(queued []float64) (seconds float64) {
	for _, kind := range [][]float64{queued[:g.limits.links], queued[g.limits.links:]} {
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
	level := g.typical(queued) + bytes/rate
	committed := make([]float64, len(queued))
	for row, seconds := range queued {
		committed[row] = min(seconds, level)
	}
	if g.nodes() > mostForSimplex {
		mix := slices.Clone(p.fastest)
		tend(g, mix, committed, bytes, budget)
		return mix
	}
	for row, capacity := range g.limits.capacity {
		committed[row] = committed[row] * capacity * g.limits.unit / bytes
	}
	mix := pairUp(g, newPackProgram(g, committed, p.warmTrees()).solve(budget))
	if budget.Spent() { // cut short, it may be worse than what was there
		for _, other := range [][]pairing{p.fastest, p.corrected} {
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

// warmTrees lists the distinct trees of the latest mixes.
func (p *packer) warmTrees() []half {
	var trees []half
	seen := make(map[half]bool)
	for _, pair := range slices.Concat(p.fastest, p.corrected) {
		for _, h := range pair.halves {
			if !seen[h] {
				seen[h] = true
				trees = append(trees, h)
			}
		}
	}
	return trees
}

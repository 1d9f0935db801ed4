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
	ring  ringSearch
	step  stepSize

	// The fastest mix on empty links, and the graph that it was found for.
	graph     *jobGraph
	fastest   []pairing
	prices    []float64 // by row
	converged bool

	corrected []pairing // the latest mix that allowed for backlog
}

func (p *packer) plan(net *network, job mesh.JobWork, w work, budget simplex.Budget) mesh.Packing {
	g := newJobGraph(net, p.sites)
	p.step.note(float64(job.Outstanding))
	g.haste = p.step.haste()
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
	p.step.rate = max(rate, 1)
	if correct {
		bytes := min(max(float64(job.Unassigned), minHorizon*rate), maxHorizon*rate)
		mix = p.findCorrected(g, g.queued(net, w.tree), bytes, rate, &budget)
	}
	return mesh.Packing{
		Sites:   p.sites,
		Ring:    p.ring.update(net, p.sites, job.Outstanding == 0 && !w.collective, budget/2),
		Trees:   g.publish(mix, net.sites),
		Rate:    rate,
		Latency: time.Duration(g.latencyOf(mix) * float64(time.Second)),
	}
}

// resembles reports whether a mix that is best for old is as good for g.
func (g *jobGraph) resembles(old *jobGraph) bool {
	return math.Abs(g.haste-old.haste) < hasteDrift &&
		slices.EqualFunc(g.routes, old.routes, slices.Equal) &&
		slices.EqualFunc(g.limits.rowsOf, old.limits.rowsOf, slices.Equal) &&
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
	program := newPackProgram(g, nil, p.warmTrees())
	p.fastest = pairUp(g, program.solve(budget))
	p.converged = !budget.Spent()
	p.prices = make([]float64, len(g.limits.capacity))
	for row := range p.prices {
		p.prices[row] = program.lp.Price(row)
	}
}

// queued returns the seconds for which each row is already spoken for, given
// the backlog in bytes by link.
func (g *jobGraph) queued(net *network, backlog []float64) []float64 {
	queued := make([]float64, len(g.limits.capacity))
	for l, rows := range g.limits.rowsOf {
		for _, row := range rows {
			queued[row] += backlog[l] / (g.limits.capacity[row] * g.limits.unit)
		}
		if rows != nil {
			queued[rows[0]] += delayWeight * net.delay[l]
		}
	}
	return queued
}

// findCorrected returns the mix that finishes bytes of work soonest, after
// what is queued on each row. rate is that of the fastest mix.
func (p *packer) findCorrected(g *jobGraph, queued []float64, bytes, rate float64, budget *simplex.Budget) []pairing {
	// A link with more backlog than the new work will take sets the makespan
	// by itself, and would leave the mix free to be slow elsewhere. So count
	// it as just full, and raise that level if the mix has to use it after all.
	level := p.waterLevel(g, queued, bytes/rate)
	const maxRounds = 3
	for round := 1; ; round++ {
		committed := make([]float64, len(queued))
		for row, seconds := range queued {
			committed[row] = min(seconds, level) * g.limits.capacity[row] * g.limits.unit / bytes
		}
		mix := pairUp(g, newPackProgram(g, committed, p.warmTrees()).solve(budget))
		finish := g.finishTime(mix, queued, bytes)
		if budget.Spent() { // cut short, it may be worse than what was there
			for _, other := range [][]pairing{p.fastest, p.corrected} {
				if g.holdsAll(other) && g.finishTime(other, queued, bytes) < finish {
					mix, finish = other, g.finishTime(other, queued, bytes)
				}
			}
		}
		p.corrected = mix
		clipped := g.finishTime(mix, clip(queued, level), bytes)
		if round == maxRounds || budget.Spent() || finish <= clipped*1.02 {
			return mix
		}
		level = clipped
	}
}

// waterLevel returns a lower bound on when new work that takes the given
// seconds on empty links can finish: when the links, valued at the fastest
// mix's prices, have had that much time free.
func (p *packer) waterLevel(g *jobGraph, queued []float64, seconds float64) float64 {
	low, high := seconds, seconds+slices.Max(queued)
	for range 40 {
		level, surplus := (low+high)/2, 0.0
		for row, price := range p.prices {
			surplus += price * g.limits.capacity[row] * (max(0, level-queued[row]) - seconds)
		}
		if surplus < 0 {
			low = level
		} else {
			high = level
		}
	}
	return high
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

func clip(values []float64, limit float64) []float64 {
	clipped := make([]float64, len(values))
	for i, v := range values {
		clipped[i] = min(v, limit)
	}
	return clipped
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

package planner

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// The step model runs one all-reduce slice by slice, with the real planner in
// the loop, so that choices can be judged by when the step ends. Lanes are
// ideal: a link sends whenever it has work. Site 0 assigns slices and plans.
const (
	modelGradient = 3e9
	modelSlices   = 5400 // 56 kB each, at a tenth of full size
	modelTick     = 0.001
	reportEvery   = 50 // ticks
	planEvery     = 100
)

// linkOrder ranks the edges that wait for a link; the least goes first.
type linkOrder func(e *sliceEdge) float64

func oldestFirst(e *sliceEdge) float64  { return float64(e.slice.index) }
func arrivalOrder(e *sliceEdge) float64 { return e.ready }
func mostHopsFirst(e *sliceEdge) float64 {
	return float64(e.slice.index) - modelSlices*float64(e.hopsLeft)
}
func reduceFirst(e *sliceEdge) float64 {
	return float64(e.slice.index) + modelSlices*float64(e.phase)
}

// byDeadline takes the oldest slice first, but counts an edge as older by the
// given seconds of slices for each hop that must follow it.
func byDeadline(perHop float64) linkOrder {
	return func(e *sliceEdge) float64 {
		return float64(e.slice.index) - perHop*modelSlices/2*float64(e.hopsLeft)
	}
}

type stepSettings struct {
	window     float64 // seconds of work assigned and not yet back at site 0
	order      linkOrder
	noise      float64 // in capacity readings
	swingEvery float64 // mean seconds between one link's swings; 0 for none
	repairs    bool    // a slice that loses a packet waits a round trip
	// overflow, if positive, lets a link with nothing to send carry edges that
	// would wait this many seconds longer for their own, by way of its far site.
	overflow float64
	openLoop bool // backlogs are not reported
}

type slice struct {
	index   int
	tree    mesh.Tree
	waiting []int // by site: children yet to be heard from, and the assignment
}

type sliceEdge struct {
	slice       *slice
	from, to    int
	relayed     bool
	phase       phase
	hopsLeft    int
	ready, rank float64
}

type edgeQueue []*sliceEdge

func (q edgeQueue) Len() int           { return len(q) }
func (q edgeQueue) Less(i, j int) bool { return q[i].rank < q[j].rank }
func (q edgeQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *edgeQueue) Push(e any)        { *q = append(*q, e.(*sliceEdge)) }
func (q *edgeQueue) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

type modelLink struct {
	queue    edgeQueue
	credit   float64
	backlog  int       // slices that the sender knows of
	capacity []float64 // by tick
	bias     float64   // of its readings
}

type stepModel struct {
	stepSettings
	peak, heard mesh.Table
	rng         *rand.Rand
	links       [][]modelLink
	planner     *Planner
	packing     mesh.Packing
	deficit     []float64 // by tree, for weighted round robin
	events      map[int][]func()

	tick, assigned, returned, delivered int
}

// runStep returns how long a step takes, and its floor: the time that the
// best mix needs on the same links' mean capacities with no delay.
func runStep(peak mesh.Table, seed uint64, settings stepSettings) (took, floor float64) {
	n := len(peak)
	m := &stepModel{
		stepSettings: settings, peak: peak, heard: cloneTable(peak), rng: rand.New(rand.NewPCG(seed, 1)),
		planner: New(Config{Sites: n, JobSites: mesh.Below(n)}), events: make(map[int][]func()),
	}
	m.drawCapacities(rand.New(rand.NewPCG(seed, 0)))
	for ; m.delivered < modelSlices*n; m.tick++ {
		if m.tick%reportEvery == 0 {
			m.report()
		}
		if m.tick%planEvery == 0 {
			m.plan()
		}
		m.assign()
		for _, event := range m.events[m.tick] {
			event()
		}
		delete(m.events, m.tick)
		eachLink(peak, m.send)
	}
	return float64(m.tick) * modelTick, m.floor()
}

func (m *stepModel) drawCapacities(rng *rand.Rand) {
	const longestStep = 20_000 // ticks
	for range m.peak {
		m.links = append(m.links, make([]modelLink, len(m.peak)))
	}
	eachLink(m.peak, func(from, to int, peak *mesh.Link) {
		link, share := &m.links[from][to], swing(rng)
		link.bias, link.capacity = noisy(rng, 1, m.noise/2), make([]float64, longestStep)
		for tick := range link.capacity {
			if m.swingEvery > 0 && rng.Float64() < modelTick/m.swingEvery {
				share = swing(rng)
			}
			link.capacity[tick] = peak.Capacity * share
		}
		m.heard[from].Links[to].Capacity = noisy(m.rng, link.capacity[0]*link.bias, m.noise/2)
	})
}

func (m *stepModel) after(delay float64, event func()) {
	tick := m.tick + 1 + int(delay/modelTick)
	m.events[tick] = append(m.events[tick], event)
}

// delay returns the one-way delay of a control message; sites with no link
// between them are taken to be two long hops apart.
func (m *stepModel) delay(from, to int) float64 {
	if link := m.peak[from].Links[to]; link.Up || from == to {
		return link.RTT.Seconds() / 2
	}
	return 0.15
}

// report sends each link's backlog, and its capacity a round trip ago, to site 0.
func (m *stepModel) report() {
	eachLink(m.peak, func(from, to int, peak *mesh.Link) {
		link := &m.links[from][to]
		capacity := noisy(m.rng, link.capacity[max(0, m.tick-int(peak.RTT.Milliseconds()))]*link.bias, m.noise/2)
		backlog := uint64(float64(link.backlog) * modelGradient / modelSlices)
		m.after(m.delay(from, 0)+0.05, func() {
			m.heard[from].Links[to].Capacity = capacity
			if !m.openLoop {
				m.heard[from].Work.To[to].Tree = backlog
			}
		})
	})
}

func (m *stepModel) plan() {
	unassigned := uint64(float64(modelSlices-m.assigned) * modelGradient / modelSlices)
	m.heard[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(len(m.peak)), Unassigned: unassigned, Outstanding: 1}}
	packing := m.planner.Plan(epoch.Add(time.Duration(m.tick)*time.Millisecond), m.heard).Packings[0]
	adopt := func() { m.packing, m.deficit = packing, make([]float64, len(packing.Trees)) }
	if m.tick == 0 {
		adopt()
	} else {
		m.after(0.03, adopt)
	}
}

func (m *stepModel) assign() {
	window := int(m.window * m.packing.Rate / modelGradient * modelSlices)
	for ; m.assigned < min(modelSlices, m.returned+window); m.assigned++ {
		next := 0
		for i, tree := range m.packing.Trees {
			m.deficit[i] += tree.Weight
			if m.deficit[i] > m.deficit[next] {
				next = i
			}
		}
		m.deficit[next]--
		s := &slice{index: m.assigned, tree: m.packing.Trees[next], waiting: make([]int, len(m.peak))}
		for site, parent := range s.tree.Reduce {
			s.waiting[site]++
			if int(parent) != site {
				s.waiting[parent]++
			}
			delay := m.delay(0, site)
			if m.tick == 0 {
				delay = 0 // the first window is agreed before the step
			}
			m.after(delay, func() { m.learn(s, site) })
		}
	}
}

func (m *stepModel) learn(s *slice, site int) {
	for _, edge := range edgesOf(s.tree) {
		if int(edge[0]) == site {
			m.links[site][edge[1]].backlog++
		}
	}
	m.gather(s, site)
}

func (m *stepModel) gather(s *slice, site int) {
	s.waiting[site]--
	if s.waiting[site] > 0 {
		return
	}
	if site == int(s.tree.Root) {
		m.deliver(s, site)
		return
	}
	hops := hopsBelow(s.tree, s.tree.Root)
	for at := s.tree.Reduce[site]; at != s.tree.Root; at = s.tree.Reduce[at] {
		hops++
	}
	m.enqueue(&sliceEdge{slice: s, from: site, to: int(s.tree.Reduce[site]), phase: reducing, hopsLeft: hops})
}

func (m *stepModel) deliver(s *slice, site int) {
	m.delivered++
	if site == 0 {
		m.returned++
	}
	for child, parent := range s.tree.Spread {
		if int(parent) == site && child != site {
			m.enqueue(&sliceEdge{slice: s, from: site, to: child, phase: spreading, hopsLeft: hopsBelow(s.tree, mesh.Site(child))})
		}
	}
}

func hopsBelow(tree mesh.Tree, site mesh.Site) (hops int) {
	for child, parent := range tree.Spread {
		if parent == site && mesh.Site(child) != site {
			hops = max(hops, 1+hopsBelow(tree, mesh.Site(child)))
		}
	}
	return hops
}

func (m *stepModel) enqueue(e *sliceEdge) {
	e.ready = float64(m.tick)
	e.rank = m.order(e)
	heap.Push(&m.links[e.from][e.to].queue, e)
}

func (m *stepModel) send(from, to int, peak *mesh.Link) {
	const packetsPerSlice = 40
	link := &m.links[from][to]
	link.credit += link.capacity[m.tick] * modelTick / modelGradient * modelSlices
	for ; link.credit >= 1 && (len(link.queue) > 0 || m.borrow(from, to)); link.credit-- {
		e, delay := heap.Pop(&link.queue).(*sliceEdge), peak.RTT.Seconds()/2+0.005
		link.backlog--
		if m.repairs && m.rng.Float64() > math.Pow(1-peak.Loss, packetsPerSlice) {
			delay += peak.RTT.Seconds()
		}
		switch {
		case e.to != to:
			m.after(delay, func() {
				e.from = to
				m.links[to][e.to].backlog++
				m.enqueue(e)
			})
		case e.phase == reducing:
			m.after(delay, func() { m.gather(e.slice, to) })
		default:
			m.after(delay, func() { m.deliver(e.slice, to) })
		}
	}
	link.credit = min(link.credit, 1)
}

// borrow moves an edge from a long queue to the idle link from a site to mid.
// It knows every queue as it is now, so it shows the most that this can gain.
func (m *stepModel) borrow(from, mid int) bool {
	if m.overflow == 0 {
		return false
	}
	wait := func(from, to int) float64 {
		return float64(len(m.links[from][to].queue))*modelGradient/modelSlices/m.heard[from].Links[to].Capacity + m.delay(from, to)
	}
	for to := range m.peak {
		own, idle := &m.links[from][to], &m.links[from][mid]
		if len(own.queue) > 0 && !own.queue[0].relayed && m.peak[mid].Links[to].Up && wait(from, to) > m.delay(from, mid)+wait(mid, to)+m.overflow {
			e := heap.Pop(&own.queue).(*sliceEdge)
			e.relayed = true
			heap.Push(&idle.queue, e)
			own.backlog--
			idle.backlog++
			return true
		}
	}
	return false
}

func (m *stepModel) floor() float64 {
	floor := float64(m.tick) * modelTick
	for range 2 {
		mean, ticks := cloneTable(m.peak), int(floor/modelTick)
		eachLink(mean, func(from, to int, link *mesh.Link) {
			link.Capacity = 0
			for _, capacity := range m.links[from][to].capacity[:ticks] {
				link.Capacity += capacity / float64(ticks)
			}
		})
		net := newEstimator(len(mean)).update(epoch, mean)
		g, budget := newJobGraph(net, mesh.Below(len(mean)), nil, 0), planBudget(mesh.MaxSites)
		clear(g.delay)
		floor = modelGradient / g.rateOf(pairUp(g, newPackProgram(g, nil, thrift{}, nil).solve(&budget)))
	}
	return floor
}

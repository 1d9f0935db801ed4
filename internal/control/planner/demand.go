package planner

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// demandDecay is the fastest that a pair's demand may fall. Backlogs near
	// their end are small and stale, and their ratios swing wildly; this
	// freezes the ratios once about so much work is left.
	demandDecay = 2 * time.Second
	// demandGrace is how long a pair with nothing to send keeps its share while
	// others are busy: sites start, and are heard of, at different times.
	demandGrace = time.Second
	// burstGap is the silence that ends a burst.
	burstGap = 400 * time.Millisecond
	// A backlog that the direct link clears within trivialWork gains nothing
	// from a detour, and must not displace the memory of a real burst.
	trivialWork = 20 * time.Millisecond
	// leastDemand is the smallest share of the largest demand that is planned
	// for, so that every pair gets a usable rate.
	leastDemand = 1e-3
)

// work is the reported backlog in bytes, by pair. Pairs are indexed like links.
type work struct {
	stream, routed []float64
	tree           []float64 // by the link that will carry it
	collective     bool      // some site has routed collective edges to send
	substantial    bool      // some pair has enough to send that routes matter
}

// readWork is given the paths that hosts have for each pair's edges, in each job that is at work there.
func readWork(net *network, rows mesh.Table, edges func(from, to mesh.Site) [][]mesh.Path) work {
	pairs := len(net.up)
	w := work{stream: make([]float64, pairs), routed: make([]float64, pairs), tree: make([]float64, pairs)}
	for from, row := range rows {
		for to, backlog := range row.Work.To {
			pair := net.link(from, to)
			w.stream[pair], w.routed[pair] = float64(backlog.Stream), float64(backlog.Routed)
			w.collective = w.collective || backlog.Routed > 0
			if backlog.Tree > 0 {
				jobs := edges(mesh.Site(from), mesh.Site(to))
				for _, paths := range jobs {
					w.addEdge(net, from, to, float64(backlog.Tree)/float64(len(jobs)), paths)
				}
			}
			w.substantial = w.substantial || needsRoute(row.Links[to], w.stream[pair]+w.routed[pair])
		}
	}
	return w
}

// addEdge puts the backlog of a tree's edge on the links that will carry it.
func (w *work) addEdge(net *network, from, to int, bytes float64, paths []mesh.Path) {
	var routes []flow
	for _, p := range paths {
		if r := net.routeVia(from, p.Via, to); net.works(r) {
			routes = append(routes, flow{route: r, rate: p.Rate})
		}
	}
	switch pair := net.link(from, to); {
	case len(routes) > 0:
	case net.up[pair]:
		routes = []flow{{route: route{pair}, rate: 1}}
	default: // it needs a route, as a stream would
		w.routed[pair] += bytes
		shortest := net.shortestFrom(from, net.slowness())
		routes = []flow{{route: shortest.routeTo(to), rate: 1}}
	}
	total := totals(routes, 1)[0]
	for _, f := range routes {
		for _, l := range f.route {
			w.tree[l] += bytes * (f.rate / total)
		}
	}
}

// needsRoute reports whether a backlog is more than a pair's direct link takes
// in its stride. A fast writer with a small buffer shows little backlog, but
// keeps the link busy.
func needsRoute(direct mesh.Link, backlog float64) bool {
	if !direct.Up {
		return backlog > mesh.AssumedCapacity*trivialWork.Seconds()
	}
	busy := direct.Full || direct.Rate > direct.Capacity/2
	return backlog > direct.Capacity*trivialWork.Seconds() || (busy && backlog > 0)
}

// demand is one pair's work. Only the ratios between demands matter.
type demand struct {
	from, to int
	bytes    float64
	// elastic is set if the pair gains by finishing before the others, as
	// streams do and the edges of a ring do not.
	elastic bool
}

// demandTracker turns backlogs that come and go into a steady pattern: that of
// the present burst while it lasts, and that of the last one in between.
type demandTracker struct {
	sites    int
	pairs    []pairDemand
	busy     bool
	guessing bool // the pattern is a ring that no one has asked for
	lastBusy time.Time
}

type pairDemand struct {
	stream, routed         float64 // as planned for
	peakStream, peakRouted float64 // in the latest burst
	lastBusy               time.Time
}

func newDemandTracker(sites int) *demandTracker {
	return &demandTracker{sites: sites, pairs: make([]pairDemand, sites*sites), guessing: true}
}

// update returns the demands to plan for, by ascending pair. rings are the
// orders that jobs will use next; the first, if any, is the guess before any burst.
func (t *demandTracker) update(now time.Time, w work, rings [][]mesh.Site) []demand {
	switch {
	case w.substantial:
		if !t.busy {
			t.beginBurst(now, w)
		}
		t.track(now, w)
	case !t.busy || now.Sub(t.lastBusy) >= burstGap:
		t.busy = false
		t.recall(rings)
	}
	return t.demands()
}

// beginBurst expects the remembered pattern, until each pair shows otherwise.
func (t *demandTracker) beginBurst(now time.Time, w work) {
	// A guessed ring has no size of its own; the first report gives it one.
	size := slices.Max(w.routed)
	for i := range t.pairs {
		p := &t.pairs[i]
		if t.guessing {
			p.routed *= size
		}
		p.peakStream, p.peakRouted, p.lastBusy = 0, 0, now
	}
	t.busy, t.guessing, t.lastBusy = true, false, now
}

func (t *demandTracker) track(now time.Time, w work) {
	decay := math.Exp(-max(0, now.Sub(t.lastBusy).Seconds()) / demandDecay.Seconds())
	t.lastBusy = now
	for i := range t.pairs {
		p := &t.pairs[i]
		p.stream, p.routed = max(w.stream[i], p.stream*decay), max(w.routed[i], p.routed*decay)
		// Peaks fade too, though slowly, so that a burst of hours is
		// remembered by its last minute.
		fade := math.Pow(decay, 1.0/30)
		p.peakStream, p.peakRouted = max(w.stream[i], p.peakStream*fade), max(w.routed[i], p.peakRouted*fade)
		if w.stream[i]+w.routed[i] > 0 {
			p.lastBusy = now
		} else if now.Sub(p.lastBusy) > demandGrace {
			p.stream, p.routed = 0, 0
		}
	}
}

// recall sets the pattern to the last burst's, with a ring in its newest order.
func (t *demandTracker) recall(rings [][]mesh.Site) {
	for i := range t.pairs {
		p := &t.pairs[i]
		p.stream, p.routed = p.peakStream, p.peakRouted
	}
	if t.guessing {
		t.setRing(rings[0], 1)
		return
	}
	sites, bytes := t.rememberedRing()
	for _, ring := range rings {
		if sites != 0 && mesh.SetOf(ring...) == sites {
			t.setRing(ring, bytes)
		}
	}
}

// rememberedRing returns the sites of the last burst's routed edges and the
// largest edge, if each of those sites sent to one other and heard from one.
func (t *demandTracker) rememberedRing() (sites mesh.SiteSet, bytes float64) {
	for _, p := range t.pairs {
		bytes = max(bytes, p.peakRouted)
	}
	var senders, receivers mesh.SiteSet
	for i, p := range t.pairs {
		if p.peakRouted <= bytes/20 {
			continue
		}
		from, to := mesh.Site(i/t.sites), mesh.Site(i%t.sites)
		if senders.Has(from) || receivers.Has(to) {
			return 0, 0
		}
		senders, receivers = senders.With(from), receivers.With(to)
	}
	if senders != receivers {
		return 0, 0
	}
	return senders, bytes
}

func (t *demandTracker) setRing(ring []mesh.Site, bytes float64) {
	for i := range t.pairs {
		t.pairs[i].routed = 0
	}
	for _, d := range ringDemands(ring) {
		t.pairs[d.from*t.sites+d.to].routed = bytes
	}
}

func (t *demandTracker) demands() []demand {
	var demands []demand
	largest := 0.0
	for i, p := range t.pairs {
		if bytes := p.stream + p.routed; bytes > 0 {
			demands = append(demands, demand{from: i / t.sites, to: i % t.sites, bytes: bytes, elastic: p.stream > p.routed})
			largest = max(largest, bytes)
		}
	}
	for i := range demands {
		demands[i].bytes = max(demands[i].bytes/largest, leastDemand)
	}
	return demands
}

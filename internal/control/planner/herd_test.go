package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Three senders with slow direct links covet the same two detours.
const (
	herdSenders                 = 3
	herdEast, herdWest, herdDst = 3, 4, 5
	herdBytes                   = 5e9 // each, in a burst
)

func herdTable() mesh.Table {
	table := newTable(6)
	for s := range herdSenders {
		connect(table, s, herdDst, 1, 150)
		connect(table, s, herdEast, 10, 50)
		connect(table, s, herdWest, 10, 50)
	}
	connect(table, herdEast, herdDst, 5, 80)
	connect(table, herdWest, herdDst, 4.5, 90)
	return table
}

// herdRates shares each way into the destination among the busy senders in
// proportion to their planned rates. It is indexed by sender, then last site.
func herdRates(truth mesh.Table, plan *mesh.Plan) (rates [herdSenders][herdDst]float64) {
	var claimed [herdDst]float64
	for s := range herdSenders {
		if truth[s].Work.To[herdDst].Stream == 0 {
			continue
		}
		paths := pathsOf(plan, s, herdDst)
		if paths == nil {
			paths = []mesh.Path{{Rate: 1}}
		}
		for _, p := range paths {
			last := hopsOf(mesh.Route{From: mesh.Site(s)}, p)[len(p.Via)][0]
			rates[s][last] += p.Rate
			claimed[last] += p.Rate
		}
	}
	for s := range rates {
		for last, rate := range rates[s] {
			if rate > 0 {
				rates[s][last] *= truth[last].Links[herdDst].Capacity / claimed[last]
			}
		}
	}
	return rates
}

// runHerd is a fluid model of eight bursts, with reports and plans each at
// least half a second late. It returns the mean burst's time over its floor,
// and the share of traffic that changes path in a second.
func runHerd(t *testing.T, greedy, swinging bool) (slowdown, churn float64) {
	const (
		tick, lag, bursts = 0.1, 5, 8
		ticksPerSecond    = 10
	)
	rng, truth := rand.New(rand.NewPCG(1, 1)), herdTable()
	h := newHarness(t, len(truth), mesh.Below(len(truth)))
	naive := newGreedy(len(truth))
	tables, plans := slices.Repeat([]mesh.Table{cloneTable(truth)}, 3*lag), slices.Repeat([]*mesh.Plan{{}}, lag)
	advance := func() [herdSenders][herdDst]float64 {
		if swinging {
			good := len(tables) / (6 * ticksPerSecond) % 2
			truth[herdEast+good].Links[herdDst].Capacity, truth[herdWest-good].Links[herdDst].Capacity = 7*gigabit, 2*gigabit
		}
		rates, report := herdRates(truth, plans[len(plans)-lag]), cloneTable(truth)
		eachLink(report, func(_, _ int, link *mesh.Link) { link.Capacity = noisy(rng, link.Capacity, 0.07) })
		for s := range rates {
			for last, rate := range rates[s] {
				backlog := &truth[s].Work.To[herdDst].Stream
				*backlog -= min(*backlog, uint64(rate*tick))
				report[last].Links[herdDst].Rate += rate
			}
		}
		tables = append(tables, report)
		heard := newTable(len(truth))
		for s := range heard {
			heard[s] = tables[len(tables)-1-lag-s*2%lag][s]
		}
		plan := h.run(heard, 0)
		if greedy {
			plan = naive.plan(h.now, heard)
		}
		plans = append(plans, plan)
		return rates
	}
	busy := func() (senders int) {
		for s := range herdSenders {
			senders += int(min(1, truth[s].Work.To[herdDst].Stream))
		}
		return senders
	}
	samples := 0.0
	for range bursts {
		for range 2 * ticksPerSecond {
			advance()
		}
		for s := range herdSenders {
			truth[s].Work.To[herdDst].Stream = herdBytes
		}
		var this, previous [herdSenders][herdDst]float64
		for ticks := 1; busy() > 0; ticks++ {
			for s, rates := range advance() {
				for last, rate := range rates {
					this[s][last] += rate
				}
			}
			for from := range herdDst {
				slowdown += truth[from].Links[herdDst].Capacity * tick / (herdSenders * herdBytes * bursts)
			}
			if ticks%ticksPerSecond == 0 {
				if ticks > ticksPerSecond && busy() == herdSenders {
					churn, samples = churn+shareMoved(previous, this), samples+1
				}
				previous, this = this, [herdSenders][herdDst]float64{}
			}
		}
	}
	return slowdown, churn / samples
}

func shareMoved(before, after [herdSenders][herdDst]float64) (moved float64) {
	sum := func(values [herdDst]float64) (total float64) {
		for _, v := range values {
			total += v
		}
		return total
	}
	for s := range before {
		for last := range before[s] {
			moved += math.Abs(before[s][last]/sum(before[s])-after[s][last]/sum(after[s])) / 2 / herdSenders
		}
	}
	return moved
}

func TestNoHerding(t *testing.T) {
	slowdown, churn := runHerd(t, false, false)
	t.Logf("steady: %.3f times the floor, churn %.3f/s", slowdown, churn)
	if slowdown > 1.05 || churn > 0.02 {
		t.Error("steady links should be filled with no churn")
	}
	slowdown, churn = runHerd(t, false, true)
	t.Logf("swinging: %.3f times the floor, churn %.3f/s", slowdown, churn)
	if slowdown > 1.05 {
		t.Error("swinging links should be filled")
	}
}

func TestGreedyHerds(t *testing.T) {
	slowdown, churn := runHerd(t, true, false)
	t.Logf("%.3f times the floor, churn %.3f/s", slowdown, churn)
	if slowdown < 1.5 || churn < 0.2 {
		t.Error("the greedy controller should oscillate")
	}
}

func TestEqualDetoursAreSharedByAll(t *testing.T) {
	table := herdTable()
	for s := range herdSenders {
		table[s].Work.To[herdDst].Stream = herdBytes
	}
	plan := newHarness(t, len(table), 0).run(table, time.Second)
	for s := range herdSenders {
		if paths := pathsOf(plan, s, herdDst); len(paths) != 3 {
			t.Errorf("sender %d has paths %v", s, paths)
		}
	}
}

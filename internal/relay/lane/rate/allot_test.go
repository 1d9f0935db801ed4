package rate

import (
	"math"
	"math/rand/v2"
	gotest "testing" // a mode has that name
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Every lead allots by itself. Together they must fill what limits each link, and overfill nothing.
func TestAllotmentsFitBothEndsAndWasteNeither(t *gotest.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := 2 + random.IntN(mesh.MaxSites-1)
		table, waits := mesh.NewTable(n), make([]queues, n)
		for from := range table {
			row := &table[from]
			row.Age, waits[from] = 0, queues{targetQueue, targetQueue}
			if random.IntN(4) > 0 {
				row.Uplink = mesh.Uplink{Out: 1e6 * (1 + 9*random.Float64()), In: 1e6 * (1 + 9*random.Float64())}
			}
			for to := range row.Links {
				row.Links[to] = mesh.Link{Up: to != from, Capacity: 1e6 * (0.2 + 5*random.Float64()), Wait: time.Millisecond}
				row.Work.To[to].Tree = random.Uint64N(1e6)
			}
		}
		rates, sums := make([][mesh.MaxSites]float64, n), make([]mesh.Uplink, n)
		for from := range table {
			rates[from], _ = allot(table, mesh.Site(from), waits)
			for to, l := range table[from].Links {
				if rate := &rates[from][to]; l.Up && (*rate == 0 || *rate > l.Capacity) {
					*rate = l.Capacity
				}
				sums[from].Out, sums[to].In = sums[from].Out+rates[from][to], sums[to].In+rates[from][to]
			}
		}
		for from, row := range table {
			if u := row.Uplink; u.Out > 0 && (sums[from].Out > 1.001*u.Out || sums[from].In > 1.1*u.In) {
				t.Errorf("seed %d: site %d of %d has %.0f, and is allotted %.0f", seed, from, n, u, sums[from])
			}
			for to, l := range row.Links {
				full := func(sum, limit float64) bool { return limit > 0 && sum > 0.9*limit }
				if l.Up && !full(rates[from][to], l.Capacity) && !full(sums[from].Out, row.Uplink.Out) && !full(sums[to].In, table[to].Uplink.In) {
					t.Errorf("seed %d: nothing holds %d>%d to %.0f", seed, from, to, rates[from][to])
				}
			}
		}
	}
}

func TestAnyUplinkThatARowCanHoldGivesRates(t *gotest.T) {
	for _, limit := range []float64{math.SmallestNonzeroFloat32, 1, math.MaxFloat32} {
		table := mesh.NewTable(2)
		for from := range table {
			table[from].Age, table[from].Uplink = 0, mesh.Uplink{Out: limit, In: limit}
			table[from].Links[1-from], table[from].Work.To[1-from].Tree = mesh.Link{Up: true}, math.MaxInt64
		}
		rates, _ := allot(table, 0, make([]queues, 2))
		if rate := rates[1]; !(rate >= 0) || math.IsInf(rate, 0) {
			t.Errorf("a limit of %g gives %v", limit, rate)
		}
	}
}

func TestTenantsOnAnUplinkDoNotSqueezeItToNothing(t *gotest.T) {
	const tick = 40 * time.Millisecond
	var u uplink
	for range 50 {
		u.observe(mesh.Load{Rate: 1e6, Capacity: 3e6, Witnesses: 3, Queue: 30 * time.Millisecond}, tick, false)
	}
	if math.Abs(u.capacity/1e6-1) > 0.1 {
		t.Fatalf("an uplink of 1e6 is taken for %.0f", u.capacity)
	}
	for range 500 { // they take whatever is given up
		u.observe(mesh.Load{Rate: 0.9 * max(u.capacity, 0.5e6), Queue: 50 * time.Millisecond}, tick, false)
		if u.capacity > 0 && u.capacity < 0.4e6 {
			t.Fatalf("it has fallen to %.0f", u.capacity)
		}
	}
	if u.capacity != 0 {
		t.Errorf("the links are still held to %.0f, and cannot claim their share", u.capacity)
	}
}

func TestTenantsOnEveryLinkOfAnIdleSiteAreNoUplink(t *gotest.T) {
	var u uplink
	for range 20 {
		u.observe(mesh.Load{Rate: 2e3, Capacity: 3e6, Witnesses: 5, Queue: 50 * time.Millisecond}, 500*time.Millisecond, false)
		if limit := u.within(0); limit != 0 {
			t.Fatalf("the site is held to the %.0f of its own gossip", limit)
		}
	}
}

// One stream never sends more than the limit, since the idle links keep a part of it.
func TestALimitThatAFaultLeftDoesNotHoldALoneStream(t *gotest.T) {
	const sites, tick, capacity = 16, 40 * time.Millisecond, 50e6
	for _, limit := range []mesh.Uplink{{Out: 1e6}, {In: 1e6}} {
		table, from, to := mesh.NewTable(sites), mesh.Site(0), mesh.Site(1)
		if limit.In > 0 {
			from, to = to, from
		}
		for i := range table {
			table[i].Age = 0
			for far := range table[i].Links {
				table[i].Links[far] = mesh.Link{Up: far != i, Capacity: capacity}
			}
		}
		table[0].Uplink, table[from].Work.To[to].Stream, table[from].Links[to].Wait = limit, 1<<20, tick
		var s Site
		for clock := time.Hour; table[0].Uplink != (mesh.Uplink{}); clock += tick {
			if clock > time.Hour+4*time.Second {
				t.Fatalf("%.0f is still %.0f, though no queue has borne it out", limit, table[0].Uplink)
			}
			rates, _ := allot(table, from, make([]queues, sites))
			table[from].Links[to].Rate = rates[to]
			s.Share(clock, table, 0, mesh.Uplink{}, make([]*Link, sites))
		}
	}
}

func TestLinksThatFallToTheirPartsTogetherShowAnUplink(t *gotest.T) {
	const tick = 40 * time.Millisecond
	for before, want := range map[float64]float64{3e6: 1e6, 1.1e6: 0} {
		var u uplink
		u.observe(mesh.Load{Capacity: before, Witnesses: 3}, tick, false)
		for range 2 { // few frames are complete yet, and the links soon drain the queue
			u.observe(mesh.Load{Rate: 0.3e6, Capacity: 1e6, Witnesses: 3, Queue: 45 * time.Millisecond}, tick, false)
		}
		for range 50 {
			u.observe(mesh.Load{Rate: 1e6, Capacity: 1e6, Witnesses: 3, Queue: 10 * time.Millisecond}, tick, false)
		}
		if got := u.within(0); got != want {
			t.Errorf("links of %v in all tell of %v, want %v", before, got, want)
		}
	}
}

package reduce

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// leaderOf returns the attempt of a leader that has heard these capacities, on links of 10 MB/s that all-reduce at 20.
// A negative one is only the least that its host can carry.
func leaderOf(cfg Config, rates ...float64) *Attempt {
	p := newParty(len(rates), cfg, 1)
	m := p.members[0]
	for from := range m.Access.Table {
		row := &m.Access.Table[from]
		row.Age = 0
		for to := range row.Links {
			row.Links[to] = mesh.Link{Up: from != to, Capacity: 10e6}
		}
		m.job.capacities[mesh.Host{Site: mesh.Site(from)}] = capacity{rate: math.Abs(rates[from]), limited: rates[from] > 0, heard: p.now}
	}
	m.Access.Plan.Offer(p.now, &mesh.Plan{Packings: []mesh.Packing{{Sites: m.job.set, Rate: 20e6}}}, 0)
	return m.job.Begin(p.now, 1, 0, m)
}

func drawTrees(r *rand.Rand, ranks int, starUp bool) *schedule.Trees {
	root := r.IntN(ranks)
	draw := func() []mesh.Site {
		parents, joined := schedule.Star(root, ranks).Reduce, []int{root}
		for _, rank := range r.Perm(ranks) {
			if rank != root {
				parents[rank], joined = mesh.Site(joined[r.IntN(len(joined))]), append(joined, rank)
			}
		}
		return parents
	}
	if starUp {
		return schedule.TreesOf(root, schedule.Star(root, ranks).Reduce, draw())
	}
	return schedule.TreesOf(root, draw(), draw())
}

func TestHostsGetWorkByTheirCapacities(t *testing.T) {
	const free = math.MaxFloat64
	for _, c := range []struct {
		name        string
		rates, most []float64 // most is the times that a host may pass each slice
	}{
		{"one is slow", []float64{0, 4e6, 0, 0, 0, 0}, []float64{free, 1, free, free, free, free}},
		{"all but one are slow", []float64{2e6, 2e6, -20e6, 2e6, 2e6, 2e6}, []float64{1, 1, free, 1, 1, 1}},
		{"one is slower than another", []float64{0, 2e6, 0, 4e6, 0, 0}, []float64{free, 1, free, 1.5, free, free}},
		{"all are full", []float64{3e6, 3e6, 3e6, 3e6, 3e6, 3e6}, slices.Repeat([]float64{10.0 / 6}, 6)},
		{"all are full, and unequal", []float64{2e6, 2e6, 2e6, 4e6, 4e6, 6e6}, []float64{1, 1, 1, 2, 2, 3}},
	} {
		for _, reproducible := range []bool{false, true} {
			const count = 1000
			r, a := rand.New(rand.NewPCG(1, 1)), leaderOf(Config{Reproducible: reproducible}, c.rates...)
			f := a.fitter(a.now, 0, &a.loads)
			var in, out [6]float64
			for range count {
				trees := f.fit(drawTrees(r, 6, reproducible), 1)
				for rank := range 6 {
					if rank != trees.Root {
						out[rank], in[trees.Reduce[rank]] = out[rank]+1, in[trees.Reduce[rank]]+1
						in[rank], out[trees.Spread[rank]] = in[rank]+1, out[trees.Spread[rank]]+1
					}
				}
			}
			for rank, most := range c.most {
				if max(in[rank], out[rank])/count/1.05 > most {
					t.Errorf("%s, reproducible %v: of %d slices, hosts get %v and send %v", c.name, reproducible, count, in, out)
					break
				}
			}
		}
	}
}

func TestHostsThatKeepUpKeepThePlan(t *testing.T) {
	r, a := rand.New(rand.NewPCG(1, 1)), leaderOf(Config{}, 0, 200e6, 0, 150e6)
	f := a.fitter(a.now, 0, &a.loads)
	for range 100 {
		if planned := drawTrees(r, 4, false); f.fit(planned, 1).Hash != planned.Hash {
			t.Fatalf("%v has been changed", planned)
		}
	}
}

func TestFittedTreesSpanAndStarsStayStars(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 300 {
		rates, reproducible := make([]float64, 1+r.IntN(9)), r.IntN(2) == 0
		for rank := range rates {
			rates[rank] = []float64{0, 1, 1e6, 3e6, 1e8}[r.IntN(5)]
		}
		a := leaderOf(Config{Reproducible: reproducible}, rates...)
		for _, row := range a.job.host.access.Table {
			for to := range row.Links {
				row.Links[to].Up, row.Links[to].Capacity = row.Links[to].Up && r.IntN(8) > 0, float64(r.IntN(3))*5e6
			}
		}
		f := a.fitter(a.now, 0, &a.loads)
		for range 30 {
			got := f.fit(drawTrees(r, len(rates), reproducible), float64(r.IntN(3)))
			reader := wire.NewReader(got.Append(nil))
			if schedule.ReadTrees(&reader, len(rates)) == nil || (reproducible && !slices.Equal(got.Reduce, schedule.Star(got.Root, len(rates)).Reduce)) {
				t.Fatalf("with %v, reproducible %v, the trees are %v", rates, reproducible, got)
			}
		}
	}
}

func TestAResultGoesRoundAHostThatIsSpent(t *testing.T) {
	for _, c := range []struct {
		name  string
		rates []float64
		trees *schedule.Trees
		holds func(onward [mesh.MaxSites]mesh.SiteSet) bool
	}{
		{"the next hop", []float64{0, 1e6, 0, 0}, schedule.Chain(0, []int{0, 1, 2, 3}),
			func(onward [mesh.MaxSites]mesh.SiteSet) bool { return onward[1] == mesh.SetOf(1) }},
		{"the holder", []float64{1e6, 0, 0, 0}, schedule.Star(0, 4),
			func(onward [mesh.MaxSites]mesh.SiteSet) bool { return slices.Contains(onward[:], mesh.SetOf(1, 2, 3)) }},
	} {
		a := leaderOf(Config{}, c.rates...)
		a.job.planned = true
		onward := (&Op{attempt: a}).divide(a.now, &slice{owner: anyRoot, trees: c.trees, modes: a.job.plannedModes(), onward: mesh.Below(4)})
		if !c.holds(onward) {
			t.Errorf("when that is %s, it goes on as %b", c.name, onward[:4])
		}
	}
}

func TestOnlyAHostsLatestWordCountsAndNotForEver(t *testing.T) {
	a, from := leaderOf(Config{}, 0, 0, 0), mesh.Host{Site: 2}
	for _, said := range []struct{ view, serial, rate, want uint64 }{{1, 2, 5e6, 5e6}, {1, 1, 7e6, 5e6}, {2, 1, 3e6, 3e6}} {
		m := Message{Kind: kindCapacity, Name: Name{View: said.view}, Body: wire.AppendBool(wire.AppendBool(wire.AppendNumbers(nil, said.serial, said.rate), true), false)}
		if !a.job.Admit(a.now, from, &m) || a.column(a.now, 0).slowest != float64(said.want) {
			t.Errorf("after %+v, it believes %v", said, a.column(a.now, 0).slowest)
		}
	}
	if a.job.Admit(a.now, from, &Message{Kind: kindCapacity}) {
		t.Error("it admits a word with no figure")
	}
	if a.column(a.now.Add(capacityLife+time.Second), 0).limited != 0 {
		t.Error("it believes a host that has long said nothing")
	}
}

func TestAMeasureThatIsFarTooLowDoesNotCloseTheWindow(t *testing.T) {
	a, src := leaderOf(Config{}, 0, 100, 0), make([]byte, 8<<20)
	o := a.Add(Request{Spec: Spec{Kind: AllReduce, Type: tensor.I32, Size: len(src)}, Dst: make([]byte, len(src)), Src: NewInput(src)})
	o.Start(a.now)
	a.Advance(a.now)
	a.Advance(a.now.Add(time.Second))
	if whole := 20e6 * lookahead.Seconds(); float64(o.work(0, o.assigned)) < whole/4 {
		t.Errorf("it has given out %d bytes, where the links take %.0f", o.work(0, o.assigned), whole)
	}
}

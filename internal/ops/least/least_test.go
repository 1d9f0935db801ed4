package least

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func near(got, want float64) bool { return got == want || math.Abs(got/want-1) < 0.003 }

// mesh joins sites both ways by links of one rate, with no delay.
func mesh(rate float64, names ...string) (n Network) {
	for from, name := range names {
		n.Sites = append(n.Sites, Site{Name: name})
		for to := range names {
			if to != from {
				n.Links = append(n.Links, Link{From: from, To: to, Rate: rate})
			}
		}
	}
	return n
}

func TestEachPartOfTheHardwareCanBind(t *testing.T) {
	pair, all := AllReduce{Sites: []int{0, 1}, Bytes: 60}, AllReduce{Sites: []int{0, 1, 2}, Bytes: 60}
	for _, c := range []struct {
		name    string
		work    Work
		change  func(*Network)
		seconds float64
		kind    string
	}{
		{"links", all, func(*Network) {}, 4, "link"},
		{"a site outside the job carries half", pair, func(*Network) {}, 3, "link"},
		{"but only what its relays can", pair, func(n *Network) { n.Sites[2].Relays = []Machine{{Card: 4}} }, 5, "link"},
		{"and nothing if they are down", pair, func(n *Network) { n.Sites[2].Relays = []Machine{{Down: true}} }, 6, "link"},
		{"its hosts do not matter", pair, func(n *Network) { n.Sites[2].Hosts = []Machine{{Down: true}} }, 3, "link"},
		{"an uplink", all, func(n *Network) { n.Sites[0].In = 5 }, 12, "uplink"},
		{"relays pass both ways", all, func(n *Network) { n.Sites[0].Relays = []Machine{{Card: 4}, {Kernel: 12}} }, 12, "relays"},
		{"hosts' cards", all, func(n *Network) { n.Sites[0].Hosts = []Machine{{Card: 2}, {Card: 3}} }, 12, "hosts"},
		{"hosts' kernels", all, func(n *Network) { n.Sites[0].Hosts = []Machine{{Kernel: 2}, {Kernel: 3}} }, 24, "hosts"},
		{"a slow host's shards", all, func(n *Network) { n.Sites[0].Hosts = []Machine{{Owns: 0.5}, {Card: 3, Owns: 0.5}} }, 10, "host"},
		{"which may be dealt to another", all, func(n *Network) { n.Sites[0].Hosts = []Machine{{}, {Card: 3}} }, 4, "link"},
		{"a bottleneck", all, func(n *Network) { n.Bottlenecks = []Bottleneck{{"haul", 6, []int{1, 3}}} }, 10, "bottleneck"},
		{"a late site", AllReduce{Sites: all.Sites, Bytes: 60, LateS: map[int]float64{1: 7}}, func(*Network) {}, 10, "late"},
		{"a dead bottleneck", all, func(n *Network) { n.Bottlenecks = []Bottleneck{{"haul", 0, []int{1, 3}}} }, math.Inf(1), "path"},
		{"a dead host", all, func(n *Network) { n.Sites[0].Hosts = []Machine{{}, {Down: true, Owns: 0.1}} }, math.Inf(1), "host"},
		{"streams", Streams{{0, 1, 60}, {2, 1, 20}}, func(*Network) {}, 4, "link"},
	} {
		n := mesh(10, "a", "b", "c")
		c.change(&n)
		got := Of(n, c.work)
		if !near(got.Seconds, c.seconds) || !slices.ContainsFunc(got.Binding, func(l Limit) bool { return l.Kind == c.kind }) {
			t.Errorf("%s: got %+v, want %g s, bound by %s", c.name, got, c.seconds, c.kind)
		}
	}
}

func TestTheTripIsTheLongestOfTheQuickestWays(t *testing.T) {
	n := mesh(10, "a", "b", "c")
	for i := range n.Links {
		n.Links[i].DelayS = 0.25
	}
	n.Links[0].DelayS = 2
	if got := Of(n, AllReduce{Sites: []int{0, 1}, Bytes: 60}); got.TripS != 0.5 || !near(got.Seconds, 3.5) {
		t.Errorf("got %+v", got)
	}
}

func TestOverNamesAFaultThatMustEndFirst(t *testing.T) {
	got := Over(func(spanS float64) Network {
		n := mesh(10, "a", "b")
		n.Sites[1].Hosts = []Machine{{Owns: 1, Down: spanS <= 30}}
		return n
	}, AllReduce{Sites: []int{0, 1}, Bytes: 60})
	if !near(got.Seconds, 30) || got.Binding[0].Name != "hosts of b" {
		t.Errorf("got %+v", got)
	}
}

// drawn returns a small network with every kind of limit, whose sites form a ring at least, and a job on some of them.
func drawn(r *rand.Rand) (Network, AllReduce) {
	rate := func(chance float64) float64 {
		if r.Float64() >= chance {
			return 0
		}
		return 1 + 9*r.Float64()
	}
	n := mesh(0, []string{"a", "b", "c", "d"}[:3+r.IntN(2)]...)
	shared := Bottleneck{Name: "haul", Rate: rate(1)}
	for i, l := range n.Links {
		n.Links[i].Rate = rate(0.6)
		if l.To == (l.From+1)%len(n.Sites) {
			n.Links[i].Rate = rate(1)
		}
		if r.IntN(5) == 0 {
			shared.Links = append(shared.Links, i)
		}
	}
	n.Bottlenecks = []Bottleneck{shared}
	for i := range n.Sites {
		s := &n.Sites[i]
		s.Out, s.In = rate(0.2), rate(0.2)
		s.Relays, s.Hosts = []Machine{{Card: 3 * rate(0.3), Kernel: 4 * rate(0.2)}}, []Machine{{Card: rate(0.3), Kernel: 2 * rate(0.2)}}
	}
	return n, AllReduce{Sites: r.Perm(len(n.Sites))[:2+r.IntN(len(n.Sites)-1)], Bytes: 1}
}

// twin is the slow way: every tree and every simple path is listed, and the mix is found by
// multiplicative weights, which bracket the answer. It shares nothing with Of.
type twin struct {
	Network
	members []int
	rates   []float64
	ways    map[[2]int][][]int // the limits that each path counts against
}

func newTwin(n Network, members []int) *twin {
	w := &twin{Network: n, members: members, ways: map[[2]int][][]int{}}
	limit := func(rate float64) int {
		w.rates = append(w.rates, map[bool]float64{true: math.Inf(1), false: rate}[rate == 0])
		return len(w.rates) - 1
	}
	type limits struct{ out, in, relayCard, relayKernel, sends, receives, kernel int }
	var sites []limits
	for _, s := range n.Sites {
		relay, host := s.Relays[0], s.Hosts[0]
		sites = append(sites, limits{limit(s.Out), limit(s.In), limit(relay.Card), limit(relay.Kernel), limit(host.Card), limit(host.Card), limit(host.Kernel)})
	}
	haul, firstLink := limit(n.Bottlenecks[0].Rate), len(w.rates)
	for _, l := range n.Links {
		limit(l.Rate)
	}
	var walk func(path, used []int)
	walk = func(path, used []int) {
		at := path[len(path)-1]
		used = slices.Concat(used, []int{sites[at].relayCard, sites[at].relayKernel, sites[at].relayKernel})
		ends := [2]int{path[0], at}
		w.ways[ends] = append(w.ways[ends], slices.Concat(used, []int{sites[at].receives, sites[at].kernel}))
		for i, l := range n.Links {
			if l.From == at && l.Rate > 0 && !slices.Contains(path, l.To) {
				more := slices.Concat(used, []int{sites[at].out, firstLink + i, sites[l.To].in})
				if slices.Contains(n.Bottlenecks[0].Links, i) {
					more = append(more, haul)
				}
				walk(slices.Concat(path, []int{l.To}), more)
			}
		}
	}
	for _, from := range members {
		walk([]int{from}, []int{sites[from].sends, sites[from].kernel})
	}
	return w
}

// trees lists every choice of parents, by place among the members, that leads each to the root.
func (w *twin) trees(root int) (all [][]int) {
	n := len(w.members)
	for code := range int(math.Pow(float64(n), float64(n))) {
		var parents []int
		for range n {
			parents, code = append(parents, code%n), code/n
		}
		rooted := parents[root] == root
		for at := range n {
			for range n {
				at = parents[at]
			}
			rooted = rooted && at == root
		}
		if rooted {
			all = append(all, parents)
		}
	}
	return all
}

// bracket returns times between which the least lies.
func (w *twin) bracket(rounds int) (low, high float64) {
	var trees [][][]int
	for root := range w.members {
		trees = append(trees, w.trees(root))
	}
	busy, price := make([]float64, len(w.rates)), make([]float64, len(w.rates))
	type choice struct {
		cost float64
		used []int
	}
	cheaper := func(a, b choice) choice {
		if a.used == nil || b.cost < a.cost {
			return b
		}
		return a
	}
	for round := range rounds {
		var weights float64
		for i, rate := range w.rates {
			weight := math.Exp((busy[i] - slices.Max(busy)) / max(low, 0.1) * 2 / math.Sqrt(float64(1+round)))
			price[i], weights = weight/rate, weights+weight
		}
		var edges [4][4]choice
		for a, from := range w.members {
			for b, to := range w.members {
				for _, used := range w.ways[[2]int{from, to}] {
					way := choice{used: used}
					for _, i := range used {
						way.cost += price[i]
					}
					if a != b {
						edges[a][b] = cheaper(edges[a][b], way)
					}
				}
			}
		}
		var best choice
		for _, rooted := range trees {
			var reduce, spread choice
			for _, parents := range rooted {
				var up, down choice
				for child, parent := range parents {
					up = choice{up.cost + edges[child][parent].cost, append(up.used, edges[child][parent].used...)}
					down = choice{down.cost + edges[parent][child].cost, append(down.used, edges[parent][child].used...)}
				}
				reduce, spread = cheaper(reduce, up), cheaper(spread, down)
			}
			best = cheaper(best, choice{reduce.cost + spread.cost, slices.Concat(reduce.used, spread.used)})
		}
		for _, i := range best.used {
			busy[i] += 1 / w.rates[i]
		}
		low = max(low, best.cost/weights)
	}
	return low, slices.Max(busy) / float64(rounds)
}

func TestAgreesWithItsSlowTwin(t *testing.T) {
	for seed := range uint64(60) {
		n, job := drawn(rand.New(rand.NewPCG(seed, 0)))
		got := Of(n, job).Seconds
		low, high := newTwin(n, job.Sites).bracket(2000)
		if got < low*(1-2*precision) || got > high*(1+2*precision) || high > 1.06*low {
			t.Errorf("seed %d: %.4f s, where the twin finds %.4f to %.4f", seed, got, low, high)
		}
	}
}

// The shares are a proof: whatever else is bought, the time falls no further than they say.
func TestOnlyWhatBindsIsWorthBuying(t *testing.T) {
	for seed := range uint64(200) {
		n, job := drawn(rand.New(rand.NewPCG(seed, 1)))
		before := Of(n, job)
		for i, l := range n.Links {
			var share float64
			for _, limit := range before.Binding {
				if limit.Name == "link "+n.Sites[l.From].Name+" to "+n.Sites[l.To].Name {
					share = limit.Share
				}
			}
			n.Links[i].Rate *= 2
			if gain := before.Seconds / Of(n, job).Seconds; gain < 0.997 || gain > 1.003+share {
				t.Errorf("seed %d: doubling %+v, whose share is %.3f, gains %.3f times", seed, l, share, gain)
			}
			n.Links[i] = l
		}
	}
}

package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func setPrices(table mesh.Table, slowdown float64, price func(from, to int) float64) {
	for from := range table {
		policies := make([]mesh.Policy, len(table))
		for to := range policies {
			if to != from {
				policies[to] = mesh.Policy{Price: price(from, to), Slowdown: slowdown}
			}
		}
		table[from].Tariff = mesh.TariffOf(policies)
	}
}

func betweenContinents(from, to int) float64 {
	if from/2 == to/2 {
		return 0
	}
	return 0.08
}

func hardwareOf(table mesh.Table) (n least.Network) {
	n.Sites = make([]least.Site, len(table))
	eachLink(table, func(from, to int, l *mesh.Link) {
		n.Links = append(n.Links, least.Link{From: from, To: to, Rate: l.Capacity, Price: table.Price(mesh.Site(from), mesh.Site(to))})
	})
	return n
}

// billOf returns what hosts would pay for a gigabyte if they followed a packing.
func billOf(table mesh.Table, k mesh.Packing) (bill float64) {
	for edge, share := range treeLoad(k.Trees, 1) {
		paths := mesh.PathsBetween(k.Edges, edge[0], edge[1])
		if paths == nil {
			paths = []mesh.Path{{Rate: 1}}
		}
		for _, p := range paths {
			bill += share * p.Rate / (gbpsOf(paths) * gigabit) * table.PriceAlong(p.Sites(edge[0], edge[1]))
		}
	}
	return bill
}

// drawPrices gives each site a price, or each link, or each pair of regions. Some are free.
func drawPrices(rng *rand.Rand, table mesh.Table, slowdown float64) {
	sort, regions, prices := rng.IntN(3), 2+rng.IntN(3), map[[2]int]float64{}
	setPrices(table, slowdown, func(from, to int) float64 {
		key := [][2]int{{from, -1}, {from, to}, {from % regions, to % regions}}[sort]
		if _, drawn := prices[key]; !drawn {
			prices[key] = 0.01 * math.Pow(15, rng.Float64())
			if key[0] == key[1] || rng.Float64() < 0.15 {
				prices[key] = 0
			}
		}
		return prices[key]
	})
}

func TestPlansCostNearlyTheLeastThatTheirTimeAllows(t *testing.T) {
	for _, c := range []struct{ fewest, most, draws int }{{3, 8, 60}, {9, 12, 6}, {13, 14, 4}} {
		t.Run(fmt.Sprint("up to ", c.most, " sites"), func(t *testing.T) {
			t.Parallel()
			var overCost, overTime []float64
			for seed := range uint64(c.draws) {
				rng := rand.New(rand.NewPCG(seed, uint64(c.most)))
				sites, slowdown := c.fewest+rng.IntN(c.most-c.fewest+1), []float64{0, 0.1, 0.3, 1}[seed%4]
				table, job := fullMesh(rng, sites), mesh.Below(sites)
				if seed%3 == 2 {
					job = mesh.Below(2 + rng.IntN(sites-2))
				}
				drawPrices(rng, table, slowdown)
				k := newHarness(t, sites, job).run(table, time.Second/2).Packings[0]
				work := least.AllReduce{Bytes: mesh.Gigabyte}
				for _, site := range job.Sites() {
					work.Sites = append(work.Sites, int(site))
				}
				slowed := mesh.Gigabyte / k.Rate / least.Of(hardwareOf(table), work).Seconds
				bill, cheapest := billOf(table, k), least.Cost(hardwareOf(table), work, slowdown)
				const trifle = 0.002
				overCost, overTime = append(overCost, (bill+trifle)/(cheapest+trifle)), append(overTime, slowed/(1+slowdown))
				if bill > 1.1*cheapest+trifle || slowed > 1.06*(1+slowdown) || math.Abs(k.Cost.Amount()-bill) > 0.05*bill+trifle {
					t.Errorf("seed %d, %d of %d sites, slowdown %v: it costs %.4f, says %.4f, and %.4f would do; it takes %.3f times the least time",
						seed, job.Len(), sites, slowdown, bill, k.Cost.Amount(), cheapest, slowed)
				}
			}
			t.Logf("at worst %.3f times the least cost, in %.3f times the time allowed", slices.Max(overCost), slices.Max(overTime))
		})
	}
}

func TestThePlanFollowsPricesAsTheyChange(t *testing.T) {
	h, table := newHarness(t, 6, mesh.Below(6)), continents()
	free := h.run(table, 0).Packings[0]
	setPrices(table, 1, betweenContinents)
	priced := h.run(table, 0).Packings[0]
	if math.Abs(billOf(table, priced)-4*0.08) > 0.01 || priced.Rate < free.Rate/2.02 || priced.FastestCost <= priced.Cost {
		t.Errorf("it pays %.3f, at %.2f of the rate; the fastest would pay %.3f", billOf(table, priced), priced.Rate/free.Rate, priced.FastestCost.Amount())
	}

	table[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(6), Unassigned: 1e9, Outstanding: 2e9}}
	table[0].Work.To[1].Tree, table[2].Work.To[3].Tree = 1e9, 1e9
	if bill := billOf(table, h.run(table, 0).Packings[0]); bill > 1.05*4*0.08 {
		t.Errorf("with the free links behind, it pays %.3f", bill)
	}

	table = continents()
	if again := h.run(table, 0).Packings[0]; math.Abs(again.Rate/free.Rate-1) > 0.01 || again.Cost != 0 {
		t.Errorf("with the prices gone it has %.2f of the rate, and costs %v", again.Rate/free.Rate, again.Cost)
	}
}

func TestADearLinkCarriesWhatHasNoOtherWay(t *testing.T) {
	table := newTable(3)
	connect(table, 0, 1, 4, 20)
	connect(table, 1, 2, 4, 20)
	setPrices(table, mesh.MaxSlowdown, func(from, to int) float64 { return []float64{1e-6, mesh.MaxPrice}[(from+to)/3] })
	table[0].Work.To[2].Stream = 4e9
	plan := newHarness(t, 3, mesh.Below(3)).run(table, 0)
	if rate := plan.Packings[0].Rate / gigabit; math.Abs(rate-4) > 0.05 || len(pathsOf(plan, 0, 2)) != 1 {
		t.Errorf("the job has %.2f Gbit/s, and the stream %v", rate, pathsOf(plan, 0, 2))
	}
}

func TestStreamsTakeDearPathsOnlyForTheTimeThatTheyMustSave(t *testing.T) {
	table := newTable(4)
	connect(table, 0, 1, 2, 20)
	for via := 2; via < 4; via++ {
		connect(table, 0, via, 2, 20)
		connect(table, via, 1, 2, 20)
	}
	table[0].Work.To[1].Stream = 4e9
	h := newHarness(t, 4, 0)
	for _, c := range []struct{ slowdown, gbps, price float64 }{{0, 6, 0.11 / 3}, {0.5, 4, 0.005}, {3, 1.5, 0}} {
		setPrices(table, c.slowdown, func(from, to int) float64 { return map[[2]int]float64{{0, 1}: 0.01, {0, 3}: 0.1}[[2]int{from, to}] })
		paths, price := pathsOf(h.run(table, 0), 0, 1), 0.0
		for _, p := range paths {
			price += p.Rate / (gbpsOf(paths) * gigabit) * table.PriceAlong(p.Sites(0, 1))
		}
		if math.Abs(gbpsOf(paths)-c.gbps) > 0.1 || math.Abs(price-c.price) > 0.001 {
			t.Errorf("with a slowdown of %v it pays %.4f on %v", c.slowdown, price, paths)
		}
	}
}

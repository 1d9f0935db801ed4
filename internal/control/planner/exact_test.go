package planner

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// exactCase is a random mesh with optima from testdata/exact.py, in MB and seconds.
type exactCase struct {
	Capacity, Stream, Tree [][]float64
	RTT                    [][]int `json:"rtt_ms"`
	Unassigned             float64
	TreeRate               float64 `json:"tree_rate"`
	TreeTime               float64 `json:"tree_time"`
	StreamTime             float64 `json:"stream_time"`
}

func exactCases(t *testing.T) (cases []exactCase) {
	data, err := os.ReadFile("testdata/exact.json")
	if err == nil {
		err = json.Unmarshal(data, &cases)
	}
	if err != nil {
		t.Fatal(err)
	}
	return cases
}

// start returns the mesh's table and a planner.
func (c *exactCase) start(t *testing.T) (*harness, mesh.Table) {
	n := len(c.Capacity)
	h, table := newHarness(t, n, mesh.Below(n)), newTable(n)
	for from := range n {
		for to, capacity := range c.Capacity[from] {
			table[from].Links[to] = mesh.Link{Up: capacity > 0, Capacity: capacity * megabyte, RTT: time.Duration(c.RTT[from][to]) * time.Millisecond}
		}
	}
	return h, table
}

// timeFor returns how long the busiest link needs for a load in MB.
func (c *exactCase) timeFor(load map[[2]mesh.Site]float64) (longest float64) {
	for link, bytes := range load {
		longest = max(longest, bytes/c.Capacity[link[0]][link[1]])
	}
	return longest
}

func treeLoad(trees []mesh.Tree, bytes float64) map[[2]mesh.Site]float64 {
	load := make(map[[2]mesh.Site]float64)
	for _, tree := range trees {
		for _, edge := range edgesOf(tree) {
			load[edge] += tree.Weight * bytes
		}
	}
	return load
}

// compareWithExact requires the time that measure returns for each case to be
// near the optimum, given as a ratio.
func compareWithExact(t *testing.T, worstAllowed, meanAllowed float64, measure func(c *exactCase) float64) {
	cases, mean, worst := exactCases(t), 0.0, 0.0
	for i := range cases {
		ratio := measure(&cases[i])
		if !(ratio > 0.9999 && ratio <= worstAllowed) {
			t.Errorf("case %d, %d sites: %.4f times the optimum", i, len(cases[i].Capacity), ratio)
		}
		mean, worst = mean+ratio/float64(len(cases)), max(worst, ratio)
	}
	t.Logf("times the optimum: mean %.4f, worst %.4f", mean, worst)
	if mean > meanAllowed {
		t.Errorf("mean %.4f times the optimum", mean)
	}
}

func TestFirstPackingIsNearExactOptimum(t *testing.T) {
	compareWithExact(t, 1.03, 1.01, func(c *exactCase) float64 {
		h, table := c.start(t)
		packing := h.run(table, 0).Packings[0]
		if n := len(table); len(packing.Trees) > n*n+n {
			t.Errorf("%d trees for %d sites", len(packing.Trees), n)
		}
		if claimed := c.timeFor(treeLoad(packing.Trees, packing.Rate/megabyte)); claimed < 0.999 || claimed > 1.001 {
			t.Errorf("a second's work at the packing's rate takes %v s", claimed)
		}
		return c.timeFor(treeLoad(packing.Trees, c.TreeRate))
	})
}

func TestPackingOverBacklogIsNearExactOptimum(t *testing.T) {
	compareWithExact(t, 1.03, 1.01, func(c *exactCase) float64 {
		h, table := c.start(t)
		h.run(table, 0)
		table[0].Work.Jobs = []mesh.JobWork{{Sites: mesh.Below(len(table)), Unassigned: uint64(c.Unassigned * megabyte), Outstanding: 1}}
		eachLink(table, func(from, to int, link *mesh.Link) {
			table[from].Work.To[to].Tree = uint64(c.Tree[from][to] * megabyte)
			link.RTT = time.Millisecond // the exact program counts bytes, not delay
		})
		load := treeLoad(h.run(table, 0).Packings[0].Trees, c.Unassigned)
		eachLink(table, func(from, to int, _ *mesh.Link) {
			load[[2]mesh.Site{mesh.Site(from), mesh.Site(to)}] += c.Tree[from][to]
		})
		return c.timeFor(load) / c.TreeTime
	})
}

func TestRoutesAreNearExactOptimum(t *testing.T) {
	compareWithExact(t, 1.05, 1.01, func(c *exactCase) float64 {
		h, table := c.start(t)
		for from := range table {
			for to, bytes := range c.Stream[from] {
				table[from].Work.To[to].Stream = uint64(bytes * megabyte)
			}
		}
		load, makespan := make(map[[2]mesh.Site]float64), 0.0
		for _, r := range h.run(table, 0).Routes {
			rate := 0.0
			for _, p := range r.Paths {
				rate += p.Rate / megabyte
				for _, hop := range hopsOf(r, p) {
					load[hop] += p.Rate / megabyte
				}
			}
			makespan = max(makespan, c.Stream[r.From][r.To]/rate)
		}
		if busiest := c.timeFor(load); busiest > 1.001 {
			t.Errorf("planned rates load a link to %v", busiest)
		}
		return makespan / c.StreamTime
	})
}

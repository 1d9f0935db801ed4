package planner

import (
	"math"
	"math/rand/v2"
	"testing"
)

// edgeSum returns a tree's cost, which is infinite if it is not a tree.
func edgeSum(c *treeCosts, root int, parent *parents) (sum float64) {
	for v := range c.nodes {
		at := v
		for steps := 0; at != root; steps++ {
			at = int(parent[at])
			if steps == c.nodes {
				return math.Inf(1)
			}
		}
		if v != root {
			sum += c.edge[v*c.nodes+int(parent[v])]
		}
	}
	return sum
}

func TestCheapestTreeMatchesExhaustiveSearch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		n := 2 + rng.IntN(4)
		c, root := newTreeCosts(n), rng.IntN(n)
		for i := range c.edge {
			c.edge[i] = float64(rng.IntN(8))
		}
		least := math.Inf(1)
		for code := range int(math.Pow(float64(n), float64(n))) {
			var parent parents
			for v := range n {
				parent[v], code = uint8(code%n), code/n
			}
			least = min(least, edgeSum(c, root, &parent))
		}
		if got := c.cheapest(root); edgeSum(c, root, &got) != least {
			t.Fatalf("costs %v, root %d: got %v, want a cost of %v", c.edge, root, got[:n], least)
		}
	}
}

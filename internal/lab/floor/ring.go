package floor

import (
	"slices"
	"sort"

	"github.com/braid-net/braid/internal/ops/least"
)

// A search for a ring is exact up to exactSites. Among more, it gives up after maxDeadEnds.
const exactSites, maxDeadEnds = 16, 1 << 14

// widestRing returns the ring of direct links whose slowest link is the fastest, and
// that link's capacity. Among very many sites it is the best that was found.
func widestRing(n least.Network) (order []int, slowest float64) {
	var widths []float64
	for _, l := range n.Links {
		if l.Rate > 0 {
			widths = append(widths, l.Rate)
		}
	}
	slices.Sort(widths)
	sort.Search(len(widths), func(i int) bool {
		ring := ringOf(n, widths[i])
		if ring != nil {
			order, slowest = ring, widths[i]
		}
		return ring == nil
	})
	return order, slowest
}

// ringOf returns a ring from site 0 whose links are all at least so wide, or nil.
func ringOf(n least.Network, width float64) []int {
	next, ways := make([][]int, len(n.Sites)), make([]int, len(n.Sites))
	for _, l := range n.Links {
		if l.Rate >= width {
			next[l.From] = append(next[l.From], l.To)
			ways[l.To]++
		}
	}
	for _, sites := range next { // those that are hard to reach come first
		slices.SortStableFunc(sites, func(a, b int) int { return ways[a] - ways[b] })
	}
	type place struct {
		visited uint64
		last    int
	}
	deadEnds := map[place]bool{}
	var extend func(order []int, visited uint64) []int
	extend = func(order []int, visited uint64) []int {
		here := place{visited, order[len(order)-1]}
		if len(order) == len(n.Sites) && slices.Contains(next[here.last], 0) {
			return order
		}
		if len(n.Sites) > exactSites && len(deadEnds) > maxDeadEnds {
			return nil
		}
		for _, site := range next[here.last] {
			if visited>>site&1 != 0 || deadEnds[place{visited | 1<<site, site}] {
				continue
			}
			if ring := extend(append(order, site), visited|1<<site); ring != nil {
				return ring
			}
		}
		deadEnds[here] = true
		return nil
	}
	return extend([]int{0}, 1)
}

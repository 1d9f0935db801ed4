package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestASparedRankIsALeafOfTreesThatStillSpan(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	draw := func(root, ranks int) []mesh.Site {
		parents, joined := starParents(root, ranks), []int{root}
		for _, rank := range r.Perm(ranks) {
			if rank != root {
				parents[rank], joined = mesh.Site(joined[r.IntN(len(joined))]), append(joined, rank)
			}
		}
		return parents
	}
	for range 2000 {
		ranks := 3 + r.IntN(5)
		root, slow := r.IntN(ranks), r.IntN(ranks)
		got := newTrees(root, draw(root, ranks), draw(root, ranks)).Sparing(slow)
		for _, parents := range [][]mesh.Site{got.Reduce, got.Spread} {
			if !mesh.Spans(parents, mesh.Site(got.Root), mesh.Below(ranks)) || slices.Contains(parents, mesh.Site(slow)) {
				t.Fatalf("sparing %d gave %+v", slow, got)
			}
		}
		// A reproducible sum needs its star.
		if got := Star(root, ranks).Sparing(slow); !slices.Equal(got.Reduce, starParents(got.Root, ranks)) {
			t.Fatalf("sparing %d made a star into %+v", slow, got)
		}
	}
}

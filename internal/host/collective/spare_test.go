package collective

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
		got := newTrees(root, draw(root, ranks), draw(root, ranks)).sparing(slow)
		for _, parents := range [][]mesh.Site{got.reduce, got.spread} {
			if !mesh.Spans(parents, mesh.Site(got.root), everyRank(ranks)) || slices.Contains(parents, mesh.Site(slow)) {
				t.Fatalf("sparing %d gave %+v", slow, got)
			}
		}
		// A reproducible sum needs its star.
		if got := star(root, ranks).sparing(slow); !slices.Equal(got.reduce, starParents(got.root, ranks)) {
			t.Fatalf("sparing %d made a star into %+v", slow, got)
		}
	}
}

package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestImprovisedEdgesFillTheSpareLinksAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		members int
		change  func(mesh.Table)
		want    float64 // of the first edge
	}{
		"two sites":     {2, func(mesh.Table) {}, 50e6},
		"three":         {3, func(mesh.Table) {}, 25e6},
		"a full uplink": {2, func(table mesh.Table) { table[0].Uplink.Out = 10e6 }, 10e6},
		"a chain of two outside": {2, func(table mesh.Table) {
			for from, row := range table {
				for to := range row.Links {
					row.Links[to].Up = slices.Contains([]int{0b101, 0b1100, 0b1010}, 1<<from|1<<to)
				}
			}
		}, 10e6},
	} {
		table := evenTable(6, 10e6)
		c.change(table)
		edge := withEdges(table, improviseEdges(table, mesh.Below(c.members).Sites()))[0].Links[1]
		if !edge.Up || math.Abs(edge.Capacity/c.want-1) > 0.01 {
			t.Errorf("with %s the edge is %+v", name, edge)
		}
	}
}

func TestAnyTableGivesSoundEdges(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		table, members := wildTable(random)
		for _, e := range improviseEdges(table, members.Sites()) {
			for _, p := range e.Paths {
				if !e.Valid() || !(p.Rate > 0) || mesh.SetOf(p.Via...)&members != 0 || !asLink(table, p.Sites(e.From, e.To)).Up {
					t.Fatalf("among %v there is %+v", members.Sites(), e)
				}
			}
		}
	}
}

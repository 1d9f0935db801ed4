package planner

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAJobLeavesARivalsLinksWhileBothStep(t *testing.T) {
	table, first, second := newTable(4), mesh.SetOf(0, 1, 2), mesh.SetOf(1, 2, 3)
	for a := range table {
		for b := range a {
			connect(table, a, b, 4, 40)
		}
	}
	h := newHarness(t, 4, 0)
	for i, c := range []struct {
		own, rivals uint64
		detours     bool
	}{{1e9, 0, true}, {1e9, 1e9, false}, {0, 0, false}, {1e9, 0, true}} {
		table[0].Work.Jobs = []mesh.JobWork{{Sites: first, Outstanding: c.own}}
		table[1].Work.Jobs = []mesh.JobWork{{Sites: second, Outstanding: c.rivals}}
		borrowed := false
		for _, edge := range h.run(table, 2*time.Second).Packing(first).Edges {
			for _, p := range edge.Paths {
				borrowed = borrowed || len(p.Via) > 0
			}
		}
		if borrowed != c.detours {
			t.Errorf("in phase %d the job has detours: %v", i, borrowed)
		}
	}
}

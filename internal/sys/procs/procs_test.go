package procs

import (
	"slices"
	"testing"
)

func TestGovernor(t *testing.T) {
	for _, c := range []struct {
		name  string
		from  int
		loads []float64
		want  int
	}{
		{"a light load keeps one", 1, slices.Repeat([]float64{0.6}, 100), 1},
		{"a full load doubles at once", 1, []float64{1, 2}, 4},
		{"never past the machine", 4, []float64{4, 6}, 6},
		{"a lull changes nothing", 4, slices.Repeat([]float64{0}, shrinkAfter-1), 4},
		{"calm shrinks to its peak's need", 6, append([]float64{1.2}, make([]float64, shrinkAfter-1)...), 2},
		{"a steady load settles", 1, slices.Repeat([]float64{1.7}, 100), 3},
	} {
		g := governor{procs: c.from, most: 6}
		for _, load := range c.loads {
			g.observe(load)
		}
		if g.procs != c.want {
			t.Errorf("%s: %d processors, want %d", c.name, g.procs, c.want)
		}
	}
}

func TestARelayKeepsItsProcessorsBetweenHeavySteps(t *testing.T) {
	for heavy, want := range map[int]int{1: 1, 40: 4} {
		g := governor{procs: 4, most: 6, keepFor: keepFor}
		for _, load := range append(slices.Repeat([]float64{2.5}, heavy), make([]float64, 400)...) {
			g.observe(load)
		}
		if g.procs != want {
			t.Errorf("ten seconds after %d heavy periods it has %d", heavy, g.procs)
		}
		for range mostKept {
			g.observe(0)
		}
		if g.procs != 1 {
			t.Errorf("it keeps %d for good", g.procs)
		}
	}
}

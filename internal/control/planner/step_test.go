package planner

import (
	"fmt"
	"testing"
)

// meanStep returns the mean time and floor of the modelled steps of some seeds.
func meanStep(seeds int, settings stepSettings) (took, floor float64) {
	for seed := range uint64(seeds) {
		t, f := runStep(continents(), seed, settings)
		took, floor = took+t/float64(seeds), floor+f/float64(seeds)
	}
	return took, floor
}

func TestSteadyStepEndsNearFloor(t *testing.T) {
	took, floor := meanStep(3, stepSettings{window: 0.6, order: reduceFirst, noise: 0.1})
	if took > floor+0.3 {
		t.Errorf("took %.2f s with a floor of %.2f s", took, floor)
	}
}

func TestBacklogFeedbackShortensSwingingSteps(t *testing.T) {
	settings := stepSettings{window: 0.6, order: reduceFirst, noise: 0.1, swingEvery: 11}
	closed, _ := meanStep(8, settings)
	settings.openLoop = true
	if open, _ := meanStep(8, settings); closed >= open {
		t.Errorf("took %.2f s with backlogs reported and %.2f s without", closed, open)
	}
}

// BenchmarkStepModel reports the modelled length of a step for each order on a
// link and each window. Run it with -benchtime 1x.
func BenchmarkStepModel(b *testing.B) {
	orders := []struct {
		name     string
		order    linkOrder
		overflow float64
	}{
		{"oldest", oldestFirst, 0}, {"arrival", arrivalOrder, 0}, {"most-hops", mostHopsFirst, 0},
		{"deadline", byDeadline(0.3), 0}, {"reduce-first", reduceFirst, 0}, {"reduce-first+overflow", reduceFirst, 0.1},
	}
	for _, repairs := range []bool{false, true} {
		for _, o := range orders {
			for _, window := range []float64{0.3, 0.5, 0.7, 1, 10} {
				b.Run(fmt.Sprintf("repairs=%v/%s/window=%v", repairs, o.name, window), func(b *testing.B) {
					settings := stepSettings{window: window, order: o.order, overflow: o.overflow, repairs: repairs, noise: 0.1, swingEvery: 11}
					var took, floor float64
					for b.Loop() {
						took, floor = meanStep(24, settings)
					}
					b.ReportMetric(took, "step-s")
					b.ReportMetric(floor, "floor-s")
				})
			}
		}
	}
}

package floor

import (
	"math"
	"slices"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/least"
)

// Planned is a step with its least time.
type Planned struct {
	Step
	least.Time
}

// Plan returns a scenario's first steps, as they would go if each took its least time. It ends at one that can never finish.
func Plan(sc *scenario.Scenario, steps int, shrink float64) (plan []Planned) {
	step := Step{Shrink: shrink}
	for range steps {
		step.StartS += sc.Job.BackwardS
		step.BeganS = append(step.BeganS, step.StartS)
		step.Members = present(sc, step.BeganS)
		t := Least(sc, step)
		plan = append(plan, Planned{step, t})
		if math.IsInf(t.Seconds, 1) {
			break
		}
		step.StartS += t.Seconds + sc.Job.ComputeS
	}
	return plan
}

// present returns the sites that a step must wait for. An elastic job goes on without those
// that lose a host or are later than its grace, as long as enough are left.
func present(sc *scenario.Scenario, beganS []float64) []scenario.Site {
	all, faults := sc.Members().Sites, spellsOf(sc, beganS)
	left := slices.DeleteFunc(slices.Clone(all), func(site scenario.Site) bool {
		tooLate := sc.Job.GraceS > 0 && sc.Lateness(len(beganS)-1, site.Name).Seconds() > sc.Job.GraceS
		return tooLate || slices.ContainsFunc(faults, func(s spell) bool {
			return s.stops() && s.Site == site.Name && (s.Kind == scenario.KindSite || s.Kind == scenario.KindHost)
		})
	})
	if sc.Job.MinSites == 0 || len(left) < sc.Job.MinSites {
		return all
	}
	return left
}

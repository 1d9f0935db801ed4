package watch

import (
	"slices"
)

// followSteps remembers the steps that hosts report. Of a job that takes more than a few between two reports, some are
// never seen here. Nothing is counted from them: that is for the hosts' own metrics and logs.
func (o *Observer) followSteps(s Sight) {
	for _, job := range s.jobs() {
		for _, step := range job.Steps {
			if !slices.ContainsFunc(o.steps, func(known Step) bool { return known.job == step.job && known.Number == step.Number }) {
				o.steps = append(o.steps, step)
			}
		}
	}
	slices.SortStableFunc(o.steps, func(a, b Step) int { return a.ended.Compare(b.ended) })
	o.steps = last(o.steps, maxSteps)
}

// SetChecked says how many steps the lab has checked the results of.
func (o *Observer) SetChecked(steps int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.checked = steps
}

// withIncidents is applied late, since a fault may be confirmed only after the step that it slowed.
func (o *Observer) withIncidents(step Step) Step {
	for _, i := range o.incidents {
		overlaps := !i.Began.After(step.ended) && (i.Ended.IsZero() || !i.Ended.Before(step.Began))
		if overlaps && !slices.Contains(step.During, i.Text) {
			step.During = append(slices.Clip(step.During), i.Text)
		}
	}
	return step
}

package planner

// A step takes its bytes over the mix's rate, plus the delay of its trees. So the fewer
// the bytes, the more rate it is worth giving up for shallower trees. A short step is
// dealt to trees before any plan can answer it, so the planner goes by the step before.
const (
	// usualStep is the seconds of sending for which heightCost was chosen.
	usualStep = 1.4
	// At maxHaste a tree still keeps three quarters of its worth.
	maxHaste = 5
	// hasteDrift is how far haste may move before the fastest mix is redone.
	hasteDrift = 0.5
)

// stepSize follows how much work a job's steps hold.
type stepSize struct {
	last, current float64 // the most bytes outstanding
	rate          float64 // of the latest mix
}

func (s *stepSize) note(outstanding float64) {
	if outstanding == 0 && s.current > 0 {
		s.last, s.current = s.current, 0
	}
	s.current = max(s.current, outstanding)
}

// haste returns how many times more a tree's height matters than in a usual step.
func (s *stepSize) haste() float64 {
	if s.last == 0 {
		return 1
	}
	return min(max(usualStep*s.rate/max(s.last, s.current), 1), maxHaste)
}

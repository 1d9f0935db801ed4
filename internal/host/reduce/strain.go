package reduce

import "time"

// A host's meter follows its capacity from moment to moment, and keeps it from step to step. A move is for whole steps, so it goes by one step as a whole.

// strainedPart is for how much of its step chunks must have waited for a host. A stall, or a burst as the step begins, is less.
const strainedPart = 0.4

// strain is what a host's meter has shown in one attempt.
type strain struct {
	last         time.Time
	span, behind time.Duration // for which it has lacked results, and been behind
	carried      float64       // bytes, by its capacity, while it was behind
	peak         float64       // the most that it has carried while it was not
}

// note takes a sample that the meter has just taken.
func (s *strain) note(m *meter) {
	elapsed := min(m.sampled.Sub(s.last), settleTime)
	if !s.last.IsZero() {
		s.span += elapsed
		if m.waited.Equal(m.sampled) && m.capacity > 0 {
			s.behind, s.carried = s.behind+elapsed, s.carried+m.capacity*elapsed.Seconds()
		} else {
			s.peak = max(s.peak, m.rate(m.sampled.Add(-meterSpan/2)))
		}
	}
	s.last = m.sampled
}

// rate returns the host's limit if it has met one, and otherwise the most that it has carried.
func (s *strain) rate() (rate float64, limited bool) {
	if s.behind > 0 && s.behind.Seconds() >= strainedPart*s.span.Seconds() {
		return max(s.carried/s.behind.Seconds(), 1), true
	}
	return s.peak, false
}

package wan

import "time"

const (
	// A pump is strained if it works for mostLoad of a strainSpan. Beyond that, packets begin to wait for each other.
	strainSpan = 50 * time.Millisecond
	mostLoad   = 0.7
	// stalled is the most that one pass counts for, so that a machine that stops for a moment strains no pump.
	stalled = 5 * time.Millisecond
)

// strain measures how much of its time a pump works. The zero value is ready for use.
type strain struct{ since, worked time.Duration }

// add counts a pass, and reports whether it ends a span in which the pump was strained.
func (s *strain) add(start, end time.Duration) bool {
	s.worked += min(end-start, stalled)
	s.since += max(end-start-stalled, 0)
	span := end - s.since
	if span < strainSpan {
		return false
	}
	strained := float64(s.worked) > mostLoad*float64(span)
	*s = strain{since: end}
	return strained
}

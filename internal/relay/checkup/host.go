package checkup

import "time"

const (
	// A host's network is slow once it has been choked for slowAfter, which no burst lasts.
	slowAfter = 600 * time.Millisecond
	// It is no longer, after twice as much traffic without that as it had with, counting
	// at most mostChoked; or, since a job may have ended, after slowLife in any case.
	mostChoked = 1500 * time.Millisecond
	slowLife   = time.Minute
)

// Host follows whether a host's own network is what limits it. The zero value says no.
type Host struct {
	level             time.Duration
	sampled, chokedAt time.Time
	slow              bool
}

// Slow reports the verdict, which stands through the silence between steps.
func (s *Host) Slow() bool { return s.slow }

// Sample takes whether the host's connections are choked now, and whether there is traffic.
func (s *Host) Sample(now time.Time, choked, busy bool) {
	elapsed := min(now.Sub(s.sampled), 2*sampleEvery)
	s.sampled = now
	switch {
	case choked:
		s.level, s.chokedAt = min(s.level+elapsed, mostChoked), now
	case now.Sub(s.chokedAt) > slowLife:
		s.level = 0
	case busy:
		s.level = max(s.level-elapsed/2, 0)
	}
	s.slow = s.level >= slowAfter || (s.slow && s.level > 0)
}

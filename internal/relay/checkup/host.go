package checkup

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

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

	owesPadded  bool // the answer to paddedRound
	paddedRound uint32
	paddedAt    time.Time
	paddedTook  [2]time.Duration // the last two answers, since one may have waited out a pause
}

// MayAsk reports whether to put a question to the host, at a site of so many relays. Its padded answers go ahead of
// its chunks, and every relay may want them, so together they get one part in paddedRest of its network's time.
func (s *Host) MayAsk(now time.Time, q Question, relays int) bool {
	rest := min(s.paddedTook[0], s.paddedTook[1]) * paddedRest * time.Duration(relays)
	if s.owesPadded || rest > slowLife {
		rest = slowLife
	}
	return !s.slow && (q.chunks == 0 || now.Sub(s.paddedAt) >= rest)
}

// AskHost is Ask, for a host that MayAsk allows.
func (q Question) AskHost(now time.Time, s *Host, send func(*wire.Frame)) {
	if q.chunks > 0 {
		s.owesPadded, s.paddedRound, s.paddedAt = true, q.round, now
	}
	q.Ask(send)
}

// Answered takes any answer of the host's.
func (s *Host) Answered(now time.Time, answer wire.Checkup) {
	if s.owesPadded && answer.Last && int32(answer.Round-s.paddedRound) >= 0 {
		s.owesPadded, s.paddedTook = false, [2]time.Duration{now.Sub(s.paddedAt), s.paddedTook[0]}
	}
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

package collective

import (
	"time"

	"github.com/braid-net/braid/internal/codec"
)

// Compression saves a sixth of the links' time, and is no gain to a host whose CPU
// is the limit. Such a host is strained. It says so in every message, and for a while
// the job's members that hear it send raw what they would have sent lossless.
const (
	// A host is strained if its slices took over half of a strainWindow. Sealing and
	// copying take as long again, so it then has no time left.
	strainWindow = 250 * time.Millisecond
	// strainHold is how long until compression is tried again.
	strainHold = 2 * time.Second
	// longestSlice is ten times what a slice takes. Any more is a wait for the processor,
	// of which one would otherwise be enough to call the host strained.
	longestSlice = time.Millisecond
)

// strain measures the share of its time that a host spends on slices.
type strain struct {
	since time.Time
	spent time.Duration
	until time.Time // it is strained
}

func (s *strain) note(now time.Time, took time.Duration) {
	if now.Sub(s.since) >= strainWindow {
		s.since, s.spent = now, 0
	}
	s.spent += min(took, longestSlice)
	if s.spent > strainWindow/2 {
		s.until = now.Add(strainHold)
	}
}

// work runs a job's work on one slice, and times it if the engine has a clock.
func (j *Job) work(do func(*codec.Worker)) {
	e := j.engine
	if e.worker == nil {
		e.worker = new(codec.Worker)
	}
	if e.Clock == nil {
		do(e.worker)
		return
	}
	began := e.Clock()
	do(e.worker)
	ended := e.Clock()
	e.strain.note(ended, ended.Sub(began))
	j.spareUntil(e.strain.until)
}

func (j *Job) spareUntil(when time.Time) {
	if when.After(j.rawUntil) {
		j.rawUntil = when
	}
}

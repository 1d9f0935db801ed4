package collective

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Compression saves a sixth of the links' time, and is no gain to a host whose CPU
// is the limit. Such a host is strained. It says so in every message, and for a while
// the job's members that hear it send raw what they would have sent lossless.
const (
	// A host is strained if its slices took over half of a strainWindow on each of its
	// processors. Sealing and copying take as long again, so it then has no time left.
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
	limit time.Duration
	until time.Time // it is strained
}

// noteWork counts the time that a task took.
func (j *Job) noteWork(now time.Time, took time.Duration) {
	s := &j.engine.strain
	if now.Sub(s.since) >= strainWindow {
		s.since, s.spent, s.limit = now, 0, 0
	}
	s.spent += min(took, longestSlice)
	if s.spent > s.limit { // the processors may have grown with the load
		s.limit = time.Duration(j.engine.Processors()) * strainWindow / 2
	}
	if s.spent > s.limit {
		s.until = now.Add(strainHold)
	}
	j.spareUntil(s.until)
}

func (j *Job) spareUntil(when time.Time) {
	if when.After(j.rawUntil) {
		j.rawUntil = when
	}
}

// saysStrained reports whether this host's messages ask for raw chunks. A leader passes on what
// it has heard, because in a ring a host's chunks go to one neighbour and come from the other.
// No other member does, or the news would go round for ever.
func (j *Job) saysStrained(now time.Time) bool {
	if j.rank == 0 {
		return now.Before(j.rawUntil)
	}
	return now.Before(j.engine.strain.until)
}

// reportStrain makes sure that an operation's leader hears, by saying again that this member has begun it.
func (o *Op) reportStrain(now time.Time) {
	j := o.step.job
	if j.rank != 0 && j.saysStrained(now) && now.Sub(j.strainReported) >= strainHold/2 {
		j.strainReported = now
		o.step.send(now, 0, o.message(kindBegun, 0), transport.Message{Class: wire.Control})
	}
}

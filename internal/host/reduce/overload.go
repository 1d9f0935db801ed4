package reduce

import (
	"time"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Compression saves a sixth of the links' time, and is no gain to a host whose CPU
// is the limit. Such a host is overloaded. It says so in every message, and for a while
// the job's members that hear it send raw what they would have sent lossless.
const (
	// A host is overloaded if its slices took over half of a loadWindow on each of its
	// processors. Sealing and copying take as long again, so it then has no time left.
	loadWindow = 250 * time.Millisecond
	// rawHold is how long until compression is tried again.
	rawHold = 2 * time.Second
	// longestSlice is ten times what a slice takes. Any more is a wait for the processor,
	// of which one would otherwise be enough to call the host overloaded.
	longestSlice = time.Millisecond
)

// load measures the share of its time that a host spends on slices.
type load struct {
	since time.Time
	spent time.Duration
	limit time.Duration
	until time.Time // it is overloaded
}

// noteWork counts the time that a task took.
func (j *Job) noteWork(now time.Time, took time.Duration) {
	s := &j.host.load
	if now.Sub(s.since) >= loadWindow {
		s.since, s.spent, s.limit = now, 0, 0
	}
	s.spent += min(took, longestSlice)
	if s.spent > s.limit { // the processors may have grown with the load
		s.limit = time.Duration(j.host.Processors()) * loadWindow / 2
	}
	if s.spent > s.limit {
		s.until = now.Add(rawHold)
	}
	j.spareUntil(s.until)
}

func (j *Job) spareUntil(when time.Time) {
	if when.After(j.rawUntil) {
		j.rawUntil = when
	}
}

// saysOverloaded reports whether this host's messages to a rank ask for raw chunks. A leader passes on what
// it has heard, because in a ring a host's chunks go to one neighbour and come from the other.
// No other member does, nor a leader to its siblings, or the news would go round for ever.
func (j *Job) saysOverloaded(now time.Time, to int) bool {
	if j.rank == 0 && to != 0 {
		return now.Before(j.rawUntil)
	}
	return now.Before(j.host.load.until)
}

// reportOverload makes sure that an operation's leader hears, by saying again that this member has begun it.
func (o *Op) reportOverload(now time.Time) {
	j := o.attempt.job
	if j.rank != 0 && j.saysOverloaded(now, 0) && now.Sub(j.overloadReported) >= rawHold/2 {
		j.overloadReported = now
		o.attempt.send(now, 0, o.message(kindBegun, 0), transport.Message{Class: wire.Control})
	}
}

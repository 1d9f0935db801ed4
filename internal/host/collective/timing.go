package collective

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A step is timed for operators, and nothing here changes what it does. From this host's last operation until the outcome, each
// wait is charged to one site: to whom the ledger suspects, if that is borne out, and otherwise to the sender of the message that ends it.

const (
	// lookAfter is the least wait for which the ledger is asked. A busy link's chunks come closer together, and so cost nothing.
	lookAfter = 2 * time.Millisecond
	// hearsayLife is how old a suspicion may be at a host that has it from its site's first, with a heartbeat.
	hearsayLife = 600 * time.Millisecond
	// A suspect is charged with the wait before it was named only once it has stood for confirmTime. While sites' news crosses the world, any may be named.
	confirmTime = 300 * time.Millisecond
)

// Timing is where one host's time went in one step.
type Timing struct {
	Began   time.Time
	Entered time.Time // when its last operation was started; with none, when it was sealed
	Ended   time.Time
	Idle    time.Duration // after Entered, in which it had its results and was not sealed
	// Floor is the most bytes that jobs of these sites had outstanding, over the mean rate of the plan's trees. It is 0 if unknown.
	Floor time.Duration
	Waits [mesh.MaxSites][mesh.Needs]time.Duration

	Operations                           int
	InputBytes, SentBytes, ReceivedBytes int

	total  [mesh.Needs]time.Duration
	sender mesh.Site // of the last message
}

// Sync returns how long the caller had to wait for the step, once it had started all its operations.
func (t *Timing) Sync() time.Duration { return t.Ended.Sub(t.Entered) - t.Idle }

// Last returns the need that took longest, and the site most to blame, or for data the last to send any.
// Data and the decision count half, since every step needs them.
func (t *Timing) Last() mesh.Awaited {
	total := t.total
	total[mesh.NeedData] /= 2
	total[mesh.NeedDecision] /= 2
	need := slices.Index(total[:], slices.Max(total[:]))
	last := mesh.Awaited{Site: t.sender, For: mesh.Need(need)}
	for site := range t.Waits {
		if last.For != mesh.NeedData && t.Waits[site][need] > t.Waits[last.Site][need] {
			last.Site = mesh.Site(site)
		}
	}
	return last
}

// stopwatch makes a Timing. It outlasts a change of members.
type stopwatch struct {
	Timing
	looked time.Time // when the ledger was last asked

	sealed, held, voted time.Time // for the record: see trace.go

	// The present wait.
	moved   time.Time // when it began
	charged time.Duration
	suspect mesh.Awaited // if there is one
	named   time.Time    // since when

	outstanding, rateSum, rates float64 // for the floor
}

func (w *stopwatch) charge(to mesh.Awaited, waited time.Duration) {
	if waited > 0 && to.For != 0 {
		w.Waits[to.Site][to.For] += waited
		w.total[to.For] += waited
		w.charged += waited
	}
}

// name charges the last suspect, if this is another.
func (w *stopwatch) name(now time.Time, suspect mesh.Awaited) {
	if suspect == w.suspect {
		return
	}
	waited := now.Sub(w.named)
	if waited >= confirmTime {
		waited = now.Sub(w.moved) - w.charged
	}
	w.charge(w.suspect, waited)
	w.suspect, w.named = suspect, now
}

// endWait charges the rest of it to the suspect that still stands, or else as given.
func (w *stopwatch) endWait(now time.Time, to mesh.Awaited) {
	w.charge(cmp.Or(w.suspect, to), now.Sub(w.moved)-w.charged)
	w.moved, w.charged, w.suspect = now, 0, mesh.Awaited{}
}

// enter forgets the waits so far: the caller was still at work.
func (w *stopwatch) enter(now time.Time) {
	w.endWait(now, mesh.Awaited{})
	if w.total != [mesh.Needs]time.Duration{} {
		clear(w.total[:])
		clear(w.Waits[:])
	}
	w.Entered = now
}

// Timing returns the step's so far. It is complete once the step is decided.
func (s *Step) Timing() *Timing { return &s.stopwatch.Timing }

// Labels returns what the caller has given.
func (s *Step) Labels() commit.Labels { return s.labels }

// Waiting reports whether the step needs something of other hosts, and not only of its caller.
func (s *Step) Waiting() bool { return !s.decided && (s.sealed || s.abandoned || s.pending()) }

// Receiving returns the site that last sent something, if the step lacks results and no site is to blame for that.
func (s *Step) Receiving() (from mesh.Site, ok bool) {
	w := s.stopwatch
	return w.sender, !s.detached && s.pending() && w.suspect.For == 0 && w.total[mesh.NeedData] > 0
}

func (s *Step) timeSubmit(now time.Time, inputBytes int) {
	s.stopwatch.enter(now)
	s.stopwatch.Operations++
	s.stopwatch.InputBytes += inputBytes
}

// timeResults charges nobody for the work on the last chunk.
func (s *Step) timeResults(now time.Time) {
	if !s.pending() {
		s.stopwatch.endWait(now, mesh.Awaited{})
		s.stopwatch.held = now
	}
}

func (s *Step) timeSeal(now time.Time) {
	w := s.stopwatch
	if s.sealed || s.decided {
		return
	}
	w.sealed = now
	switch {
	case len(s.ops) == 0:
		w.enter(now)
		w.held = now
	case !s.pending():
		w.Idle = now.Sub(w.moved)
		w.endWait(now, mesh.Awaited{})
	}
}

// Sent implements reduce.Owner.
func (w *stopwatch) Sent(bytes int) { w.SentBytes += bytes }

// Arrived implements reduce.Owner.
func (w *stopwatch) Arrived(now time.Time, from mesh.Site, bytes int, begun bool) {
	w.ReceivedBytes, w.sender = w.ReceivedBytes+bytes, from
	w.endWait(now, mesh.Awaited{Site: from, For: mesh.NeedData})
	if begun {
		w.blameStart(from)
	}
}

// blameStart is for a leader that hears of a site's start. No data so far could have ended the step.
func (w *stopwatch) blameStart(late mesh.Site) {
	waited := w.total[mesh.NeedData]
	for site := range w.Waits {
		w.Waits[site][mesh.NeedData] = 0
	}
	w.Waits[late][mesh.NeedStart] += waited
	w.total[mesh.NeedData], w.total[mesh.NeedStart] = 0, w.total[mesh.NeedStart]+waited
}

// timeWait finds whom the step is waiting for, if nothing has come for a while.
func (s *Step) timeWait(now time.Time) {
	j, w := s.job, s.stopwatch
	if (now.Sub(w.looked) < lookAfter && w.suspect.For == 0) || !s.Waiting() { // a suspect must be cleared by the very message that clears it
		return
	}
	w.looked = now
	s.estimateFloor()
	self, least := j.engine.transport.Self(), lookAfter
	if self != j.cfg.Hosts[j.rank][0] {
		least = hearsayLife
	}
	if now.Sub(w.moved) < least {
		return
	}
	w.name(now, s.suspect(now))
}

// suspect returns whom the ledger blames, if that is borne out.
func (s *Step) suspect(now time.Time) mesh.Awaited {
	switch f := s.job.ledger.Suspect(now); {
	case f.Cause == commit.Silent:
		return mesh.Awaited{Site: f.Site, For: mesh.NeedAnswer}
	case f.Site == s.job.engine.transport.Self().Site:
	case s.voted:
		return mesh.Awaited{Site: f.Site, For: mesh.NeedVote}
	// When all are at work the ledger names any of them.
	case s.pending() && !s.attempt.Receiving(f.Site):
		return mesh.Awaited{Site: f.Site, For: mesh.NeedStart}
	}
	return mesh.Awaited{}
}

func (s *Step) estimateFloor() {
	j, w := s.job, s.stopwatch
	access := j.engine.transport.Access
	packing := access.Plan.Packing(j.set)
	if packing == nil || packing.Rate == 0 || !s.pending() || w.looked.Sub(w.Began) < reduce.TableLag {
		return
	}
	for _, work := range access.Table[j.sites[0]].Work.Jobs {
		if work.Sites == j.set {
			w.outstanding = max(w.outstanding, float64(work.Outstanding))
		}
	}
	w.rateSum, w.rates = w.rateSum+packing.Rate, w.rates+1
	w.Floor = time.Duration(w.outstanding * w.rates / w.rateSum * float64(time.Second))
}

// StopTiming is called as the step ends, or when its job is closed before that.
func (s *Step) StopTiming(now time.Time) {
	w := s.stopwatch
	if !w.Ended.IsZero() {
		return
	}
	if s.Waiting() {
		w.endWait(now, mesh.Awaited{Site: s.job.engine.transport.Self().Site, For: mesh.NeedDecision})
	} else {
		w.Idle = now.Sub(w.moved)
	}
	w.Ended = now
}

func newStopwatch(now time.Time) *stopwatch {
	return &stopwatch{Timing: Timing{Began: now, Entered: now}, moved: now, looked: now}
}

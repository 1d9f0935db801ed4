package collective

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

// record keeps a step that has ended, or whose job is closing.
func (j *Job) record(s *Step) {
	if recorder := j.engine.Trace; recorder != nil {
		recorder.Steps.Add(j.title(), s.traced(recorder))
	}
}

// RecordSpans keeps what a rank did in a step.
func (j *Job) RecordSpans(now time.Time, step uint64, report trace.Report) {
	if recorder := j.engine.Trace; recorder != nil {
		recorder.Spans.Add(recorder.Clock(now), j.title(), step, report)
	}
}

func (j *Job) title() string { return mesh.Abridge(j.cfg.Name, mesh.MaxJobName) }

// traced describes a step that is decided, or else will never be here.
func (s *Step) traced(recorder *trace.Recorder) *trace.Step {
	j, w, clock := s.job, s.stopwatch, recorder.Clock
	t := &trace.Step{Number: s.number, Members: s.members, Outcome: trace.Unknown, Waits: w.total,
		Began: clock(w.Began), Entered: clock(w.Entered), Sealed: clock(w.sealed), Voted: clock(w.voted), Ended: clock(w.Ended),
		Operations: w.Operations, InputBytes: w.InputBytes, SentBytes: w.SentBytes, ReceivedBytes: w.ReceivedBytes}
	if !w.held.Before(w.Entered) {
		t.Held = clock(w.held)
	}
	for _, h := range j.cfg.Hosts[j.rank] {
		t.Hosts.Add(h.ID)
	}
	groups := slices.Sorted(maps.Keys(s.groups))
	t.Groups = slices.Clone(groups[:min(len(groups), trace.MaxGroups)])
	switch {
	case !s.decided:
	case s.excluded:
		t.Outcome = trace.Excluded
	case !s.outcome.Committed:
		t.Outcome, t.Blamed, t.Reason = trace.Aborted, s.outcome.Fault.Site, s.outcome.Fault.String()
	case s.Replayed():
		t.Outcome = trace.Replayed
	default:
		t.Outcome = trace.Committed
	}
	return t
}

// Live describes the open jobs for an operator. The engine must have a Trace.
func (e *Engine) Live(now time.Time) (live []trace.Live) {
	for _, j := range e.jobs {
		l := trace.Live{Name: j.title(), Next: j.next, Joining: !j.joined}
		if s := j.step; s != nil {
			l.Step, l.Waiting = s.traced(e.Trace), s.Waiting()
			l.Step.Outcome = trace.Open
			if l.Waiting {
				suspect := j.ledger.Suspect(now)
				l.Step.Blamed, l.Step.Reason = suspect.Site, suspect.Detail
			}
		}
		live = append(live, l)
	}
	return live
}

// Waiting reports whether any job's step needs something of other hosts.
func (e *Engine) Waiting() bool {
	return slices.ContainsFunc(e.jobs, func(j *Job) bool { return j.step != nil && j.step.Waiting() })
}

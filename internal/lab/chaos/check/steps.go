package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// maxOverdue is how long after its deadline Commit may return, in a process
// that is running: the three seconds that it documents, and room for a busy machine.
const maxOverdue = 3*time.Second + 10*time.Second

// job follows one job's steps at all of its hosts.
type job struct {
	*judge
	spec    record.Job
	roots   []string // if not nil, the sites that broadcasts' roots are numbered among
	steps   map[uint64]*step
	commits []*step
	aborts  []*step
	// allHeard is the latest time before which no host's silence can count: when
	// the last step that committed was entered, or else the first step.
	allHeard time.Time
	next     map[record.Host]uint64 // the step that a host's process must enter next, once it has entered one
	knows    map[record.Host]uint64 // how many commits a host has heard of, in any life
	joined   map[record.Host]int    // how many it was told of when its process joined
}

type step struct {
	number    uint64
	enteredAt time.Time // by the first host
	entered   map[record.Host]record.Event
	outcome   record.Outcome
	witness   string // who first reported the outcome
	truths    map[[2]int]*truth

	// What might explain an abort.
	suspects map[string]bool // sites that asked for it, or restarted
	due      time.Time       // the earliest deadline that passed
	patient  bool            // a host may have been silent for the job's Patience
	summed   map[record.Host]time.Time
	frozen   map[record.Host]bool
	reports  []record.Event
}

func newJob(j *judge, spec record.Job) *job {
	return &job{
		judge: j, spec: spec, steps: map[uint64]*step{},
		next: map[record.Host]uint64{}, knows: map[record.Host]uint64{}, joined: map[record.Host]int{},
	}
}

// step finds or adds a step.
func (j *job) step(number uint64) *step {
	s := j.steps[number]
	if s == nil {
		s = &step{
			number: number, entered: map[record.Host]record.Event{}, suspects: map[string]bool{},
			summed: map[record.Host]time.Time{}, frozen: map[record.Host]bool{},
		}
		j.steps[number] = s
	}
	return s
}

func (j *job) observe(e record.Event) {
	switch s := j.step(e.Step); e.Kind {
	case record.Joined:
		j.join(s, e)
	case record.Fetched:
		j.fetch(s, e)
	case record.Entered:
		j.enter(s, e)
	case record.Summed:
		s.summed[e.Host] = e.At
	case record.Finished:
		j.finish(s, e)
	}
}

func (j *job) name(s *step) string { return fmt.Sprintf("step %d of %s", s.number, j.spec.Name) }

func (j *job) join(s *step, e record.Event) {
	if e.Commits > 0 {
		j.decide(s, record.Committed, e.Host.String()+" on joining")
	}
	if int(e.Commits) != len(j.commits) || (e.Commits > 0 && j.commits[e.Commits-1] != s) {
		j.violate(CatchingUp, "%s joined %s and was told of %d commits up to step %d, but there were %d", e.Host, j.spec.Name, e.Commits, e.Step, len(j.commits))
	}
	if e.Commits > j.knows[e.Host] {
		j.Missed++
	}
	j.knows[e.Host], j.joined[e.Host] = e.Commits, int(e.Commits)
	delete(j.next, e.Host)
}

func (j *job) fetch(s *step, e record.Event) {
	j.judgeRecall(s, e)
	for _, op := range e.Ops {
		if op.Error == "" {
			j.Fetches++
			j.judgeResult(s, e.Host, op, CatchingUp)
			continue
		}
		if slices.ContainsFunc(j.membersOf(s, op.Group), j.holdsLast) && op.Kind != record.ReduceScatter {
			j.violate(CatchingUp, "%s could not fetch %+v of %s, which a peer holds: %s", e.Host, op.Call, j.name(s), op.Error)
		}
	}
}

// holdsLast reports whether a host surely has the last commit's results. Only a process that took part in the step does.
func (j *job) holdsLast(h record.Host) bool { return !j.unsettled[h] && j.joined[h] < len(j.commits) }

func (j *job) enter(s *step, e record.Event) {
	if next, ok := j.next[e.Host]; ok && next != e.Step && !j.mayJump(next, e) {
		j.violate(OneOutcome, "%s entered %s when step %d was next", e.Host, j.name(s), next)
	}
	if e.Commits != j.knows[e.Host] {
		j.violate(OneOutcome, "%s entered %s counting %d commits, having seen %d", e.Host, j.name(s), e.Commits, j.knows[e.Host])
	}
	if s.outcome == record.Committed {
		j.violate(OneOutcome, "%s entered %s after it had committed", e.Host, j.name(s))
	}
	if s.enteredAt.IsZero() {
		s.enteredAt = e.At
	}
	if j.allHeard.IsZero() {
		j.allHeard = e.At
	}
	j.next[e.Host], s.entered[e.Host] = e.Step+1, e
	if e.Abort {
		s.suspects[e.Host.Site] = true
	}
}

// mayJump reports whether a host may pass over step numbers: only to the next
// era, after an abort, and when restarts of first hosts may have left no quorum.
func (j *job) mayJump(next uint64, e record.Event) bool {
	const era = 1_000_000_000
	last := j.steps[next-1]
	if e.Step != (next/era+1)*era || last.outcome != record.Aborted {
		return false
	}
	sites := len(j.spec.Sites())
	killed := len(slices.DeleteFunc(j.spec.Members(0), func(h record.Host) bool { return !j.unsettled[h] }))
	if killed == 0 || sites <= 2 {
		return 2*killed > sites
	}
	// The survivors of fewer restarts are a majority, unless something else silenced one.
	hindered := slices.ContainsFunc(j.spellsBetween(j.allHeard, e.At), func(w world) bool {
		return slices.ContainsFunc(w.faults, func(f *record.Fault) bool {
			if f.Do == "full_disk" { // which silences nobody
				return false
			}
			return f.Do != "kill" || slices.ContainsFunc(f.Targets, func(t string) bool { return !strings.HasPrefix(t, "host/") })
		})
	})
	return 2*killed >= sites || hindered || slices.ContainsFunc(j.spec.Hosts, func(h record.Host) bool { return last.frozen[h] })
}

func (j *job) finish(s *step, e record.Event) {
	if due := e.At.Add(-e.Overdue); e.Overdue > 0 && (s.due.IsZero() || due.Before(s.due)) {
		s.due = due
	}
	s.frozen[e.Host] = s.frozen[e.Host] || e.Frozen > 0
	if e.Overdue-e.FrozenOverdue > maxOverdue {
		j.violate(Progress, "Commit of %s returned at %s %v after its deadline", j.name(s), e.Host, e.Overdue)
	}
	if e.Outcome == record.InDoubt {
		j.Doubts++
		return
	}
	j.decide(s, e.Outcome, e.Host.String())
	if e.Disturbed {
		j.violate(InputsIntact, "a committed result at %s changed during %s", e.Host, j.name(s))
	}
	entered := s.entered[e.Host].Ops
	for i, op := range e.Ops {
		if i >= len(entered) || op.Input != entered[i].Input {
			j.violate(InputsIntact, "input %d of %s was changed at %s", i, j.name(s), e.Host)
		}
		if e.Outcome == record.Committed {
			j.judgeResult(s, e.Host, op, ExactResults)
		}
	}
	if e.Outcome == record.Committed {
		j.knows[e.Host]++
		return
	}
	s.reports = append(s.reports, e)
	for host := range j.unsettled {
		s.suspects[host.Site] = s.suspects[host.Site] || slices.Contains(j.spec.Hosts, host)
	}
	if len(s.reports) == 1 {
		s.patient = e.At.Sub(j.allHeard) >= j.spec.Patience
	}
}

// decide takes one more report of a step's outcome.
func (j *job) decide(s *step, outcome record.Outcome, witness string) {
	if s.outcome != "" {
		if outcome != s.outcome {
			j.violate(OneOutcome, "%s %s at %s and %s at %s", j.name(s), s.outcome, s.witness, outcome, witness)
		}
		return
	}
	s.outcome, s.witness = outcome, witness
	if outcome == record.Aborted {
		j.Aborts++
		j.aborts = append(j.aborts, s)
		return
	}
	for _, host := range j.spec.Hosts {
		switch e, ok := s.entered[host]; {
		case !ok:
			j.violate(OneOutcome, "%s committed at %s before %s entered it", j.name(s), witness, host)
		case e.Abort:
			j.violate(OneOutcome, "%s committed at %s, though %s aborted it before its Commit", j.name(s), witness, host)
		case int(e.Commits) != len(j.commits):
			j.violate(OneOutcome, "%s was commit %d to %s, and %d in truth", j.name(s), e.Commits, host, len(j.commits))
		}
	}
	j.judgeDeal(s)
	if j.mismatched(s) {
		j.violate(OneOutcome, "%s committed at %s, though its members' calls differ", j.name(s), witness)
	}
	j.Commits++
	j.commits, j.allHeard = append(j.commits, s), s.enteredAt
}

func (j *job) mismatched(s *step) bool {
	calls := map[[2]int]record.Call{}
	for _, e := range s.entered {
		for _, op := range e.Ops {
			which := [2]int{op.Group, op.Index}
			if other, ok := calls[which]; ok && other != op.Call {
				return true
			}
			calls[which] = op.Call
		}
	}
	return false
}

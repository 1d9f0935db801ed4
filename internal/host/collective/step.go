package collective

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/catchup"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/host/reduce"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Step is one host's part in one step.
type Step struct {
	job     *Job
	view    uint64
	number  uint64
	members mesh.SiteSet
	replay  *catchup.Replay // if it has already committed, without this site
	attempt *reduce.Attempt // the latest
	layout  *layout         // if the job has dealt groups
	groups  map[uint32][]*Op
	ops     []*Op

	labels commit.Labels

	sealed, voted bool
	watched       bool // this host's caller waits for a result before the commit
	awaited       bool // or has asked for one that was not there
	blocker       *Op  // in a fixed job, the last that it has waited for
	mourns        bool // see AbortOnDeath
	abandoned     bool // this host has asked for an abort
	detached      bool // it no longer sends, or touches its buffers
	decided       bool
	excluded      bool // the job went on without this site
	outcome       commit.Outcome
	request       commit.Fault // the abort that the caller asked for

	copies    map[uint32]*transfer.Copy // of each group's results, for a site that is catching up
	stopwatch *stopwatch
	observed  bool         // some operation has been: see Op.Observe
	roots     mesh.SiteSet // of an elastic job's broadcasts
	unserved  bool         // it is not yet known whether it is a replay: see grace.go
	comparing bool         // a replay that is sealed waits: see foundersAgree
	spoilt    bool         // the founders differ, so this host must not vote
}

func newStep(j *Job, view, number uint64, now time.Time) *Step {
	s := &Step{job: j, number: number, groups: make(map[uint32][]*Op), stopwatch: newStopwatch(now)}
	if j.dealing != nil {
		s.layout = j.dealing.present
	}
	s.newAttempt(now, view)
	return s
}

// newAttempt begins one among the present members.
func (s *Step) newAttempt(now time.Time, view uint64) {
	s.view, s.members = view, s.job.set
	s.attempt = s.job.reduction.Begin(now, view, s.number, owner{s.stopwatch, s})
}

// owner implements reduce.Owner.
type owner struct {
	*stopwatch
	step *Step
}

func (o owner) Worked(now time.Time) { o.step.job.settle(now) }

func (o owner) Failed(now time.Time, f reduce.Fault) {
	cause := commit.Diverged
	if f.Mismatch {
		cause = commit.Mismatch
	}
	o.step.fault(now, commit.Fault{Site: f.Site, Cause: cause, Detail: f.Detail})
}

// Number returns the step's place in the job, counting those that aborted.
func (s *Step) Number() uint64 { return s.number }

// Outcome returns how the step ended, once it has.
func (s *Step) Outcome() (o commit.Outcome, decided bool) { return s.outcome, s.decided }

// Excluded reports whether the step has ended because this site is no longer a member.
func (s *Step) Excluded() bool { return s.excluded }

// Replayed reports whether the step had committed before this host began it, or while it was late.
func (s *Step) Replayed() bool { return s.replay != nil && !s.unserved }

// Members returns the sites whose inputs are in the step's results.
func (s *Step) Members() mesh.SiteSet { return s.members }

// Sealed reports whether Seal has been called.
func (s *Step) Sealed() bool { return s.sealed }

// Detached reports whether the step has stopped work and given its buffers back.
func (s *Step) Detached() bool { return s.detached }

func (s *Step) busy() bool { return !s.detached && s.attempt.Busy() }

// pending reports whether some operation lacks its result.
func (s *Step) pending() bool { return s.attempt.Pending() }

func (s *Step) op(name reduce.Name) *Op {
	if ops := s.groups[name.Group]; int(name.Index) < len(ops) {
		return ops[name.Index]
	}
	return nil
}

// Submit starts an operation, whose spec has passed Check, in a step that is not
// sealed. It borrows dst and src until the step is detached. done is called once,
// when the operation has its result or never will; it must not call back.
func (s *Step) Submit(now time.Time, group uint32, spec Spec, dst, src []byte, done func()) *Op {
	return s.SubmitScaled(now, group, spec, dst, src, 0, done)
}

// SubmitScaled is Submit for a sum of floats whose input here is src times 2^shift. Members need not agree on that.
func (s *Step) SubmitScaled(now time.Time, group uint32, spec Spec, dst, src []byte, shift uint8, done func()) *Op {
	j := s.job
	o := &Op{step: s, group: group, index: uint32(len(s.groups[group])), asked: spec, dst: dst, src: src, shift: shift, done: done}
	if s.detached {
		o.end()
		return o
	}
	j.now = now
	s.groups[group], s.ops = append(s.groups[group], o), append(s.ops, o)
	s.timeSubmit(now, len(src))
	if s.replay != nil {
		s.replayOp(now, o)
	} else {
		s.launch(now, o)
	}
	j.settle(now)
	return o
}

// launch starts an operation among the present members.
func (s *Step) launch(now time.Time, o *Op) {
	j := s.job
	spec, runs := o.asked, j.takesPart() // if not, it is run again when the cluster file names every member
	if runs {
		spec.Root, runs = o.rankRoot(now)
	}
	if o.input == nil {
		o.input = reduce.NewInput(o.src)
	}
	o.run = s.attempt.Add(reduce.Request{Group: o.group, Spec: spec, Dst: o.dst, Src: o.input, Shift: o.shift, Done: o.finish})
	if !runs { // so the step never votes
		return
	}
	o.run.Start(now)
	o.pieces = o.run.Pieces()
	for _, m := range j.takeEarly(reduce.Name{View: s.view, Step: s.number, Group: o.group, Index: o.index}) {
		if o.run.Deliver(now, m) != transport.Kept {
			m.Frame.Release()
		}
	}
	if j.elastic != nil {
		j.ledger.Open(now, s.number)
	}
}

// Label lets the step commit only if every host gives the same text. It does nothing once the step is sealed.
func (s *Step) Label(text string) { s.setLabel(&s.labels.Text, text) }

// SetPurpose is Label for the other of commit.Labels.
func (s *Step) SetPurpose(text string) { s.setLabel(&s.labels.Purpose, text) }

func (s *Step) setLabel(label *string, text string) {
	if !s.sealed {
		*label = commit.Abridge(text)
	}
}

// Seal says that this host has no more operations. It votes once it has their results.
func (s *Step) Seal(now time.Time) {
	s.timeSeal(now)
	s.sealed = true
	s.attempt.Seal()
	if s.detached {
		return
	}
	if s.replay != nil {
		s.sealReplay(now)
		s.job.settle(now)
		return
	}
	names := slices.SortedFunc(maps.Keys(s.job.early), func(a, b reduce.Name) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Index, b.Index))
	})
	if len(names) > 0 && names[0].Step == s.number {
		s.lacks(now, s.job.early[names[0]][0])
	}
	s.job.settle(now)
}

// Abort asks for the step to abort, blaming this site.
func (s *Step) Abort(now time.Time, reason string) { s.AbortAs(now, commit.Requested, reason) }

// AbortAs is Abort with any cause that callers may give.
func (s *Step) AbortAs(now time.Time, cause commit.Cause, reason string) {
	if s.replay != nil && !s.voted && !s.decided { // it has committed at the members, so this site cannot skip it
		s.failReplay(now)
		s.job.settle(now)
	}
	if s.excluded || s.replay != nil { // the others are still in it, or far ahead
		return
	}
	s.job.now, s.abandoned = now, true
	s.request = commit.Fault{Site: s.job.engine.transport.Self().Site, Cause: cause, Detail: reason}
	s.job.ledger.Abort(now, s.number, s.request)
	s.job.settle(now)
}

// Expire asks for the step to abort, blaming whoever it is waiting for.
func (s *Step) Expire(now time.Time) {
	if s.unserved && !s.decided { // the members may commit it all the same
		s.failReplay(now)
		s.job.settle(now)
	}
	if s.excluded || s.replay != nil {
		return
	}
	s.job.now, s.abandoned = now, true
	s.job.ledger.Expire(now, s.number)
	s.job.settle(now)
}

func (s *Step) fault(now time.Time, f commit.Fault) {
	s.job.now = now
	s.job.ledger.Abort(now, s.number, f)
}

func (s *Step) lacks(now time.Time, m reduce.Message) {
	if !s.abandoned { // or else it is only that the caller stopped early
		s.attempt.Lacks(now, m)
	}
}

// advance assigns what is due, and votes if it can.
func (s *Step) advance(now time.Time) {
	if e := s.job.elastic; e != nil {
		e.ledger.Spare(s.number, s.spare())
	}
	if s.comparing {
		s.sealReplay(now)
	}
	if s.detached || s.replay != nil {
		return
	}
	if s.watched {
		s.job.elastic.ledger.Watch(now, s.number)
	}
	s.timeWait(now)
	s.attempt.Advance(now)
	if s.sealed && !s.pending() && !s.voted {
		s.copyResults()
	}
	if digest, done := s.attempt.Done(); done && !s.voted && !s.spoilt && s.inPresentView() && s.foundersAgree(now) {
		s.voted, s.stopwatch.voted = true, now
		s.stopwatch.endWait(now, mesh.Awaited{})
		if d := s.job.dealing; d != nil {
			d.report(now, s)
		}
		s.job.ledger.Vote(now, s.number, commit.Digest(digest), s.labels)
	} else if e := s.job.elastic; e != nil && s.job.mindsLateness() && s.callerWaits() {
		e.ledger.Await(now, s.number)
	} else if member, ok := s.job.ledger.(*fixed.Member); ok && !s.voted {
		member.Await(now, s.number, s.sealed || (s.blocker != nil && !s.blocker.complete))
	}
}

// inPresentView reports whether the members are still those that the step ran among.
func (s *Step) inPresentView() bool {
	view, _ := s.job.ledger.View()
	return s.job.elastic == nil || (view == s.view && !s.job.elastic.ledger.Trying())
}

// Detach stops the step's work and gives its buffers back, whatever its outcome will be.
// When it returns no worker and no port is touching them, and none will.
func (s *Step) Detach() {
	if s.detached {
		return
	}
	s.detached = true
	s.attempt.Stop()
	for _, o := range s.ops {
		o.detach()
	}
}

func (s *Step) end(outcome commit.Outcome) {
	j := s.job
	s.StopTiming(j.now)
	s.decided, s.outcome, j.step = true, outcome, nil
	j.record(s)
	s.Detach()
	if outcome.Committed {
		s.attempt.Commit()
		if j.elastic != nil {
			j.elastic.committed(s)
		} else {
			j.last = s
		}
	}
	if j.elastic != nil {
		j.elastic.StepEnded(outcome, s.members)
	}
	if j.dealing != nil {
		j.dealing.ended(j.now, s)
	}
	s.copies = nil
	j.Notify()
}

// AbortOnDeath has a fixed job's step abort as soon as a host's relays have seen its process end.
func (s *Step) AbortOnDeath() { s.mourns = s.job.elastic == nil }

// mourn looks only at neighbours. Of any other host, this one may know only a process from before the view.
func (j *Job) mourn(now time.Time) {
	s, number := j.step, j.next-1
	if s == nil && j.awaitsDeals() && j.dealing.wanted {
		s, number = j.last, j.next
	}
	if s != nil && s.mourns {
		for _, h := range j.neighbours() {
			if j.engine.knows(h) && j.engine.transport.Ended(now, h) {
				j.ledger.Abort(now, number, commit.Fault{Site: h.Site, Cause: commit.Restarted, Detail: fmt.Sprintf("the process of host %d has ended", h.ID)})
			}
		}
	}
}

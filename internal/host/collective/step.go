package collective

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/fixed"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Step is one host's part in one step.
type Step struct {
	job      *Job
	view     uint64
	number   uint64
	members  mesh.SiteSet
	replay   replay // if it has already committed, without this site
	begun    time.Time
	groups   map[uint32]*strand
	ops      []*Op
	pending  int // operations without their whole result
	unopened int // groups whose next opening has yet to come
	digest   commit.Digest

	labels, replayedLabels commit.Labels // the caller's, and in a replay the members'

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

	unacked      map[*outgoing]bool
	unsent       mesh.Work
	missing      int  // the work whose results this host lacks: see Op.work
	treeless     int  // and that for which it has no trees yet
	large        bool // it has had more than a tail
	unreviewed   []finished
	earlyReviews []earlyReview
	copies       map[uint32]*transfer.Copy // of each group's results, for a site that is catching up
	reviewing    int                       // tasks, of both
	lease        *lease
	stopwatch    *stopwatch
	observed     bool         // some operation has been: see Op.Observe
	roots        mesh.SiteSet // of an elastic job's broadcasts
	unserved     bool         // it is not yet known whether it is a replay: see grace.go
	comparing    bool         // a replay that is sealed waits: see founders.go
	spoilt       bool         // a check has failed here, so this host must not vote

	// At a leader.
	waiting    []*Op // with slices that have no trees yet
	unready    []*Op // that some member may not have begun
	ring       []int // its order, once chosen
	unassigned int
	unwindowed int // bytes of slices that have had trees with no regard to the links' pace
	unheard    int // work that its own results say nothing of, until its chunks are acknowledged
}

func newStep(j *Job, view, number uint64, now time.Time) *Step {
	return &Step{job: j, view: view, number: number, members: j.set, begun: now, groups: make(map[uint32]*strand),
		unacked: map[*outgoing]bool{}, lease: new(lease), stopwatch: newStopwatch(now), unsent: mesh.NewWork(len(j.engine.transport.Hosts()))}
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

func (s *Step) busy() bool { return !s.detached && (s.pending > 0 || len(s.unacked) > 0) }

func (s *Step) op(name opName) *Op {
	if g := s.groups[name.group]; g != nil && int(name.index) < len(g.ops) {
		return g.ops[name.index]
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
	j, g := s.job, cmp.Or(s.groups[group], new(strand))
	o := &Op{step: s, name: opName{s.view, s.number, group, uint32(len(g.ops))}, asked: spec, dst: dst, src: src, shift: shift, done: done}
	if s.detached {
		o.end()
		return o
	}
	j.now = now
	s.groups[group], g.ops, s.ops = g, append(g.ops, o), append(s.ops, o)
	s.timeSubmit(now, o)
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
	o.spec = o.asked
	o.takeInput()
	if !j.takesPart() || !o.rankRoot(now) { // the first: it is run again when the cluster file names every member
		s.pending++ // so that the step never votes
		return
	}
	o.start(now)
	for _, m := range j.takeEarly(o.name) {
		if o.deliver(now, m) != transport.Kept {
			m.frame.Release()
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
	if s.detached {
		return
	}
	if s.replay != nil {
		s.sealReplay(now)
		s.job.settle(now)
		return
	}
	names := slices.SortedFunc(maps.Keys(s.job.early), func(a, b opName) int {
		return cmp.Or(cmp.Compare(a.step, b.step), cmp.Compare(a.group, b.group), cmp.Compare(a.index, b.index))
	})
	if len(names) > 0 && names[0].step == s.number {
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

func (s *Step) fault(now time.Time, rank int, cause commit.Cause, detail string) {
	s.job.now = now
	s.job.ledger.Abort(now, s.number, commit.Fault{Site: s.job.sites[rank], Cause: cause, Detail: detail})
}

// disagree aborts the step because another member's operation is not this one's.
// Of the two, the later rank is blamed, so that both ends name the same site.
func (s *Step) disagree(now time.Time, m message, mine string) {
	j := s.job
	s.fault(now, max(m.from, j.rank), commit.Mismatch, fmt.Sprintf("operation %d of group %d: %s has %v, but %s has %s",
		m.index, m.group, j.engine.names[j.sites[m.from]], m.spec, j.engine.names[j.sites[j.rank]], mine))
}

func (s *Step) lacks(now time.Time, m message) {
	if !s.abandoned { // or else it is only that the caller stopped early
		s.disagree(now, m, "no such operation")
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
	s.assign(now)
	s.review(now)
	if s.sealed && s.pending == 0 && !s.voted {
		s.copyResults()
	}
	if s.sealed && s.pending == 0 && s.unopened == 0 && s.reviewing == 0 && !s.voted && !s.spoilt && s.inPresentView() && s.foundersAgree(now) {
		s.voted = true
		s.stopwatch.endWait(now, mesh.Awaited{})
		s.job.ledger.Vote(now, s.number, s.digest, s.labels)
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
	s.detached, s.waiting, s.unreviewed, s.earlyReviews = true, nil, nil, nil
	s.lease.end()
	s.job.engine.tasks.dropEnded()
	for out := range s.unacked { // in any order
		s.job.engine.transport.Cancel(&out.Message)
		out.release()
	}
	for _, o := range s.ops {
		o.detach()
	}
}

func (s *Step) end(outcome commit.Outcome) {
	j := s.job
	s.StopTiming(j.now)
	s.decided, s.outcome, j.step = true, outcome, nil
	s.Detach()
	if outcome.Committed {
		s.advanceResiduals()
		s.adoptOpenings()
		if j.elastic != nil {
			j.elastic.committed(s)
		} else {
			j.last = s
		}
	}
	if j.elastic != nil {
		j.elastic.noteFounders(s)
	}
	s.copies = nil
	j.Notify()
}

// AbortOnDeath has a fixed job's step abort as soon as a host's relays have seen its process end.
func (s *Step) AbortOnDeath() { s.mourns = s.job.elastic == nil }

// mourn looks only at neighbours. Of any other host, this one may know only a process from before the view.
func (j *Job) mourn(now time.Time) {
	if s := j.step; s != nil && s.mourns {
		for _, h := range j.neighbours() {
			if j.engine.knows(h) && j.engine.transport.Ended(now, h) {
				s.fault(now, slices.Index(j.sites, h.Site), commit.Restarted, fmt.Sprintf("the process of host %d has ended", h.ID))
			}
		}
	}
}

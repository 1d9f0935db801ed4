package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/transfer"
)

// decisionTime is how long after its deadline a step is waited for, as in the root package.
const decisionTime = 3 * time.Second

// trainer is one process's part in a job. It makes the calls that the root package would.
type trainer struct {
	*process
	job  *job
	core *collective.Job
	task task

	joined, lost, resting bool
	recalling             bool // it has joined, and has yet to start its fetches
	fetches               []fetch
	attempt               *attempt // begun and not decided
	returned              *attempt // the last whose buffers it has got back
}

type fetch struct {
	*transfer.Download
	step uint64
	op   *operation
	dst  []byte
}

// attempt is one host's part in one step.
type attempt struct {
	trainer   *trainer
	step      *collective.Step
	record    *record
	calls     []*call
	submitted int
	mistaken  bool
	inDoubt   bool
	returned  bool
	committed bool
}

// call is one operation at one host.
type call struct {
	*operation
	dst, src []byte
	op       *collective.Op
	ended    int
	snapshot []byte // of dst, when it was given back
}

func newTrainer(j *job, p *process) *trainer {
	t := &trainer{process: p, job: j}
	t.task = task{host: p.host, do: t.work}
	var err error
	t.core, err = p.host.core.Collectives.Join(p.now(), j.cfg)
	if err != nil {
		panic(err)
	}
	t.core.Notify = t.task.wake
	t.task.wake()
	return t
}

func (t *trainer) String() string {
	f := t.core.Ledger().Suspect(t.now())
	state := fmt.Sprintf("joined %v, %d fetches, waiting for site %d (%v)", t.joined, len(t.fetches), f.Site, f)
	if a := t.attempt; a != nil {
		state += fmt.Sprintf(", in step %d, voted %v, in doubt %v", a.step.Number(), a.voted(), a.inDoubt)
	}
	return state
}

func (t *trainer) finished() bool {
	return t.joined && !t.recalling && len(t.fetches) == 0 && t.attempt == nil && t.core.Ledger().Commits() >= t.job.target
}

func (t *trainer) work() {
	j, w, ledger := t.job, t.world, t.core.Ledger()
	if a := t.attempt; a != nil {
		if o, decided := a.step.Outcome(); decided {
			a.conclude(o)
		}
	}
	if err := ledger.Err(); err != nil && !t.lost {
		t.lost = true
		if !errors.Is(err, commit.ErrLost) {
			w.violate("%v failed at %v: %v", j, t.process, err)
		}
		j.judgeLoss(t)
	}
	if !t.joined && t.core.Joined() {
		t.joined, t.recalling = true, true
		j.rejoined(t.process, ledger)
	}
	if t.recalling {
		t.recalling = !t.startFetches()
	}
	t.fetches = slices.DeleteFunc(t.fetches, t.fetchEnded)
	if t.joined && !t.lost && !t.resting && !t.recalling && t.attempt == nil && len(t.fetches) == 0 && !t.finished() {
		if s := t.core.Begin(t.now()); s != nil {
			t.begin(s)
		}
	}
}

func (t *trainer) member(group uint32) bool {
	return t.core.Member(group, t.core.Rank()) == t.machine.host()
}

// startFetches reports whether it has, or must be called again.
func (t *trainer) startFetches() bool {
	step, ok := t.core.Ledger().LastCommit()
	if !ok {
		return true
	}
	dealt, done := t.recall(step)
	if !done {
		return false
	}
	for _, op := range t.job.operations(step, t.core.Ledger().Commits()-1) {
		if slices.Contains(dealt, op.group) || (!t.core.IsDealt(op.group) && t.member(op.group)) {
			dst, _ := op.buffers(t.core.Rank())
			t.fetches = append(t.fetches, fetch{t.core.Fetch(t.now(), op.group, op.index, dst), step, op, dst})
		}
	}
	return true
}

func (t *trainer) fetchEnded(f fetch) bool {
	done, err := f.Result()
	switch {
	case !done:
	case err == nil:
		t.job.fetched++
		if !f.op.right(t.core.Rank(), f.dst) {
			t.world.violate("%v: %v fetched a wrong result of step %d", t.job, t.process, f.step)
		}
	case f.op.spec.Shared():
		if holder := t.job.holder(f.step, f.op.group); holder != nil {
			t.world.violate("%v: %v could not fetch the result of step %d, which %v holds: %v", t.job, t.process, f.step, holder, err)
		}
	}
	return done
}

func (t *trainer) begin(s *collective.Step) {
	j, w := t.job, t.world
	a := &attempt{trainer: t, step: s, record: j.record(s.Number())}
	t.attempt, a.record.attempts[t.machine] = a, a
	var ops []*operation
	for _, op := range j.operations(s.Number(), t.core.Ledger().Commits()) {
		if j.forgotten(a.record) {
			op.agreed = nil // a step that is taken afresh may round differently
		}
		if a.has(op.group) {
			ops = append(ops, op)
		}
	}
	if len(ops) > 0 && len(j.cfg.Hosts) > 1 && !w.calm && !a.record.mistaken && w.chance(j.mistakes) {
		a.mistaken, a.record.mistaken = true, true
		ops = t.mistake(ops)
	}
	for _, op := range ops {
		c := &call{operation: op}
		c.dst, c.src = op.buffers(t.core.Rank())
		a.calls = append(a.calls, c)
	}
	if !w.calm && w.chance(j.aborts) {
		a.after(w.between(0, 500*time.Millisecond), func() {
			a.record.requested = a.record.requested.With(t.site)
			s.Abort(t.now(), "the loss is not a number")
		})
	}
	if j.deadline > 0 && !w.calm {
		a.after(j.deadline, func() {
			a.record.expired = true
			s.Expire(t.now())
		})
		a.after(j.deadline+decisionTime, func() {
			a.inDoubt = true
			s.Detach()
			a.takeBack()
		})
	}
	a.submit()
	t.task.wake()
}

// mistake makes the last operation differ from the other members'.
func (t *trainer) mistake(ops []*operation) []*operation {
	last := ops[len(ops)-1]
	wrong := &operation{group: last.group, index: last.index, spec: last.spec, ranks: last.ranks}
	switch how := t.world.rand.IntN(4); {
	case how == 0:
		return ops[:len(ops)-1]
	case how == 1:
		return append(ops, wrong)
	case how == 2 && wrong.adds():
		wrong.spec.Average = !wrong.spec.Average
	default:
		wrong.spec = collective.Spec{Kind: collective.AllGather, Size: last.spec.Size + 4}
	}
	return append(ops[:len(ops)-1], wrong)
}

// after does something later, if the step is still undecided.
func (a *attempt) after(d time.Duration, do func()) {
	a.trainer.after(d, func() {
		if a.trainer.attempt == a {
			do()
		}
	})
}

func (a *attempt) submit() {
	t := a.trainer
	for a.submitted < len(a.calls) {
		c := a.calls[a.submitted]
		a.submitted++
		if err := c.spec.Check(t.core.Rank(), c.ranks, len(c.dst), len(c.src)); err != nil {
			t.world.violate("%v: %v", t.job, err)
			return
		}
		c.op = a.step.Submit(t.now(), c.group, c.spec, c.dst, c.src, func() { c.ended++ })
		if t.job.stagger > 0 && t.world.chance(0.5) {
			a.after(t.world.between(0, t.job.stagger), a.submit)
			return
		}
	}
	a.step.Seal(t.now())
}

// voted reports whether the host has done all that a commit needs of it.
func (a *attempt) voted() bool {
	return a.step.Sealed() && !a.mistaken && !slices.ContainsFunc(a.calls, func(c *call) bool { return c.op == nil || !c.op.Complete() })
}

// takeBack checks the inputs and then ruins them, as their owner now may.
func (a *attempt) takeBack() {
	t := a.trainer
	if a.returned {
		return
	}
	t.checkReturned()
	a.returned, t.returned = true, a
	for _, c := range a.calls {
		if c.src != nil && !bytes.Equal(c.src, c.input(t.core.Rank())) {
			t.world.violate("%v: step %d changed an input at %v", t.job, a.step.Number(), t.process)
		}
		if c.op != nil && c.ended != 1 {
			t.world.violate("%v: an operation of step %d ended %d times at %v", t.job, a.step.Number(), c.ended, t.process)
		}
		clear(c.src)
		c.snapshot = bytes.Clone(c.dst)
	}
}

// checkReturned checks that nothing has written to buffers since they were given back.
func (t *trainer) checkReturned() {
	if a := t.returned; a != nil && slices.ContainsFunc(a.calls, func(c *call) bool { return !bytes.Equal(c.dst, c.snapshot) }) {
		t.world.violate("%v: step %d wrote to a buffer at %v after giving it back", t.job, a.step.Number(), t.process)
	}
}

func (a *attempt) conclude(o commit.Outcome) {
	t := a.trainer
	j, w := t.job, t.world
	t.attempt, a.committed = nil, o.Committed
	a.takeBack()
	j.witness(t.process, a.step.Number(), o, t.core.Ledger().Commits())
	for _, c := range a.calls {
		if o.Committed && !c.right(t.core.Rank(), c.dst) {
			w.violate("%v: step %d committed a wrong result at %v: operation %d of group %d, %v", j, a.step.Number(), t.process, c.index, c.group, c.spec)
		}
	}
	if j.compute > 0 && !w.calm {
		t.resting = true
		t.after(w.between(j.compute/2, j.compute), func() {
			t.resting = false
			t.task.wake()
		})
	}
}

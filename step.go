package braid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/tensor"
)

// DType is the type of a tensor's elements, which are little-endian. Each host
// adds F32, BF16 and F16 in float32 and rounds once. Integers wrap round.
type DType uint8

// The element types.
const (
	F32  = DType(tensor.F32)
	BF16 = DType(tensor.BF16)
	F16  = DType(tensor.F16)
	F64  = DType(tensor.F64)
	U8   = DType(tensor.U8)
	I8   = DType(tensor.I8)
	I16  = DType(tensor.I16)
	I32  = DType(tensor.I32)
	I64  = DType(tensor.I64)
)

// ParseDType reads a name such as "f32", "bf16" or "i64".
func ParseDType(name string) (DType, error) {
	t, err := tensor.Parse(name)
	return DType(t), err
}

// Size returns the bytes in one element.
func (t DType) Size() int { return tensor.DType(t).Size() }

func (t DType) String() string { return tensor.DType(t).String() }

// Reduction says how inputs are combined.
type Reduction uint8

// Average is the mean of the sites' inputs, weighted by [JobConfig.Weights], and is
// finite if the inputs are. A Sum ignores the weights. One of finite inputs is infinite only if its total is out of range.
// Average needs floats, and the bitwise And, Or and Xor need integers.
const (
	Sum Reduction = iota
	Average
	Product
	Min
	Max
	And
	Or
	Xor
)

var rules = []tensor.Rule{Sum: tensor.Add, Average: tensor.Add, Product: tensor.Multiply,
	Min: tensor.Min, Max: tensor.Max, And: tensor.And, Or: tensor.Or, Xor: tensor.Xor}

// ParseReduction reads "sum", "avg", "product", "min", "max", "and", "or" or "xor".
func ParseReduction(name string) (Reduction, error) {
	if name == "avg" {
		return Average, nil
	}
	i := slices.IndexFunc(rules, func(rule tensor.Rule) bool { return rule.String() == name })
	if i < 0 {
		return 0, fmt.Errorf("reduction %q is unknown; use sum, avg, product, min, max, and, or or xor", name)
	}
	return Reduction(i), nil
}

// decisionTime is how long after its deadline Commit waits to hear the step
// decided: enough for a few round trips across the world.
const decisionTime = 3 * time.Second

// Step is a set of operations that commit or abort together, at every host of a job.
//
// Operations start at once and never block. Members of a group must start the
// same ones in the same order; if they do not, the step aborts and says how they
// differ. An operation reads src and writes dst until [Step.Commit] returns, so
// until then neither may be modified; a dst must not overlap any other buffer
// of the step, except that a result may be a src once its operation is done. If it
// does, or an operation's context ends before the operation, the step aborts.
type Step struct {
	job    *Job
	number uint64
	core   *collective.Step // guarded by the endpoint's lock
	// doubtAt is when its one decisionTime ends, however many calls wait. The same lock guards it.
	doubtAt time.Time
	loans   loans // guarded likewise
	told    bool  // some call has returned its outcome; likewise
	doubted bool  // or that it is in doubt; likewise

	lastLook sync.Once
	damage   error // what that found
}

// Number returns the step's place in its job, counting those that aborted.
// After a restart that left no majority with its memory, numbers may jump ahead.
func (s *Step) Number() uint64 { return s.number }

// AllReduce combines every member's src into every member's dst.
func (s *Step) AllReduce(ctx context.Context, g *Group, dst, src []byte, t DType, r Reduction) *Op {
	return s.start(ctx, g, dst, src, reducing(collective.AllReduce, src, t), r)
}

// ReduceScatter combines every member's src, and gives each member one part. Of n
// elements and k sites, rank i gets those from i*n/k up to (i+1)*n/k.
func (s *Step) ReduceScatter(ctx context.Context, g *Group, dst, src []byte, t DType, r Reduction) *Op {
	return s.start(ctx, g, dst, src, reducing(collective.ReduceScatter, src, t), r)
}

// Scaled returns the same group, for sums of floats in which this member's src counts 2^shift times, up to 2^16.
// A caller that has added up its own site's values can thus give a total that is beyond the type's range.
// The other members need not do the same.
func (g *Group) Scaled(shift uint8) *Group { return &Group{job: g.job, number: g.number, shift: shift} }

func reducing(kind collective.Kind, src []byte, t DType) collective.Spec {
	if element := tensor.DType(t); element != element.Element() {
		t = 0 // unknown, and not to be taken for a type with a rule
	}
	return collective.Spec{Kind: kind, Type: tensor.DType(t), Size: len(src)}
}

// Broadcast copies the src of the member of rank root into every member's dst.
// The others' src is ignored.
func (s *Step) Broadcast(ctx context.Context, g *Group, dst, src []byte, root int) *Op {
	if root != s.job.Rank() {
		src = nil
	}
	return s.start(ctx, g, dst, src, collective.Spec{Kind: collective.Broadcast, Root: asRoot(root), Size: len(dst)}, Sum)
}

func asRoot(rank int) uint8 {
	if rank < 0 || rank > math.MaxUint8 {
		return math.MaxUint8 // which no job has
	}
	return uint8(rank)
}

// Reduce combines every member's src into the dst of the member of rank root. The others' dst is ignored.
func (s *Step) Reduce(ctx context.Context, g *Group, dst, src []byte, t DType, r Reduction, root int) *Op {
	if root != s.job.Rank() {
		dst = nil
	}
	spec := reducing(collective.Reduce, src, t)
	spec.Root = asRoot(root)
	return s.start(ctx, g, dst, src, spec, r)
}

// Gather puts all the members' src into the dst of the member of rank root, in order of rank. The others' dst is ignored.
func (s *Step) Gather(ctx context.Context, g *Group, dst, src []byte, root int) *Op {
	if root != s.job.Rank() {
		dst = nil
	}
	return s.start(ctx, g, dst, src, collective.Spec{Kind: collective.Gather, Root: asRoot(root), Size: len(src)}, Sum)
}

// Scatter cuts the src of the member of rank root into equal parts, and puts one in each member's dst, in order of rank.
// The others' src is ignored.
func (s *Step) Scatter(ctx context.Context, g *Group, dst, src []byte, root int) *Op {
	if root != s.job.Rank() {
		src = nil
	}
	return s.start(ctx, g, dst, src, collective.Spec{Kind: collective.Scatter, Root: asRoot(root), Size: len(dst)}, Sum)
}

// AllToAll cuts every member's src and dst into equal parts, one for each rank. Part j of rank i's src becomes part i of rank j's dst.
func (s *Step) AllToAll(ctx context.Context, g *Group, dst, src []byte) *Op {
	return s.start(ctx, g, dst, src, collective.Spec{Kind: collective.AllToAll, Size: len(src) / len(s.job.sites)}, Sum)
}

// AllGather puts all the members' src into every member's dst, in order of rank.
func (s *Step) AllGather(ctx context.Context, g *Group, dst, src []byte) *Op {
	return s.start(ctx, g, dst, src, collective.Spec{Kind: collective.AllGather, Size: len(src)}, Sum)
}

// Barrier ends when every member has started it.
func (s *Step) Barrier(ctx context.Context, g *Group) *Op {
	return s.start(ctx, g, nil, nil, collective.Spec{Kind: collective.Barrier}, Sum)
}

func (s *Step) start(ctx context.Context, g *Group, dst, src []byte, spec collective.Spec, r Reduction) *Op {
	spec.Average = r == Average
	j, o := s.job, &Op{step: s, done: make(chan struct{})}
	now := j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	switch {
	case s.core.Sealed():
		o.err = fmt.Errorf("%v: step %d is already being committed", spec.Kind, s.Number())
		close(o.done)
		return o
	case g == nil || g.job != j:
		o.err = fmt.Errorf("%v: the group is not one of job %q", spec.Kind, j.name)
	case j.core.IsDealt(g.number) && !slices.Contains(s.core.Dealt(), g.number):
		o.err = fmt.Errorf("%v: in step %d, group %d is dealt to host %d; run those that Step.Dealt lists", spec.Kind, s.number, g.number, s.core.Member(g.number, j.rank).ID)
	case r > Xor:
		o.err = fmt.Errorf("%v: reduction %d is unknown; use Sum or Average, for example", spec.Kind, r)
	case g.shift > codec.MaxInputShift, g.shift > 0 && (r != Sum || !spec.Type.Valid() || spec.Type.Integer()):
		o.err = fmt.Errorf("%v: only a sum of floats can be scaled, and by at most 2^%d", spec.Kind, codec.MaxInputShift)
	default:
		spec.Type = spec.Type.With(rules[r])
		o.err = s.checkBuffers(spec, dst, src)
	}
	if o.err == nil && j.core.Elastic() != nil {
		spec, o.err = j.elasticSpec(spec)
	}
	if o.err != nil {
		s.core.Abort(now, o.err.Error())
		close(o.done)
		return o
	}
	unwatch := context.AfterFunc(ctx, func() { j.endpoint.driver.Do(s.core.Expire) })
	o.core = s.core.SubmitScaled(now, g.number, spec, dst, src, g.shift, func() {
		unwatch()
		close(o.done)
	})
	s.loans.add(o.core, dst, src)
	return o
}

// checkBuffers needs the endpoint locked.
func (s *Step) checkBuffers(spec collective.Spec, dst, src []byte) error {
	// A step that has stopped borrows nothing, and its unfinished operations are
	// not the caller's mistake. Its error is the one to report.
	earlier := &s.loans
	if s.core.Detached() {
		earlier = new(loans)
	}
	if err := earlier.check(dst, src); err != nil {
		return fmt.Errorf("%v: %w", spec.Kind, err)
	}
	return spec.Check(s.job.Rank(), len(s.job.sites), len(dst), len(src))
}

// Abort asks for the step to abort, naming this site. Once this host has sealed
// the step and holds its results, the step may commit all the same; [Step.Commit] says.
func (s *Step) Abort(reason string) {
	if reason == Finished {
		s.AbortAs(Ended, reason)
	} else {
		s.AbortAs(Requested, reason)
	}
}

// AbortAs is [Step.Abort] with a cause that the other hosts can act on: [Left], [Paused], [Ended], [Announced], [Requested] or
// [Mislabelled]. Of several, the first in that order is preferred. Any other becomes Requested, with a reason that says so.
func (s *Step) AbortAs(cause Cause, detail string) {
	if !commit.Cause(cause).OfCallers() {
		cause, detail = Requested, fmt.Sprintf("%q is not a cause that AbortAs may give: %s", cause, detail)
	}
	s.job.endpoint.driver.Do(func(now time.Time) { s.core.AbortAs(now, commit.Cause(cause), detail) })
}

// AbortOnDeath makes a fixed job's step abort, as [Restarted], as soon as a host's relays have seen its process end. Otherwise it
// waits for that host to start again, or for the job's patience. It is for a job that no new process could go on with.
func (s *Step) AbortOnDeath() { s.job.endpoint.driver.Do(func(time.Time) { s.core.AbortOnDeath() }) }

// Label lets the step commit only if every host has given it the same text; otherwise it aborts as [Mislabelled], and the reason
// shows two that differ. A host that gives none has "". The last call before sealing counts. It goes with the vote, and adds no delay.
// A [Step.Replayed] step whose label is not the members' ends with [ErrExcluded].
func (s *Step) Label(text string) { s.job.endpoint.driver.Do(func(time.Time) { s.core.Label(text) }) }

// SetPurpose is a second [Step.Label], for a library that takes steps of its own among its
// caller's, and leaves the label to that caller. Hosts whose purposes differ abort as [Mismatch].
func (s *Step) SetPurpose(text string) {
	s.job.endpoint.driver.Do(func(time.Time) { s.core.SetPurpose(text) })
}

// Seal says that this host has no more operations for the step, and returns at once. The
// step then finishes and commits while the caller computes. [Step.Commit] gives the
// outcome, and the buffers are borrowed until it has.
func (s *Step) Seal() { s.job.endpoint.driver.Do(s.core.Seal) }

// Commit seals the step, and waits for its outcome.
// Nil means committed. Otherwise the error is an [*AbortedError], an
// [*InDoubtError], or [ErrJobLost], [ErrReplaced] or [net.ErrClosed] for a job that has ended.
// In an elastic job it may be [ErrExcluded]. If a dst has changed since this host voted,
// the job closes here, and the error says that the step has committed at the others.
// Once [Job.CatchUp] has given a state, that stands for the results of every earlier step.
//
// When ctx ends, Commit asks for an abort and waits up to three seconds more
// for the decision, before it reports the step as in doubt. They are the step's:
// what an [Op.Wait] has spent of them is not spent again.
func (s *Step) Commit(ctx context.Context) error {
	s.Seal()
	return s.conclude(ctx)
}

func (s *Step) conclude(ctx context.Context) error {
	err := s.awaitOutcome(ctx)
	if _, doubt := errors.AsType[*InDoubtError](err); doubt {
		var left time.Duration
		s.job.endpoint.driver.Do(func(now time.Time) {
			s.core.Expire(now)
			if s.doubtAt.IsZero() {
				s.doubtAt = now.Add(decisionTime)
			}
			left = s.doubtAt.Sub(now)
		})
		grace, cancel := context.WithTimeout(context.Background(), left)
		defer cancel()
		err = s.Resolve(grace)
		s.job.endpoint.driver.Do(func(time.Time) { s.core.Detach() })
	}
	return err
}

// Resolve waits for the outcome of a step that is in doubt, and gives it as
// [Step.Commit] does. If it has committed, every dst holds its result. It checks
// that, so no dst may be modified or freed until it has given the outcome.
func (s *Step) Resolve(ctx context.Context) error {
	err := s.awaitOutcome(ctx)
	doubt, _ := errors.AsType[*InDoubtError](err)
	s.job.endpoint.driver.Do(func(time.Time) {
		if doubt != nil && !s.told {
			s.job.doubt = doubt
			s.recordDoubtLocked()
		}
	})
	return err
}

func (s *Step) awaitOutcome(ctx context.Context) error {
	if err := s.awaitDecision(ctx); err != nil {
		return err
	}
	s.lastLook.Do(s.checkResults)
	return s.damage
}

// checkResults closes the job if a result is no longer what committed. It is too late for an abort, and this host must not go on.
func (s *Step) checkResults() {
	var checks []func() error
	s.job.endpoint.driver.Do(func(time.Time) { checks = s.core.LastLook() })
	failures := make([]error, min(len(checks), runtime.GOMAXPROCS(0)))
	share := func(worker int) {
		for i := worker; i < len(checks) && failures[worker] == nil; i += len(failures) {
			failures[worker] = checks[i]()
		}
	}
	var others sync.WaitGroup
	for worker := 1; worker < len(failures); worker++ {
		others.Go(func() { share(worker) })
	}
	share(0)
	others.Wait()
	if err := cmp.Or(failures...); err != nil {
		s.damage = fmt.Errorf("step %d of job %q committed, but %w; use none of its results, and join again to fetch them: %w", s.Number(), s.job.name, err, net.ErrClosed)
		s.job.close(closeTime)
	}
}

func (s *Step) awaitDecision(ctx context.Context) error {
	j := s.job
	err := j.await(ctx, func(time.Time) bool {
		_, decided := s.core.Outcome()
		return decided
	})
	now := j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	names := j.endpoint.names
	outcome, decided := s.core.Outcome()
	s.told = decided
	s.recordToldLocked(now)
	if decided && j.untold.number == s.number {
		j.untold = untoldStep{}
	}
	if decided && j.passed.number <= s.number {
		j.passed = untoldStep{}
	}
	switch {
	case decided && outcome.Committed:
		return nil
	case s.core.Excluded():
		err = ErrExcluded
	case decided:
		return j.abortedLocked(s.Number(), outcome.Fault)
	case ctx.Err() != nil && !j.closed && j.core.Ledger().Err() == nil:
		suspect := j.core.Ledger().Suspect(now)
		return &InDoubtError{Step: s.Number(), Site: names[suspect.Site], Reason: suspect.Detail, step: s}
	}
	return fmt.Errorf("step %d of job %q: %w", s.Number(), j.name, err)
}

// Op is an operation that has been started.
type Op struct {
	step *Step
	core *collective.Op // guarded by the endpoint's lock
	done chan struct{}
	err  error // if it was refused
}

// Done is closed when the operation has its result, or never will.
//
// When an elastic job's members change, the open step is run again among the new ones. But
// if Done or [Op.Wait] has shown a result by then, the step aborts, since that result is void.
func (o *Op) Done() <-chan struct{} {
	if j := o.step.job; o.core != nil && j.core.Elastic() != nil {
		j.endpoint.driver.Do(o.core.Await)
	}
	return o.done
}

// Wait returns nil when dst holds the operation's result, which is provisional
// until the step commits. Otherwise it returns what was wrong with the call, or
// the step's error as [Step.Commit] would. If ctx ends first, the step aborts.
func (o *Op) Wait(ctx context.Context) error {
	if o.core != nil {
		o.step.job.endpoint.driver.Do(o.core.Block)
	}
	select {
	case <-o.Done():
	case <-ctx.Done():
	}
	if o.err != nil {
		return o.err
	}
	var complete bool
	o.step.job.endpoint.driver.Do(func(time.Time) { complete = o.core.Complete() })
	if complete {
		return nil
	}
	return o.step.conclude(ctx)
}

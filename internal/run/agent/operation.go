package agent

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/braid-net/braid"
)

// An operation waits in its step until that has begun, which takes as long as
// any host of the job is away.
type operation struct {
	launch  func(*braid.Step) *braid.Op
	started chan struct{} // closed once op is set, or never will be
	op      *braid.Op

	kept     bool // in a part of the step that has committed; guarded by job.mu
	answered atomic.Bool
}

// operate starts a collective operation, and answers when it ends.
func (r *rank) operate(req request) {
	s := r.job.stepOf(r.localRank)
	op, err := r.start(s, req)
	if err != nil {
		// The other sites have started theirs, and would wait for this one.
		s.abort(fmt.Sprintf("%s: %v", r.job.rankName(r.localRank), err))
	}
	wait := r.wait
	if r.job.elastic() {
		wait = r.waitQuietly
	} else if r.job.spec.Outlasts {
		wait = r.waitThroughPauses
	}
	r.operations.Add(1)
	r.background.Go(func() {
		defer r.operations.Done()
		if err == nil {
			err = wait(s, op)
		}
		r.send(req.ID, reply{}, err)
		if op != nil {
			op.answered.Store(true)
		}
	})
}

func (r *rank) wait(s *step, o *operation) error {
	if o == nil || !r.outlives(o.started) || o.op == nil || !r.outlives(o.op.Done()) {
		return errStepFailed
	}
	if err := o.op.Wait(r.job.ctx); err != nil {
		s.abort(err.Error()) // the library knows; this only stops the wait for votes
		return errStepFailed
	}
	return nil
}

func (r *rank) groupOf(req request) (number int, g *braid.Group, err error) {
	if req.Group == nil {
		return r.job.groups[r.localRank][0], r.group, nil
	}
	g, err = r.job.lib.Group(*req.Group)
	return *req.Group, g, err
}

func (r *rank) start(s *step, req request) (*operation, error) {
	src, srcSegment, srcErr := r.resolve(req.Src)
	dst, dstSegment, dstErr := r.resolve(req.Dst)
	number, g, groupErr := r.groupOf(req)
	if err := errors.Join(srcErr, dstErr, groupErr); err != nil {
		return nil, err
	}
	launch, err := r.launcher(req, g.Scaled(req.Shift), dst, src)
	if err != nil {
		return nil, err
	}
	if dstSegment != nil {
		// The library would otherwise fault these pages in one at a time, while
		// holding the lock that all the endpoint's traffic needs.
		if fresh := dstSegment.untouched(req.Dst); fresh != nil {
			r.background.Go(func() { populate(fresh) })
		}
	}
	return s.add(number, launch, srcSegment, dstSegment), nil
}

// launcher returns what starts a request's operation in a step.
func (r *rank) launcher(req request, g *braid.Group, dst, src []byte) (launch func(*braid.Step) *braid.Op, err error) {
	var (
		ctx       = r.job.ctx
		root      int
		dtype     braid.DType
		reduction braid.Reduction
	)
	if slices.Contains([]string{"broadcast", "reduce", "gather", "scatter"}, req.Type) {
		root, err = r.rootOf(req.Type, req.Root)
	}
	adds := slices.Contains([]string{"all_reduce", "reduce_scatter", "reduce"}, req.Type)
	if err == nil && adds {
		dtype, err = braid.ParseDType(req.DType)
	}
	if err == nil && adds {
		reduction, err = braid.ParseReduction(req.Op)
	}
	switch req.Type {
	case "all_reduce":
		launch = func(s *braid.Step) *braid.Op { return s.AllReduce(ctx, g, dst, src, dtype, reduction) }
	case "reduce_scatter":
		launch = func(s *braid.Step) *braid.Op { return s.ReduceScatter(ctx, g, dst, src, dtype, reduction) }
	case "reduce":
		launch = func(s *braid.Step) *braid.Op { return s.Reduce(ctx, g, dst, src, dtype, reduction, root) }
	case "broadcast":
		launch = func(s *braid.Step) *braid.Op { return s.Broadcast(ctx, g, dst, src, root) }
	case "gather":
		launch = func(s *braid.Step) *braid.Op { return s.Gather(ctx, g, dst, src, root) }
	case "scatter":
		launch = func(s *braid.Step) *braid.Op { return s.Scatter(ctx, g, dst, src, root) }
	case "all_gather":
		launch = func(s *braid.Step) *braid.Op { return s.AllGather(ctx, g, dst, src) }
	case "all_to_all":
		launch = func(s *braid.Step) *braid.Op { return s.AllToAll(ctx, g, dst, src) }
	case "barrier":
		launch = func(s *braid.Step) *braid.Op { return s.Barrier(ctx, g) }
	default:
		err = fmt.Errorf("unknown request type %q", req.Type)
	}
	return launch, err
}

package reduce

import (
	"maps"

	"github.com/zeebo/xxh3"
)

// With error feedback, what a host's rounding takes from a slice in one step is added
// to the same slice in the next. Each host rounds each slice once, wherever it is in
// the slice's tree, so it does not matter that the trees change.

// residualLife is for how many commits a residual waits for its operation to come again.
const residualLife = 64

// residualName is how an operation is known again in a later step.
type residualName struct {
	group, index uint32
	spec         Spec
}

// residual has two buffers as long as its operation's input. A step reads one and
// writes the other, and only a commit swaps them: so an abort leaves no trace.
type residual struct {
	committed, next []carried // by slice
	unused          int       // commits
}

// carried is one slice's residual. It lies in memory from step to step, so it is hashed.
type carried struct {
	values []byte
	hash   uint64
}

// takeResidual returns the operation's residual, or nil if it has no use for one.
func (o *Op) takeResidual() *residual {
	j := o.attempt.job
	if !j.cfg.ErrorFeedback || !o.spec.reduces() || !o.codec().Lossy() {
		return nil
	}
	name := residualName{o.name.Group, o.name.Index, o.spec}
	r := j.residuals[name]
	if r == nil {
		r = new(residual)
		j.residuals[name] = r
	}
	if r.next == nil {
		buffer := make([]byte, o.spec.Size)
		for _, sl := range o.slices {
			r.next = append(r.next, carried{values: buffer[sl.offset:][:sl.size]})
		}
	}
	return r
}

// of returns one slice's parts of the two buffers. It accepts nil.
func (r *residual) of(i int) (committed, next *carried) {
	if r == nil {
		return nil, nil
	}
	if r.committed != nil {
		committed = &r.committed[i]
	}
	return committed, &r.next[i]
}

// feedBack gives a task's sum its residuals. One that has been damaged is dropped: the
// result is then still within its bound, while an abort would meet the same residual again.
func (t *Task) feedBack() {
	if c := t.residual; c != nil && xxh3.Hash(c.values) == c.hash {
		t.sum.Residual = c.values
	}
	if t.nextResidual != nil {
		t.sum.NextResidual = t.nextResidual.values
	}
}

// sealResidual is for a task whose sum has been made.
func (t *Task) sealResidual() {
	if c := t.nextResidual; c != nil {
		c.hash = xxh3.Hash(c.values)
	}
}

// advanceResiduals is for a step that has committed.
func (a *Attempt) advanceResiduals() {
	for _, r := range a.job.residuals {
		r.unused++
	}
	for _, o := range a.ops {
		if r := o.residual; r != nil {
			r.committed, r.next, r.unused = r.next, r.committed, 0
		}
	}
	maps.DeleteFunc(a.job.residuals, func(_ residualName, r *residual) bool { return r.unused > residualLife })
}

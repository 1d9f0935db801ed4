package collective

import "maps"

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
	committed, next []byte
	unused          int // commits
}

// takeResidual returns the operation's residual, or nil if it has no use for one.
func (o *Op) takeResidual() *residual {
	j := o.step.job
	if !j.cfg.ErrorFeedback || !o.codec().Lossy() {
		return nil
	}
	name := residualName{o.name.group, o.name.index, o.spec}
	r := j.residuals[name]
	if r == nil {
		r = new(residual)
		j.residuals[name] = r
	}
	if r.next == nil {
		r.next = make([]byte, o.spec.Size)
	}
	return r
}

// of returns one slice's parts of the two buffers. It accepts nil.
func (r *residual) of(sl *slice) (committed, next []byte) {
	if r == nil {
		return nil, nil
	}
	if r.committed != nil {
		committed = r.committed[sl.offset:][:sl.size]
	}
	return committed, r.next[sl.offset:][:sl.size]
}

// advanceResiduals is for a step that has committed.
func (s *Step) advanceResiduals() {
	for _, r := range s.job.residuals {
		r.unused++
	}
	for _, o := range s.ops {
		if r := o.residual; r != nil {
			r.committed, r.next, r.unused = r.next, r.committed, 0
		}
	}
	maps.DeleteFunc(s.job.residuals, func(_ residualName, r *residual) bool { return r.unused > residualLife })
}

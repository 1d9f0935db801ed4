package check

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

// truth is what an operation must have given.
type truth struct {
	call    record.Call
	digests []string // by rank; where sums round, empty until a result is found good
}

// judgeResult compares what a host holds with what the inputs add up to.
func (j *job) judgeResult(s *step, host record.Host, op record.Op, promise Promise) {
	j.Results++
	if err := j.compare(s, host, op); err != nil {
		j.violate(promise, "operation %d of group %d in %s is wrong at %s: %v", op.Index, op.Group, j.name(s), host, err)
	}
}

func (j *job) compare(s *step, host record.Host, op record.Op) error {
	members := j.membersOf(s, op.Group)
	rank := slices.Index(members, host)
	if rank < 0 || len(members) != len(j.spec.Sites()) {
		return errors.New("it is not a member")
	}
	which := [2]int{op.Group, op.Index}
	t := s.truths[which]
	if t == nil || t.digests[rank] == "" {
		call, inputs, err := j.inputsOf(s, members, op)
		if err != nil {
			return err
		}
		if call.Kind == record.Broadcast && j.roots != nil {
			call.Root = slices.Index(j.spec.Sites(), j.roots[call.Root])
			if call.Root < 0 {
				return errors.New("the broadcast's root was not a member")
			}
		}
		if t == nil {
			t = &truth{call, make([]string, len(members))}
			if s.truths == nil {
				s.truths = map[[2]int]*truth{}
			}
			s.truths[which] = t
		}
		if err := j.learn(t, inputs, rank, op.Output); err != nil {
			return fmt.Errorf("%+v: %w", call, err)
		}
	}
	if op.Output != t.digests[rank] {
		return fmt.Errorf("%+v: its digest is %s, not %s", t.call, op.Output, t.digests[rank])
	}
	return nil
}

// inputsOf makes again, by rank, the inputs that were recorded for an operation.
func (j *job) inputsOf(s *step, members []record.Host, of record.Op) (call record.Call, inputs [][]byte, err error) {
	for rank, member := range members {
		ops := s.entered[member].Ops
		i := slices.IndexFunc(ops, func(op record.Op) bool { return op.Group == of.Group && op.Index == of.Index })
		if i < 0 || (rank > 0 && ops[i].Call != call) {
			return call, nil, fmt.Errorf("%s made no such call", member)
		}
		call = ops[i].Call
		input := make([]byte, call.Count*sample.Size(call.Type))
		sample.Fill(input, ops[i].Key, call.Type, call.Rounds, len(j.watch.setup.Sites))
		if record.Digest(input) != ops[i].Input {
			return call, nil, fmt.Errorf("the input of %s is not what its key makes", member)
		}
		inputs = append(inputs, input)
	}
	return call, inputs, nil
}

// learn fills in a truth's digests. Where the bits depend on the order of
// adding, it takes those of the first result that is within the rounding bound.
func (j *job) learn(t *truth, inputs [][]byte, rank int, output string) error {
	part := func(whole []byte, rank int) []byte {
		if t.call.Kind != record.ReduceScatter {
			return whole
		}
		n, k, size := t.call.Count, len(inputs), sample.Size(t.call.Type)
		return whole[rank*n/k*size : (rank+1)*n/k*size]
	}
	if !t.call.Rounds || j.spec.Reproducible {
		whole := exactResult(t.call, inputs)
		for r := range t.digests {
			t.digests[r] = record.Digest(part(whole, r))
		}
		return nil
	}
	result, err := j.in.Kept(output)
	if err != nil {
		return err
	}
	for i := range inputs {
		inputs[i] = part(inputs[i], rank)
	}
	if err := withinRounding(t.call, inputs, result, j.spec.Rounding(t.call)); err != nil {
		return err
	}
	for r := range t.digests {
		if r == rank || t.call.Kind == record.AllReduce {
			t.digests[r] = output
		}
	}
	return nil
}

// exactResult adds in float32 in the order of the sites, and rounds once.
func exactResult(call record.Call, inputs [][]byte) []byte {
	switch call.Kind {
	case record.Barrier:
		return nil
	case record.Broadcast:
		return inputs[call.Root]
	case record.AllGather:
		return slices.Concat(inputs...)
	}
	result := make([]byte, len(inputs[0]))
	for at := 0; at < len(result); at += sample.Size(call.Type) {
		var sum float32
		for _, input := range inputs {
			sum += sample.Get(input[at:], call.Type)
		}
		if call.Average {
			sum /= float32(len(inputs))
		}
		sample.Put(result[at:], call.Type, sum)
	}
	return result
}

// withinRounding allows what any order of adding could give: one rounding for
// each term after the first, in float32 and again in the type, and one to divide.
// If a codec rounds each element by up to e, it allows that codec's bound instead.
func withinRounding(call record.Call, inputs [][]byte, result []byte, e float64) error {
	if len(result) != len(inputs[0]) {
		return fmt.Errorf("it has %d bytes, not %d", len(result), len(inputs[0]))
	}
	terms := float64(len(inputs))
	unit := math.Ldexp(1, -sample.Precision(call.Type))
	if call.Type != sample.F32 {
		unit += 0x1p-24
	}
	bound, size := terms*unit/(1-terms*unit), sample.Size(call.Type)
	if e > 0 {
		bound = math.Pow(1+e+0x1p-20+math.Ldexp(2, -sample.Precision(call.Type)), terms) - 1
	}
	const blockLen = 32
	for first := 0; first < len(result); first += blockLen * size {
		var sums, magnitudes [blockLen]float64
		var reach float64 // the most that a partial sum in the block can be
		count := min(blockLen, (len(result)-first)/size)
		for i := range count {
			sums[i], magnitudes[i] = total(call, inputs, first+i*size)
			reach = max(reach, (magnitudes[i]+math.Abs(sums[i]))/2)
		}
		for i := range count {
			at, allowed := first+i*size, bound*magnitudes[i]
			if e > 0 {
				allowed = bound * reach
			}
			if got := float64(sample.Get(result[at:], call.Type)); !(math.Abs(got-sums[i]) <= allowed) {
				return fmt.Errorf("byte %d holds %g, not %g", at, got, sums[i])
			}
		}
	}
	return nil
}

// total returns the sum or average of the elements at one place, and that of their magnitudes.
func total(call record.Call, inputs [][]byte, at int) (sum, magnitude float64) {
	for _, input := range inputs {
		value := float64(sample.Get(input[at:], call.Type))
		sum, magnitude = sum+value, magnitude+math.Abs(value)
	}
	if call.Average {
		return sum / float64(len(inputs)), magnitude / float64(len(inputs))
	}
	return sum, magnitude
}

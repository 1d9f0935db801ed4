package sim

import (
	"bytes"
	"math"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

// operation is one collective operation of one attempt at a step. Its inputs
// depend on its name alone, so its result can be worked out here, without
// package tensor and without knowing the trees.
type operation struct {
	group, index uint32
	spec         collective.Spec
	name         uint64
	ranks        int
	// rough inputs round when added, so that the order shows. Others are small
	// whole numbers, whose partial sums every type holds exactly.
	rough    bool
	codec    codec.Codec
	feedback bool

	inputs [][]byte // by rank, when first needed
	whole  []byte   // the result, before it is scattered
	agreed []byte   // of an all-reduce that is rounded: the first result that was judged
}

func (o *operation) adds() bool {
	return o.spec.Kind == collective.AllReduce || o.spec.Kind == collective.ReduceScatter || o.spec.Kind == collective.Reduce
}

// input returns a rank's input, which the caller must not modify.
func (o *operation) input(rank int) []byte {
	if o.inputs == nil {
		o.inputs = make([][]byte, o.ranks)
	}
	if o.inputs[rank] != nil {
		return o.inputs[rank]
	}
	size := o.spec.Size
	if o.spec.Kind == collective.Scatter || o.spec.Kind == collective.AllToAll {
		size *= o.ranks
	}
	b, start := make([]byte, size), int(mix(o.name, uint64(rank))%patternPeriod)
	for at := 0; at < len(b); {
		at += copy(b[at:], pattern[(start+at)%patternPeriod:patternPeriod])
	}
	if t, step := o.spec.Type, o.spec.Type.Size(); o.adds() {
		most := 256 / o.ranks
		for at := 0; at < len(b); at += step {
			v := float32(int(b[at])*most>>7 - most)
			if o.rough {
				v = (v + 0.5) * (1 + float32(b[at+1])/257)
			}
			store(b[at:], t, v)
		}
	}
	o.inputs[rank] = b
	return b
}

// result returns what a rank must hold, which the caller must not modify.
func (o *operation) result(rank int) []byte {
	t, size := o.spec.Type, o.spec.Size
	switch root := int(o.spec.Root); {
	case rank != root && (o.spec.Kind == collective.Reduce || o.spec.Kind == collective.Gather):
		return nil
	case o.spec.Kind == collective.Scatter:
		return o.input(root)[rank*size:][:size]
	case o.spec.Kind == collective.AllToAll:
		var parts []byte
		for from := range o.ranks {
			parts = append(parts, o.input(from)[rank*size:][:size]...)
		}
		return parts
	case o.whole != nil:
	case o.spec.Kind == collective.Broadcast:
		o.whole = o.input(int(o.spec.Root))
	case o.spec.Kind == collective.AllGather, o.spec.Kind == collective.Gather:
		for from := range o.ranks {
			o.whole = append(o.whole, o.input(from)...)
		}
	case o.adds():
		step := t.Size()
		sums := make([]float32, size/step)
		for from := range o.ranks {
			in := o.input(from)
			for i := range sums {
				sums[i] += load(in[i*step:], t)
			}
		}
		o.whole = make([]byte, size)
		for i, sum := range sums {
			if o.spec.Average {
				sum /= float32(o.ranks)
			}
			store(o.whole[i*step:], t, sum)
		}
	}
	if o.spec.Kind == collective.ReduceScatter {
		n := size / t.Size()
		return o.whole[rank*n/o.ranks*t.Size() : (rank+1)*n/o.ranks*t.Size()]
	}
	return o.whole
}

// right reports whether a rank holds a result that it may.
func (o *operation) right(rank int, got []byte) bool {
	const leastRounded = 4 << 10
	want := o.result(rank)
	if !o.codec.Lossy() || !o.adds() || o.spec.Size < leastRounded || o.ranks == 1 {
		return bytes.Equal(got, want)
	}
	if o.agreed != nil {
		return bytes.Equal(got, o.agreed)
	}
	t, allowed := o.spec.Type, o.allowed()
	for at := 0; at < len(want); at += t.Size() {
		if !(math.Abs(float64(load(got[at:], t)-load(want[at:], t))) <= allowed) {
			return false
		}
	}
	if o.spec.Kind == collective.AllReduce {
		o.agreed = bytes.Clone(got)
	}
	return true
}

// allowed is a lossy codec's bound in docs/arithmetic.md, for partial sums of at most 256.
func (o *operation) allowed() float64 {
	unit := map[tensor.DType]float64{tensor.F32: 0x1p-24, tensor.BF16: 0x1p-8, tensor.F16: 0x1p-11}[o.spec.Type]
	each := map[string]float64{"int8": 1.0 / 254, "int4": 1.0 / 14}[o.codec.String()] + 0x1p-20 + 2*unit
	n := float64(o.ranks)
	share := math.Pow(1+each, n) - 1
	if o.feedback {
		share = 2 * n * each / (1 - 2*n*each)
	}
	if o.spec.Average {
		share = (share + unit) / n // what it is compared with has been rounded too
	}
	return 256 * share
}

// buffers returns fresh ones for a rank, with rubbish in dst.
func (o *operation) buffers(rank int) (dst, src []byte) {
	dst = bytes.Repeat([]byte{0xA5}, len(o.result(rank)))
	if (o.spec.Kind != collective.Broadcast && o.spec.Kind != collective.Scatter) || rank == int(o.spec.Root) {
		src = bytes.Clone(o.input(rank))
	}
	return dst, src
}

func store(b []byte, t tensor.DType, v float32) { sample.Put(b, t.String(), v) }

func load(b []byte, t tensor.DType) float32 { return sample.Get(b, t.String()) }

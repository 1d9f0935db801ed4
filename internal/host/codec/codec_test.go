package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

var types = []tensor.DType{tensor.F32, tensor.BF16, tensor.F16}

func body(c Chunk) []byte { return slices.Concat(c.Head(), c.Payload) }

func value(b []byte, t tensor.DType, i int) float64 {
	wide := tensor.Widen(make([]byte, 4), b[i*t.Size():][:t.Size()], t)
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(wide)))
}

// tree sums one slice over sites. Each site's parent comes before it, and site 0 is the root.
type tree struct {
	Slice
	parents   []int
	inputs    [][]byte
	weights   []uint16 // nil for a plain sum
	residuals [][]byte // nil for no feedback
}

func (tr *tree) sum(w *Worker) (result []byte, err error) {
	size, divisor := len(tr.inputs[0]), 0
	partials := make([][][]byte, len(tr.inputs))
	for site, own := range slices.Backward(tr.inputs) {
		s := Sum{Slice: tr.Slice, Own: own, Partials: partials[site], OwnAt: site % (len(partials[site]) + 1)}
		if tr.weights != nil {
			s.Weight, s.MeanWeight = tr.weights[site], tr.meanWeight()
			divisor += int(s.Weight)
		}
		if tr.residuals != nil {
			s.Residual, s.NextResidual = tr.residuals[site], make([]byte, size)
			tr.residuals[site] = s.NextResidual
		}
		var c Chunk
		if site > 0 {
			c, _, err = w.Partial(make([]byte, size), &s)
			partials[tr.parents[site]] = append(partials[tr.parents[site]], body(c))
		} else {
			result = make([]byte, size)
			c, _, err = w.Total(result, make([]byte, size), &s, max(divisor, 1))
			err = errors.Join(err, spread(w, c, result, tr.Slice))
		}
		if err != nil {
			return nil, fmt.Errorf("site %d: %w", site, err)
		}
	}
	return result, nil
}

func (tr *tree) meanWeight() uint16 {
	total := len(tr.weights) - 1
	for _, weight := range tr.weights {
		total += int(weight)
	}
	return uint16(total / len(tr.weights))
}

func spread(w *Worker, c Chunk, result []byte, s Slice) error {
	copied := make([]byte, len(result))
	onward, err := w.Unpack(copied, body(c), s)
	if err == nil && (!bytes.Equal(copied, result) || !bytes.Equal(body(onward), body(c))) {
		return errors.New("the result changed on its way")
	}
	return err
}

// awkward returns values of one of the kinds that might make a check cry wolf.
func awkward(r *rand.Rand, kind int, t tensor.DType, elements int) (b []byte) {
	bits := 8 * t.Size()
	sign := uint32(1) << (bits - 1)
	largest := map[tensor.DType]uint32{tensor.F32: 0x7f7fffff, tensor.BF16: 0x7f7f, tensor.F16: 0x7bff}[t]
	centre, spread := r.Uint32N(largest), uint32(1)<<r.IntN(bits-1)
	for i := range elements {
		word := [...]uint32{
			r.Uint32N(largest + 1), // any finite value
			r.Uint32N(4),           // the least subnormals
			largest - r.Uint32N(2),
			min(centre+r.Uint32N(spread), largest),
			centre, // every rounding goes the same way
			centre * uint32(i%97/96),
			r.Uint32(), // infinities and NaNs too
		}[kind%7]
		if kind/7%2 == 1 {
			word |= r.Uint32() & sign
		}
		b = append(b, binary.LittleEndian.AppendUint32(nil, word)[:t.Size()]...)
	}
	return b
}

func randomTree(r *rand.Rand) *tree {
	tr := &tree{Slice: Slice{Number: r.IntN(9), Type: types[r.IntN(3)], Codec: All[r.IntN(len(All))]}}
	sites, elements, kind := 1+r.IntN(1+r.IntN(32)), r.IntN(1+r.IntN(400)), r.IntN(14)
	if r.IntN(100) == 0 {
		elements = wire.ChunkSize / tr.Type.Size()
	}
	average, heaviest, chain := r.IntN(2) == 0, []uint32{1, 1, 3, 65535}[r.IntN(4)], r.IntN(3) == 0
	for site := range sites {
		parent := r.IntN(max(site, 1))
		if chain {
			parent = site - 1
		}
		if r.IntN(10) == 0 {
			kind = r.IntN(14)
		}
		tr.parents, tr.inputs = append(tr.parents, parent), append(tr.inputs, awkward(r, kind, tr.Type, elements))
		if average {
			tr.weights = append(tr.weights, uint16(1+r.Uint32N(heaviest)))
		}
	}
	return tr
}

// wantBounded holds a result to what docs/arithmetic.md says of a lossy codec, which an exact one meets too.
func wantBounded(t *testing.T, tr *tree, result []byte) {
	t.Helper()
	n, elements, total := float64(len(tr.inputs)), len(result)/tr.Type.Size(), 0.0
	sums, reach := make([]float64, elements), make([]float64, elements/32+1)
	for _, weight := range tr.weights {
		total += float64(weight)
	}
	for i := range sums {
		var positive, negative float64 // of the finite inputs, which are rounded before they meet one that is not
		for site, input := range tr.inputs {
			v := value(input, tr.Type, i)
			if tr.weights != nil {
				v *= float64(tr.weights[site]) / total
			}
			sums[i] += v
			if math.Abs(v) <= math.MaxFloat64 {
				positive, negative = positive+max(v, 0), negative-min(v, 0)
			}
		}
		reach[i/32] = max(reach[i/32], positive, negative)
	}
	e, written := map[string]float64{"int8": 1.0 / 254, "int4": 1.0 / 14}[tr.Codec.String()]
	if tr.Codec.Lossy() && !written {
		t.Fatalf("no bound is written here for %v: see CONTRIBUTING.md", tr.Codec)
	}
	each := e + 0x1p-20 + 2*tr.Type.Unit()
	for i, sum := range sums {
		got := value(result, tr.Type, i)
		allowed := (math.Pow(1+each, n)-1)*reach[i/32] + 4*n*n*math.Pow(1+each, n)*max(tr.Type.Least(), 0x1p-133)
		var right bool
		switch {
		case math.IsNaN(sum):
			right = math.IsNaN(got)
		case math.IsInf(sum, 0):
			right = got == sum
		case math.IsInf(got, 0):
			right = tr.weights == nil && math.Abs(sum)+allowed > tr.Type.Largest()
		default:
			right = tr.residuals != nil || math.Abs(got-sum) <= allowed
		}
		if !right || (math.IsNaN(got) && !math.IsNaN(sum)) {
			t.Fatalf("%v of %v, %v sites, weights %v: element %d is %g, want %g ± %g", tr.Codec, tr.Type, n, tr.weights, i, got, sum, allowed)
		}
	}
}

func TestNoValuesRaiseAFalseAlarmOrPassTheirBound(t *testing.T) {
	w, trees := new(Worker), uint64(20000)
	if testing.Short() {
		trees = 1000
	}
	for seed := range trees {
		r := rand.New(rand.NewPCG(seed, 0))
		tr, steps := randomTree(r), 1
		if tr.Codec.Lossy() && seed%2 == 0 {
			tr.residuals, steps = make([][]byte, len(tr.inputs)), 3
		}
		for range steps {
			result, err := tr.sum(w)
			if err != nil {
				t.Fatalf("seed %d: %v of %v: %v", seed, tr.Codec, tr.Type, err)
			}
			wantBounded(t, tr, result)
		}
		if exact := tr.Codec; !exact.Lossy() && exact != Raw {
			coded, _ := tr.sum(w)
			tr.Codec = Raw
			raw, _ := tr.sum(w)
			if !bytes.Equal(coded, raw) {
				t.Fatalf("seed %d: %v and raw differ", seed, exact)
			}
		}
	}
}

// chainOf returns six sites' full slices of values like real gradients.
func chainOf(c Codec, t tensor.DType) *tree {
	tr := &tree{Slice: Slice{Type: t, Codec: c}, parents: []int{0, 0, 1, 2, 3, 4}}
	format, _ := gradient.ParseFormat(t.String())
	for site := range tr.parents {
		tr.inputs = append(tr.inputs, make([]byte, wire.ChunkSize))
		gradient.NewStep(format, gradient.Floats, len(tr.parents), 1, 0).Fill(tr.inputs[site], 0, site)
	}
	return tr
}

func TestFeedbackKeepsErrorsFromAddingUp(t *testing.T) {
	const steps = 40
	for _, dtype := range types {
		// drift is the relative error of the mean of all the steps' averages.
		drift := func(feedback bool) float64 {
			tr, w := chainOf(Int4, dtype), new(Worker)
			tr.weights = []uint16{1, 1, 1, 1, 1, 1}
			if feedback {
				tr.residuals = make([][]byte, len(tr.inputs))
			}
			var off, size float64
			var results [][]byte
			for step := range steps {
				tr.parents[5] = step % 5 // the trees may change
				result, _ := tr.sum(w)
				results = append(results, result)
			}
			meanOf := func(arrays [][]byte, i int) (mean float64) {
				for _, a := range arrays {
					mean += value(a, dtype, i) / float64(len(arrays))
				}
				return mean
			}
			for i := range 2000 {
				off += math.Pow(meanOf(results, i)-meanOf(tr.inputs, i), 2)
				size += math.Pow(meanOf(tr.inputs, i), 2)
			}
			return math.Sqrt(off / size)
		}
		if with, without := drift(true), drift(false); !(with < 0.01 && without > 0.1) {
			t.Errorf("%v: the mean of %d steps is off by %.4f with feedback and %.4f without", dtype, steps, with, without)
		}
	}
}

// A flip may leave what a chunk decodes to as it was, but may never change it unseen.
func TestNoFlippedBitOfAChunkGetsThrough(t *testing.T) {
	const size = 1024
	w, room, dst := new(Worker), make([]byte, size), make([]byte, size)
	for _, c := range All {
		for _, dtype := range types {
			tr := chainOf(c, dtype)
			up, _, _ := w.Partial(room, &Sum{Slice: tr.Slice, Own: tr.inputs[1][:size]})
			sum := Sum{Slice: tr.Slice, Own: tr.inputs[0][:size], Partials: [][]byte{body(up)}}
			down, _, _ := w.Total(dst, room, &sum, 1)
			want, result := bytes.Clone(dst), body(down)
			eachFlip(sum.Partials[0], func(bit int) {
				_, culprit, err := w.Total(dst, room, &sum, 1)
				if (err == nil && !bytes.Equal(dst, want)) || (err != nil && culprit != 0) {
					t.Fatalf("%v of %v: bit %d of a partial sum gave %v, blaming %d", c, dtype, bit, err, culprit)
				}
			})
			eachFlip(result, func(bit int) {
				_, err := w.Unpack(dst, result, tr.Slice)
				if err == nil && !bytes.Equal(dst, want) {
					t.Fatalf("%v of %v: bit %d of a result got through", c, dtype, bit)
				}
			})
		}
	}
}

func eachFlip(b []byte, try func(bit int)) {
	for bit := range 8 * len(b) {
		b[bit/8] ^= 1 << (bit % 8)
		try(bit)
		b[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzChunks(f *testing.F) {
	const size = 520
	w := new(Worker)
	for _, c := range All {
		for i, dtype := range types {
			tr := chainOf(c, dtype)
			sum := Sum{Slice: tr.Slice, Own: tr.inputs[0][:size]}
			up, _, _ := w.Partial(make([]byte, size), &sum)
			down, _, _ := w.Total(make([]byte, size), make([]byte, size), &sum, 1)
			f.Add(body(up), uint8(c), uint8(i), uint8(size/4))
			f.Add(body(down), uint8(c), uint8(i), uint8(size/4))
		}
	}
	f.Fuzz(func(t *testing.T, chunk []byte, c, dtype, words uint8) {
		s, size := Slice{Codec: All[int(c)%len(All)], Type: types[dtype%3]}, 4*int(words)
		_, _ = w.Unpack(make([]byte, size), chunk, s)
		_, _, _ = w.Partial(make([]byte, size), &Sum{Slice: s, Own: make([]byte, size), Partials: [][]byte{chunk}})

		// As values, no bytes may raise an alarm.
		third := min(len(chunk)/12*4, wire.ChunkSize)
		tr := tree{Slice: s, parents: []int{0, 0, 1}, inputs: [][]byte{chunk[:third], chunk[third:][:third], chunk[2*third:][:third]}}
		result, err := tr.sum(w)
		if err != nil {
			t.Fatal(err)
		}
		wantBounded(t, &tr, result)
	})
}

// stages returns what a leaf, a root with one child and a receiver each do with a full slice.
func stages(c Codec, t tensor.DType) map[string]func() {
	tr, w, room, dst := chainOf(c, t), new(Worker), make([]byte, wire.ChunkSize), make([]byte, wire.ChunkSize)
	leaf := Sum{Slice: tr.Slice, Own: tr.inputs[1]}
	up, _, _ := w.Partial(room, &leaf)
	root := Sum{Slice: tr.Slice, Own: tr.inputs[0], Partials: [][]byte{body(up)}}
	down, _, _ := w.Total(dst, room, &root, 1)
	result := body(down)
	return map[string]func(){
		"leaf":    func() { _, _, _ = w.Partial(room, &leaf) },
		"root":    func() { _, _, _ = w.Total(dst, room, &root, 1) },
		"receive": func() { _, _ = w.Unpack(dst, result, tr.Slice) },
	}
}

func TestAWorkerDoesNotAllocate(t *testing.T) {
	for _, c := range All {
		for _, dtype := range types {
			for name, stage := range stages(c, dtype) {
				if n := testing.AllocsPerRun(3, stage); n > 0 {
					t.Errorf("%v of %v: a %s makes %v allocations", c, dtype, name, n)
				}
			}
		}
	}
}

func BenchmarkSlice(b *testing.B) {
	for _, c := range All {
		for _, dtype := range types[:2] {
			for _, name := range []string{"leaf", "root", "receive"} {
				b.Run(fmt.Sprint(c, "/", dtype, "/", name), func(b *testing.B) {
					stage := stages(c, dtype)[name]
					b.SetBytes(wire.ChunkSize)
					for b.Loop() {
						stage()
					}
				})
			}
		}
	}
}

package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
)

// drawn returns values from least to four times that.
func drawn(r *rand.Rand, t tensor.DType, elements int, least float32) []byte {
	var wide []byte
	for range elements {
		wide = binary.LittleEndian.AppendUint32(wide, math.Float32bits(least*(1+3*r.Float32())))
	}
	narrow := make([]byte, elements*t.Size())
	tensor.Narrow(narrow, wide, t)
	return narrow
}

func valueAt(b []byte, t tensor.DType, i int) float64 {
	wide := tensor.Widen(make([]byte, 4), b[i*t.Size():][:t.Size()], t)
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(wide)))
}

// average commits one all-reduce, and returns the first site's result.
func (o *overlay) average(steps []*collective.Step, t tensor.DType, inputs [][]byte) []byte {
	spec := collective.Spec{Kind: collective.AllReduce, Type: t, Average: true, Size: len(inputs[0])}
	results := make([][]byte, len(steps))
	for rank, s := range steps {
		results[rank] = make([]byte, spec.Size)
		s.Submit(o.now, 0, spec, results[rank], inputs[rank], nil)
	}
	o.commit(steps)
	return results[0]
}

func TestAReproducibleAverageWithWeightsRoundsOnce(t *testing.T) {
	weights := []int{3, 5, 7}
	for dtype := range landmarks {
		for _, elements := range []int{64, 200_000} { // a star round the leader, and stars round every site
			t.Run(fmt.Sprint(dtype, " ", elements), func(t *testing.T) {
				r := rand.New(rand.NewPCG(1, 2))
				var inputs [][]byte
				var terms []tensor.Term
				for rank, weight := range weights {
					inputs = append(inputs, drawn(r, dtype, elements, 1))
					terms = append(terms, tensor.Term{Data: inputs[rank], Weight: uint16(weight)})
				}
				want := make([]byte, len(inputs[0]))
				tensor.Sum(want, terms, dtype, 3+5+7)
				o := newOverlay(t, len(weights))
				_, steps := o.beginJob(collective.JobConfig{Reproducible: true, Weights: weights})
				if !bytes.Equal(o.average(steps, dtype, inputs), want) {
					t.Error("the result is not the weighted inputs added in order and rounded once")
				}
			})
		}
	}
}

func TestFeedbackKeepsErrorsFromAddingUpWhateverTheWeights(t *testing.T) {
	const elements, commits = 4096, 100
	for _, weights := range [][]int{{5, 3, 1}, {50_000, 30_001, 40_000}, {1, collective.MaxWeight, collective.MaxWeight}} {
		for _, least := range []float32{1.0 / 256, 1, 1000} {
			t.Run(fmt.Sprint(weights, " ", least), func(t *testing.T) {
				r, total := rand.New(rand.NewPCG(1, 2)), float64(weights[0]+weights[1]+weights[2])
				var inputs [][]byte
				for range weights {
					inputs = append(inputs, drawn(r, tensor.F16, elements, least))
				}
				o := newOverlay(t, len(weights))
				jobs, steps := o.beginJob(collective.JobConfig{Codec: codec.Int4, ErrorFeedback: true, Weights: weights})
				var off [elements]float64
				for range commits {
					result := o.average(steps, tensor.F16, inputs)
					for i := range off {
						off[i] += valueAt(result, tensor.F16, i)
						for rank, weight := range weights {
							off[i] -= valueAt(inputs[rank], tensor.F16, i) * float64(weight) / total
						}
					}
					for rank, j := range jobs {
						steps[rank] = j.Begin(o.now)
					}
				}
				// Each site's last residual, and f16's own rounding at each site in every step.
				bound := 4 * float64(least) * 3 * (1.25/14 + commits*0x1p-11)
				for i, by := range off {
					if !(math.Abs(by) <= bound) {
						t.Fatalf("after %d steps element %d is off by %g in all, and may be by %g", commits, i, by, bound)
					}
				}
			})
		}
	}
}

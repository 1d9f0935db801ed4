package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
)

func element(t tensor.DType, value float64) []byte {
	if t == tensor.F64 {
		return binary.LittleEndian.AppendUint64(nil, math.Float64bits(value))
	}
	narrow := make([]byte, t.Size())
	tensor.Narrow(narrow, binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(value))), t)
	return narrow
}

// Each product is in range, and two of its factors alone are not. Later steps begin on the trees of an opening.
func TestAProductDoesNotOverflowOrVanishOnTheWay(t *testing.T) {
	const sites, size = 3, 256 << 10
	for seed := range uint64(48) {
		r := rand.New(rand.NewPCG(seed, 0))
		dtype := []tensor.DType{tensor.F32, tensor.BF16, tensor.F16, tensor.F64}[seed%4]
		huge := math.Ldexp(1, []int{100, 100, 13, 1000}[seed%4])
		spec := collective.Spec{Kind: []collective.Kind{collective.AllReduce, collective.ReduceScatter, collective.Reduce}[seed/4%3],
			Type: dtype.With(tensor.Multiply), Size: size}
		o := newOverlay(t, sites)
		jobs, steps := o.beginJob(collective.JobConfig{Schedule: []collective.Schedule{collective.Auto, collective.Ring}[seed/12%2]})
		for range 3 {
			far, near := []float64{huge, 1 / huge}[r.IntN(2)], float64(r.IntN(4))
			factors, want := [sites]float64{far, far, near / far}, near*far
			var results [sites][]byte
			for rank, i := range r.Perm(sites) {
				results[rank] = make([]byte, spec.ResultSize(rank, sites))
				steps[rank].Submit(o.now, 0, spec, results[rank], bytes.Repeat(element(dtype, factors[i]), size/dtype.Size()), nil)
			}
			o.commit(steps)
			for rank, result := range results {
				if !bytes.Equal(result, bytes.Repeat(element(dtype, want), len(result)/dtype.Size())) {
					t.Fatalf("seed %d: %v of %g is not %g throughout at rank %d", seed, spec, factors, want, rank)
				}
				steps[rank] = jobs[rank].Begin(o.now)
			}
		}
	}
}

package endpoint_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
)

// landmarks are bit patterns of a type.
var landmarks = map[tensor.DType]struct{ largest, sign uint32 }{
	tensor.F32:  {0x7f7fffff, 1 << 31},
	tensor.BF16: {0x7f7f, 1 << 15},
	tensor.F16:  {0x7bff, 1 << 15},
}

// wantReduced gives each site a tensor full of one value, and checks that all of the result is want.
func wantReduced(t *testing.T, cfg collective.JobConfig, spec collective.Spec, inputs [3]uint32, want uint32) {
	t.Helper()
	const slices, sliceSize = 12, 64 // enough for every site to be the root of some
	fill := func(bits uint32, size int) []byte {
		return bytes.Repeat(binary.LittleEndian.AppendUint32(nil, bits)[:spec.Type.Size()], size/spec.Type.Size())
	}
	o := newOverlay(t, len(inputs))
	cfg.SliceSize, spec.Size = sliceSize, slices*sliceSize
	_, steps := o.beginJob(cfg)
	resultSize := spec.Size
	if spec.Kind == collective.ReduceScatter {
		resultSize /= len(inputs)
	}
	var results [len(inputs)][]byte
	for rank, s := range steps {
		results[rank] = make([]byte, resultSize)
		s.Submit(o.now, 0, spec, results[rank], fill(inputs[rank], spec.Size), nil)
	}
	o.commit(steps)
	for rank, result := range results {
		if !bytes.Equal(result, fill(want, resultSize)) {
			t.Fatalf("%v of %#x: rank %d has %x..., want %#x throughout", spec, inputs, rank, result[:8], want)
		}
	}
}

func TestOnlyAResultThatIsOutOfRangeOverflows(t *testing.T) {
	jobs := map[string]collective.JobConfig{"star": {}, "ring": {Schedule: collective.Ring},
		"reproducible": {Schedule: collective.Ring, Reproducible: true}}
	for name, cfg := range jobs {
		for dtype, marks := range landmarks {
			for _, kind := range []collective.Kind{collective.AllReduce, collective.ReduceScatter} {
				t.Run(fmt.Sprint(name, " ", dtype, " ", kind), func(t *testing.T) {
					sum := collective.Spec{Kind: kind, Type: dtype}
					average := collective.Spec{Kind: kind, Type: dtype, Average: true}
					most, least, infinity := marks.largest, marks.largest|marks.sign, marks.largest+1
					const tiniest = 1
					wantReduced(t, cfg, average, [3]uint32{most, most, most}, most)
					wantReduced(t, cfg, average, [3]uint32{least, least, least}, least)
					wantReduced(t, cfg, average, [3]uint32{tiniest, tiniest, tiniest}, tiniest)
					wantReduced(t, cfg, average, [3]uint32{least, least, infinity}, infinity)
					wantReduced(t, cfg, sum, [3]uint32{most, most, least}, most)
					wantReduced(t, cfg, sum, [3]uint32{most, most, most}, infinity)
				})
			}
		}
	}
}

func TestAnAverageCountsEachSiteByItsWeight(t *testing.T) {
	const bf16One, bf16Two, bf16Four, bf16Seven = 0x3f80, 0x4000, 0x4080, 0x40e0
	for _, schedule := range []collective.Schedule{collective.Auto, collective.Ring} {
		cfg := collective.JobConfig{Schedule: schedule, Weights: []int{8, 2, 2}}
		spec := collective.Spec{Kind: collective.AllReduce, Type: tensor.BF16}
		wantReduced(t, cfg, spec, [3]uint32{bf16One, bf16Two, bf16Four}, bf16Seven)
		spec.Average = true
		wantReduced(t, cfg, spec, [3]uint32{bf16One, bf16Four, bf16Four}, bf16Two)

		cfg.Weights = []int{collective.MaxWeight, 7, 1000}
		for dtype, marks := range landmarks {
			spec.Type = dtype
			if dtype != tensor.F32 && schedule == collective.Auto { // where no rounding comes between
				wantReduced(t, cfg, spec, [3]uint32{marks.largest, marks.largest, marks.largest}, marks.largest)
			}
		}
	}
}

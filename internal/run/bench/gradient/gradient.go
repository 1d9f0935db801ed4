// Package gradient makes the lab's synthetic data and checks what came back.
//
// Every element is a pure function of a seed, the step, the shard, the rank and
// its offset, so any process can recompute any part of any sum without being
// sent the inputs. The package uses none of Braid's own code, not even its
// number formats: a bug there cannot hide by being made twice.
package gradient

import (
	"fmt"
	"iter"
	"math"
)

// blockLen is how many elements are made, or summed, at a time.
const blockLen = 512

// Step holds the gradients of one training step. Goroutines may share it.
type Step struct {
	format   Format
	ranks    int
	summed   []int // the ranks whose inputs count
	key      uint64
	exact    bool
	rounding float64 // a lossy codec's bound, as a share of the largest partial sum in a block
	source   source
	read     func(dst []float64, src []byte)
}

// NewStep returns the gradients of a step that is summed over so many ranks.
func NewStep(format Format, values Values, ranks int, seed uint64, step int) *Step {
	s := &Step{format: format, ranks: ranks, key: derive(seed, step), exact: values.exactIn(step), read: format.reader()}
	for rank := range ranks {
		s.summed = append(s.summed, rank)
	}
	switch {
	case s.exact:
		s.source = newIntegers(format, ranks, s.key)
	case values == Random:
		s.source = newNoise(format, ranks)
	default:
		s.source = newFloats(format)
	}
	return s
}

// Among returns the same gradients, in a step that only some ranks took part in.
func (s *Step) Among(ranks []int) *Step {
	among := *s
	among.summed = ranks
	return &among
}

// Fill writes one rank's input for one shard.
func (s *Step) Fill(dst []byte, shard, rank int) {
	var words [blockLen]uint32
	for first := 0; first*s.format.size < len(dst); first += blockLen {
		s.source.block(&words, derive(s.key, shard), rank, first)
		s.format.store(dst[first*s.format.size:], &words)
	}
}

// Check compares a shard's result with the sum of every rank's input. It looks
// at one of so many equal parts, so that holders of identical results can share
// the work; part 0 of 1 is all of it.
func (s *Step) Check(result []byte, shard, part, parts int) error {
	for m := range s.mismatches(result, shard, part, parts) {
		return fmt.Errorf("shard %d, element %d: got %v, and the inputs sum to %v", shard, m.element, m.got, m.sum)
	}
	return nil
}

// CountWrong returns how many elements Check would object to.
func (s *Step) CountWrong(result []byte, shard, part, parts int) (wrong int64) {
	for range s.mismatches(result, shard, part, parts) {
		wrong++
	}
	return wrong
}

// mismatch is an element of a result that no order of summing could give.
type mismatch struct {
	element  int
	got, sum float64
}

func (s *Step) mismatches(result []byte, shard, part, parts int) iter.Seq[mismatch] {
	return func(yield func(mismatch) bool) {
		elements := len(result) / s.format.size
		blocks := (elements + blockLen - 1) / blockLen
		truth := new(blockSum)
		got := make([]float64, blockLen)
		for block := blocks * part / parts; block < blocks*(part+1)/parts; block++ {
			first := block * blockLen
			got = got[:min(blockLen, elements-first)]
			s.read(got, result[first*s.format.size:])
			s.sumBlock(truth, shard, first)
			s.allow(truth)
			for i, x := range got {
				right := math.Abs(x-truth.sum[i]) <= truth.allowed[i]
				if s.exact {
					right = math.Float64bits(x) == math.Float64bits(truth.sum[i])
				}
				if !right && !yield(mismatch{first + i, x, truth.sum[i]}) {
					return
				}
			}
		}
	}
}

// blockSum is the sum of all ranks' inputs to one block, and of their absolute
// values. Inputs span so few powers of two that float64 adds them exactly.
type blockSum struct {
	sum, magnitude [blockLen]float64
	allowed        [blockLen]float64 // error

	// One rank's input, in each of its forms.
	words  [blockLen]uint32
	bytes  [4 * blockLen]byte
	values [blockLen]float64
}

func (s *Step) sumBlock(b *blockSum, shard, first int) {
	clear(b.sum[:])
	clear(b.magnitude[:])
	for _, rank := range s.summed {
		s.source.block(&b.words, derive(s.key, shard), rank, first)
		s.format.store(b.bytes[:], &b.words)
		s.read(b.values[:], b.bytes[:])
		for i := range b.values {
			b.sum[i] += b.values[i]
			b.magnitude[i] += math.Abs(b.values[i])
		}
	}
}

// slack is the worst relative error of summing the ranks in any order: each of
// the n-1 additions rounds to f32, and a 16-bit sum may then round once more.
func (s *Step) slack() float64 {
	unit := math.Ldexp(1, -s.format.precision)
	if s.format.size == 2 {
		unit += (1 + unit) * 0x1p-24
	}
	worst := float64(s.ranks-1) * unit
	return worst / (1 - worst)
}

const stride = 0x9e3779b97f4a7c15

// draw returns the n'th number of the SplitMix64 sequence that starts at key.
func draw(key uint64, n int) uint64 {
	x := key + uint64(n+1)*stride
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// derive returns the key of an unrelated sequence for each n.
func derive(key uint64, n int) uint64 { return draw(^key, n) }

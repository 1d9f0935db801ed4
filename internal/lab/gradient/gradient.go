// Package gradient makes the lab's synthetic data and checks what came back.
//
// Every element is a pure function of a seed, the step, the shard, the rank and
// its offset, so any process can recompute any part of any sum without being
// sent the inputs. The package uses none of Braid's own code, not even its
// number formats: a bug there cannot hide by being made twice.
package gradient

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
)

const (
	// floatEvery makes one step in so many use floats. The others use small
	// integers and compare bits, since a tolerance could hide a double add.
	floatEvery = 4
	// paletteSize is how many values a step's elements are drawn from. A
	// palette this small stays in the first-level cache.
	paletteSize = 2048
	// perDraw is how many elements one 64-bit draw picks.
	perDraw = 4
	// checkBlock is how many elements are summed at a time.
	checkBlock = 512
)

// Step holds the gradients of one training step. Goroutines may share it.
type Step struct {
	format Format
	ranks  int
	key    uint64
	exact  bool
	values [paletteSize]float64
	words  [paletteSize]uint32
	read   func(dst []float64, src []byte)
}

// NewStep returns the gradients of a step that is summed over so many ranks.
func NewStep(format Format, ranks int, seed uint64, step int) *Step {
	s := &Step{
		format: format,
		ranks:  ranks,
		key:    derive(seed, step),
		exact:  step%floatEvery != floatEvery-1,
		read:   format.reader(),
	}
	random := rand.New(rand.NewPCG(s.key, 0))
	// With no value above this, every partial sum fits the significand.
	largest := 1 << (format.precision - bits.Len(uint(ranks-1)))
	hidden := 1 << (format.precision - 1)
	for i := range s.values {
		x := float64(1 + random.IntN(largest))
		if !s.exact { // a full significand, between 1/64 and 4
			x = math.Ldexp(float64(hidden+random.IntN(hidden)), 2-format.precision-random.IntN(8))
		}
		if i%2 == 1 {
			x = -x
		}
		s.values[i], s.words[i] = x, format.encode(x)
	}
	return s
}

func (s *Step) shardKey(shard, rank int) uint64 { return derive(derive(s.key, shard), rank) }

// pick returns the palette entry of the lane'th element of a draw.
func pick(draw uint64, lane int) uint64 { return draw >> (16 * lane) % paletteSize }

// Fill writes one rank's input for one shard.
func (s *Step) Fill(dst []byte, shard, rank int) {
	key, size := s.shardKey(shard, rank), s.format.size
	n := 0
	for ; len(dst) >= perDraw*size; n++ {
		d := draw(key, n)
		w0, w1 := uint64(s.words[pick(d, 0)]), uint64(s.words[pick(d, 1)])
		w2, w3 := uint64(s.words[pick(d, 2)]), uint64(s.words[pick(d, 3)])
		if size == 4 {
			binary.LittleEndian.PutUint64(dst, w0|w1<<32)
			binary.LittleEndian.PutUint64(dst[8:], w2|w3<<32)
		} else {
			binary.LittleEndian.PutUint64(dst, w0|w1<<16|w2<<32|w3<<48)
		}
		dst = dst[perDraw*size:]
	}
	for i := range dst {
		dst[i] = byte(s.words[pick(draw(key, n), i/size)] >> (8 * (i % size)))
	}
}

// Check compares a shard's result with the sum of every rank's input. It looks
// at one of so many equal parts, so that holders of identical results can share
// the work; part 0 of 1 is all of it.
func (s *Step) Check(result []byte, shard, part, parts int) error {
	size := s.format.size
	elements := len(result) / size
	blocks := (elements + checkBlock - 1) / checkBlock
	slack := s.slack()
	var got [checkBlock]float64
	for block := blocks * part / parts; block < blocks*(part+1)/parts; block++ {
		first := block * checkBlock
		n := min(checkBlock, elements-first)
		s.read(got[:n], result[first*size:])
		var sum, magnitude [checkBlock]float64
		for rank := range s.ranks {
			s.add(&sum, &magnitude, s.shardKey(shard, rank), first)
		}
		for i, x := range got[:n] {
			if math.Float64bits(x) == math.Float64bits(sum[i]) {
				continue
			}
			if s.exact || !(math.Abs(x-sum[i]) <= slack*magnitude[i]) {
				return fmt.Errorf("shard %d, element %d: got %v, and the inputs sum to %v", shard, first+i, x, sum[i])
			}
		}
	}
	return nil
}

// add adds one rank's block of inputs, and their absolute values if needed.
func (s *Step) add(sum, magnitude *[checkBlock]float64, key uint64, first int) {
	for i := 0; i <= checkBlock-perDraw; i += perDraw {
		d := draw(key, (first+i)/perDraw)
		x0, x1, x2, x3 := s.values[pick(d, 0)], s.values[pick(d, 1)], s.values[pick(d, 2)], s.values[pick(d, 3)]
		sum[i] += x0
		sum[i+1] += x1
		sum[i+2] += x2
		sum[i+3] += x3
		if !s.exact {
			magnitude[i] += math.Abs(x0)
			magnitude[i+1] += math.Abs(x1)
			magnitude[i+2] += math.Abs(x2)
			magnitude[i+3] += math.Abs(x3)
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

// draw returns the n'th number of the SplitMix64 sequence that starts at key.
func draw(key uint64, n int) uint64 {
	x := key + uint64(n+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// derive returns the key of an unrelated sequence for each n.
func derive(key uint64, n int) uint64 { return draw(^key, n) }

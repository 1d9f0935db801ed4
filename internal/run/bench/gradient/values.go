package gradient

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
)

// Values says what kind of numbers a run's steps hold.
type Values string

const (
	// Floats look like real gradients, and are checked against the worst-case
	// rounding bound. Timed steps use them, since whole numbers would flatter any compression.
	Floats Values = "floats"
	// Integers are so small that every partial sum is exact, and are compared bit for bit.
	Integers Values = "integers"
	// Mixed is three steps of integers, then one of floats: the strictest check, for runs with faults.
	Mixed Values = "mixed"
	// Random is random bits, which no codec can shrink, but for exponents so large that a sum could overflow.
	Random Values = "random"
)

// floatEvery makes one step in so many of a mixed run use floats.
const floatEvery = 4

// ParseValues returns the kind of values with that name.
func ParseValues(name string) (Values, error) {
	v := Values(name)
	if v != Floats && v != Integers && v != Mixed && v != Random {
		return "", fmt.Errorf("%q is not a kind of values: use floats, integers, mixed or random", name)
	}
	return v, nil
}

func (v Values) exactIn(step int) bool {
	return v == Integers || (v == Mixed && step%floatEvery != floatEvery-1)
}

// A source makes one step's inputs.
type source interface {
	// block writes the bits of the elements from first on, which is a multiple of blockLen.
	block(words *[blockLen]uint32, shardKey uint64, rank, first int)
}

// integers draws each element from a palette of nonzero whole numbers, small
// enough to stay in the first-level cache.
type integers struct{ palette [2048]uint32 }

func newIntegers(format Format, ranks int, key uint64) *integers {
	s, random := new(integers), rand.New(rand.NewPCG(key, 0))
	// With no value above this, every partial sum fits the significand.
	largest := 1 << (format.precision - bits.Len(uint(ranks-1)))
	for i := range s.palette {
		x := float64(1 + random.IntN(largest))
		if i%2 == 1 {
			x = -x
		}
		s.palette[i] = format.encode(x)
	}
	return s
}

func (s *integers) block(words *[blockLen]uint32, shardKey uint64, rank, first int) {
	const perDraw = 4
	key := derive(shardKey, rank)
	for i := 0; i < blockLen; i += perDraw {
		d := draw(key, (first+i)/perDraw)
		for lane := range perDraw {
			words[i+lane] = s.palette[d>>(16*lane)%uint64(len(s.palette))]
		}
	}
}

// noise draws every bit pattern alike, up to a magnitude.
type noise struct{ sign, magnitudes uint32 }

func newNoise(format Format, ranks int) noise {
	exponents := 2*format.bias() - bits.Len(uint(ranks))
	return noise{1 << (8*format.size - 1), uint32(exponents) << (format.precision - 1)}
}

func (s noise) block(words *[blockLen]uint32, shardKey uint64, rank, first int) {
	key := derive(shardKey, rank)
	for i := range words {
		d := draw(key, first+i)
		words[i] = uint32(d)&s.sign | uint32(d>>32*uint64(s.magnitudes)>>32)
	}
}

// floats imitates a gradient. An element is a bell-curve number of its rank's
// own, with every bit of its mantissa random, times two powers of two that all
// ranks share: one for its weight, and one for its shard, which stands for a layer.
//
// A bell curve alone would give exponents of 2.55 bits, and real ones carry 2.8
// to 2.9, because some weights have larger gradients than others. Those are the
// same weights at every rank, so sums are no easier to compress than inputs.
type floats struct {
	mantissaBits int
	randomBits   uint32 // the mantissa and the sign
	leastShard   uint32 // the biased exponent of 1 in the shard with the smallest gradients
}

const (
	// shardOctaves is how many powers of two the shards' sizes range over.
	shardOctaves = 4
	// typicalExponent gives the sizes of a small language model's gradients.
	typicalExponent = -14
	// lossScale lifts f16 gradients clear of its subnormals, as training with f16 does.
	lossScale = 14
)

// weightOctaves are the equally likely sizes of a shard's weights, as powers of two. This
// spread is about the least at which no sum compresses better than a real one.
var weightOctaves = [16]uint32{0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 4}

// bell holds the exponents of equally likely magnitudes of a standard normal number: -13 to 1.
var bell = func() (exponents [4096]int8) {
	for i := range exponents {
		quantile := (float64(i) + 0.5) / float64(len(exponents))
		exponents[i] = int8(math.Ilogb(math.Sqrt2 * math.Erfinv(quantile)))
	}
	return exponents
}()

func newFloats(format Format) *floats {
	exponent := format.bias() + typicalExponent
	if format.bias() < 127 {
		exponent += lossScale
	}
	mantissaBits := format.precision - 1
	return &floats{mantissaBits, 1<<(8*format.size-1) | (1<<mantissaBits - 1), uint32(exponent)}
}

func (s *floats) block(words *[blockLen]uint32, shardKey uint64, rank, first int) {
	const weightsPerDraw = 16 // four bits each
	key, shard := derive(shardKey, rank), s.leastShard+uint32(shardKey%shardOctaves)
	for i := 0; i < blockLen; i += weightsPerDraw {
		weights := draw(shardKey, (first+i)/weightsPerDraw)
		run := words[i : i+weightsPerDraw]
		for j := range run {
			d := draw(key, first+i+j)
			exponent := shard + weightOctaves[weights&15] + uint32(bell[d>>32%uint64(len(bell))])
			run[j] = uint32(d)&s.randomBits | exponent<<(s.mantissaBits&31)
			weights >>= 4
		}
	}
}

// store writes as many of the words as dst has room for.
func (f Format) store(dst []byte, words *[blockLen]uint32) {
	count := min(len(dst)/f.size, blockLen)
	if f.size == 4 {
		for i, word := range words[:count] {
			binary.LittleEndian.PutUint32(dst[4*i:], word)
		}
		return
	}
	for i, word := range words[:count] {
		binary.LittleEndian.PutUint16(dst[2*i:], uint16(word))
	}
}

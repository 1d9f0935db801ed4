package tensor

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"
)

const maxInputs = 32

// sumOverTree reduces inputs over a random tree, as a job's sites do.
func sumOverTree(t *testing.T, random *rand.Rand, inputs [][]byte, dtype DType, divisor int) []byte {
	children, counts := make([][]Term, len(inputs)), make([]int, len(inputs))
	reach := 1 + random.IntN(len(inputs)) // 1 makes a chain
	for site := len(inputs) - 1; site > 0; site-- {
		up := Term{Data: make([]byte, len(inputs[0]))}
		up.Shift, _ = Partial(up.Data, append(children[site], Term{Data: inputs[site]}), dtype)
		counts[site]++
		if int(up.Shift) > bits.Len(uint(counts[site]-1)) {
			t.Fatalf("a sum of %d inputs has the shift %d", counts[site], up.Shift)
		}
		parent := max(site-1-random.IntN(reach), 0)
		children[parent] = append(children[parent], up)
		counts[parent] += counts[site]
	}
	result := make([]byte, len(inputs[0]))
	Sum(result, append(children[0], Term{Data: inputs[0]}), dtype, divisor)
	return result
}

func (f format) largestBits() uint32 { return uint32(2*f.bias+1)<<f.fractionBits - 1 }

func appendBits(b []byte, word uint32, dtype DType) []byte {
	return binary.LittleEndian.AppendUint32(b, word)[:len(b)+dtype.Size()]
}

// extremes returns an input that has, side by side, values at both ends of the type's range and between.
func extremes(random *rand.Rand, dtype DType) (input []byte) {
	largest, sign := formats[dtype].largestBits(), uint32(1)<<(8*dtype.Size()-1)
	for range 8 {
		anySign := sign * random.Uint32N(2)
		for _, word := range []uint32{largest, largest | sign, largest - random.Uint32N(3), largest - random.Uint32N(300) | anySign,
			random.Uint32N(largest) | anySign, random.Uint32N(4), random.Uint32N(5000) | anySign} {
			input = appendBits(input, word, dtype)
		}
	}
	return input
}

// The bound is the one in docs/arithmetic.md. Being within it is also being finite.
func TestAnAverageOverAnyTreeIsWithinItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for dtype := F32; dtype.Gradient(); dtype++ {
		f := formats[dtype]
		unit, tiniest := math.Ldexp(1, -f.fractionBits-1), math.Ldexp(1, 1-f.bias-f.fractionBits)
		if dtype != F32 {
			unit += 0x1p-24
		}
		for trial := range 30 * maxInputs {
			inputs := make([][]byte, 1+trial%maxInputs)
			for i := range inputs {
				inputs[i] = extremes(random, dtype)
			}
			n, result := float64(len(inputs)), sumOverTree(t, random, inputs, dtype, len(inputs))
			for at := 0; at < len(result); at += dtype.Size() {
				var want, magnitude float64
				for _, input := range inputs {
					want += slowGet(input[at:], dtype) / n
					magnitude += math.Abs(slowGet(input[at:], dtype)) / n
				}
				bound := n*unit/(1-n*unit)*magnitude + n*tiniest
				if got := slowGet(result[at:], dtype); !(math.Abs(got-want) <= bound) {
					t.Fatalf("%v, %v inputs, byte %d: got %g, want %g within %g", dtype, n, at, got, want, bound)
				}
			}
		}
	}
}

// An infinity is no reason to shift, since no shift would help it.
func TestTinyValuesLoseNothingUnlessANeighbourOverflows(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for dtype := F32; dtype.Gradient(); dtype++ {
		var input []byte
		for _, word := range []uint32{1, 3, formats[dtype].largestBits() + 1} {
			input = appendBits(input, word, dtype)
		}
		var inputs [][]byte
		for range maxInputs {
			inputs = append(inputs, input)
			if got := sumOverTree(t, random, inputs, dtype, len(inputs)); !bytes.Equal(got, input) {
				t.Fatalf("%v: the average of %d copies of %x is %x", dtype, len(inputs), input, got)
			}
		}
	}
}

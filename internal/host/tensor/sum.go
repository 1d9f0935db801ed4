package tensor

import (
	"bytes"
	"encoding/binary"
	"math"
)

// blockLen elements are summed at a time: enough to hide the cost of calling a kernel,
// and few enough that a repeated sum is compared while it is in the first-level cache.
const blockLen = 2048

// Term is an array to be added. Its values are those in Data times 2^Shift, so
// it can hold a partial sum that is beyond its type's range.
type Term struct {
	Data  []byte
	Shift uint8
	// Weight counts the term so many times. Zero counts it once, as one does.
	Weight uint16
}

// factor is what the values in Data are multiplied by.
func (t Term) factor() int { return max(int(t.Weight), 1) << t.Shift }

// Sum adds terms, element by element and in the order given, in float32. It
// divides by divisor if that is above 1, and rounds once, to nearest even, into
// dst. An element that overflows on the way is added again in float64, so from
// finite terms a result is infinite only if it is itself out of range. With no
// terms the sum is zero.
//
// The slices need no alignment, and dst must not overlap a term. Sum panics
// unless they all have the same length, a whole number of elements. It borrows
// its arguments, and does not allocate for up to usualTerms terms.
//
// A divisor above 1 makes it an average, which cannot be out of range. Yet with large
// weights the terms' own rounding can take it there: it is then the largest value
// instead, and Sum reports that it has clamped.
func Sum(dst []byte, terms []Term, t DType, divisor int) (r Rounding) {
	average := divisor > 1
	overflowed := r.sum(dst, terms, t, max(divisor, 1), average)
	r.Clamped = overflowed && average
	return r
}

// Partial is Sum for a result that is to be a term of another sum, and returns
// that term's shift: the least, from the terms' own upward, at which nothing
// overflows. It is no more than log2 of the weight of the inputs summed, rounded up.
//
// A shift costs the smallest values their last bits, as they become subnormal.
// That is why it is not simply fixed: float16 gradients are often that small.
func Partial(dst []byte, terms []Term, t DType) (shift uint8, r Rounding) {
	for _, term := range terms {
		shift = max(shift, term.Shift)
	}
	for {
		r = Rounding{}
		overflowed := r.sum(dst, terms, t, 1<<shift, false)
		if !overflowed {
			return shift, r
		}
		shift++
	}
}

// Repeats adds the terms again, and reports whether that gives the very bits that Sum gave with this divisor.
// For what Partial gave, the divisor is 2 to the power of its shift. Spare is working memory, as long as sum.
func Repeats(sum, spare []byte, terms []Term, t DType, divisor int) bool {
	divisor = max(divisor, 1)
	if !needsAdder(sum, terms, t, divisor) {
		sumPlainly(spare, terms, t, divisor, divisor > 1)
		return bytes.Equal(sum, spare)
	}
	var room [usualTerms]source
	a, stride := newAdder(room[:0], terms, t, divisor), blockLen*t.Size()
	for at := 0; at < len(sum); at += stride {
		again := spare[:min(stride, len(sum)-at)]
		if !a.add(again, at) {
			sumAgainWide(again, terms, at, t, divisor, divisor > 1)
		}
		if !bytes.Equal(again, sum[at:][:len(again)]) {
			return false
		}
	}
	return true
}

// sum reports whether some finite result was out of range. That is infinite, unless clamp is set.
func (r *Rounding) sum(dst []byte, terms []Term, t DType, divisor int, clamp bool) (overflowed bool) {
	if !needsAdder(dst, terms, t, divisor) {
		return sumPlainly(dst, terms, t, divisor, clamp)
	}
	var room [usualTerms]source
	a, stride := newAdder(room[:0], terms, t, divisor), blockLen*t.Size()
	a.accounts = t != F32
	for at := 0; at < len(dst); at += stride {
		out := dst[at:min(at+stride, len(dst))]
		if a.add(out, at) {
			r.lost = a.lost
		} else {
			a.lost, r.wide = r.lost, true
			overflowed = sumAgainWide(out, terms, at, t, divisor, clamp) || overflowed
		}
	}
	return overflowed
}

// needsAdder reports whether there are gradients to add or to scale. It panics if the lengths are wrong, since the kernels trust them.
func needsAdder(dst []byte, terms []Term, t DType, divisor int) bool {
	if !t.Valid() || len(dst)%t.Size() != 0 {
		panic("tensor: destination is not a whole number of elements")
	}
	for _, term := range terms {
		if len(term.Data) != len(dst) {
			panic("tensor: source and destination differ in length")
		}
	}
	return t.Gradient() && len(terms) > 0 && !isCopy(terms, divisor)
}

func isCopy(terms []Term, divisor int) bool { return len(terms) == 1 && divisor == terms[0].factor() }

// sumPlainly is sum for all that needs no adder.
func sumPlainly(dst []byte, terms []Term, t DType, divisor int, clamp bool) (overflowed bool) {
	switch {
	case len(terms) == 0:
		clear(dst)
	case isCopy(terms, divisor):
		copy(dst, terms[0].Data)
	default:
		return combine(dst, terms, t, divisor, clamp)
	}
	return false
}

func getF32(p []byte) float32    { return math.Float32frombits(binary.LittleEndian.Uint32(p)) }
func putF32(p []byte, f float32) { binary.LittleEndian.PutUint32(p, math.Float32bits(f)) }

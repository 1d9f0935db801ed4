package tensor

import (
	"bytes"
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/braid-net/braid/internal/proto/memory"
)

// blockLen elements are summed at a time: few enough that the running sums
// stay in the first-level cache while every source streams past them.
const blockLen = 512

// block holds the running sums of one stretch of the arrays.
type block [blockLen]float32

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
// its arguments and does not allocate.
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

// Repeats adds the terms again, into spare, and reports whether that gives the very bits that Sum gave with this divisor.
// For what Partial gave, the divisor is 2 to the power of its shift.
func Repeats(sum, spare []byte, terms []Term, t DType, divisor int) bool {
	unkept := Rounding{unkept: true}
	unkept.sum(spare, terms, t, max(divisor, 1), divisor > 1)
	return bytes.Equal(sum, spare)
}

// sum reports whether some finite result was out of range. That is infinite, unless clamp is set.
func (r *Rounding) sum(dst []byte, terms []Term, t DType, divisor int, clamp bool) (overflowed bool) {
	if !t.Valid() || len(dst)%t.Size() != 0 {
		panic("tensor: destination is not a whole number of elements")
	}
	for _, term := range terms {
		if len(term.Data) != len(dst) {
			panic("tensor: source and destination differ in length")
		}
	}
	if len(terms) == 0 {
		clear(dst)
		return false
	}
	if len(terms) == 1 && divisor == terms[0].factor() {
		copy(dst, terms[0].Data)
		return false
	}
	if !t.Gradient() {
		return combine(dst, terms, t, divisor, clamp)
	}
	var sums block
	stride := blockLen * t.Size()
	for at := 0; at < len(dst); at += stride {
		out := dst[at:min(at+stride, len(dst))]
		memory.Fetch(dst[min(at+2*stride, len(dst)):min(at+3*stride, len(dst))])
		if len(out) == stride {
			sums.sumWhole(out, terms, at, t, divisor)
		} else {
			sums.sumPadded(out, terms, at, t, divisor)
		}
		if allFinite(out, t) {
			r.note(&sums, t)
		} else {
			r.wide = true
			overflowed = sumAgainWide(out, terms, at, t, divisor, clamp) || overflowed
		}
	}
	return overflowed
}

// sumWhole sums the block that begins at byte at of each term.
func (b *block) sumWhole(out []byte, terms []Term, at int, t DType, divisor int) {
	b.reset()
	for _, term := range terms {
		b.add(term.Data[at:], t, float32(term.factor()))
	}
	b.store(out, t, divisor)
}

// sumPadded is sumWhole for the last stretch. It goes through a padded copy,
// because the kernels take whole blocks, which frees them of bounds checks.
func (b *block) sumPadded(out []byte, terms []Term, at int, t DType, divisor int) {
	var padded [4 * blockLen]byte
	b.reset()
	for _, term := range terms {
		copy(padded[:], term.Data[at:])
		b.add(padded[:], t, float32(term.factor()))
	}
	b.store(padded[:], t, divisor)
	copy(out, padded[:])
}

// addPortable adds the first blockLen elements of src, times a scale.
func (b *block) addPortable(src []byte, t DType, scale float32) {
	var wide [4 * blockLen]byte
	f32 := (*[4 * blockLen]byte)(Widen(wide[:], src[:blockLen*t.Size()], t))
	for i := range b {
		b[i] += float32(getF32(f32[4*i:4*i+4]) * scale) // the conversion forbids fusing, which only some processors do
	}
}

// store divides the sums and rounds them into the first blockLen elements of dst.
// It must not round as Narrow's kernels do, since those check it: see Rounding.note.
func (b *block) store(dst []byte, t DType, divisor int) {
	if divisor > 1 {
		b.divide(float32(divisor))
	}
	switch {
	case t == F32:
		copy(dst, b.bytes())
	case !b.storeFast(dst, t):
		narrowPortable(dst[:2*blockLen], b.bytes(), t)
	}
}

func (b *block) dividePortable(by float32) {
	for i := range b {
		b[i] /= by
	}
}

// bytes returns the block as F32. Every processor that Braid runs on is little-endian.
func (b *block) bytes() []byte { return (*[4 * blockLen]byte)(unsafe.Pointer(b))[:] }

// negativeZeros is the identity of addition. Positive zero is not: it would
// lose the sign of a sum of negative zeros.
var negativeZeros = func() (b block) {
	for i := range b {
		b[i] = math.Float32frombits(signBit)
	}
	return b
}()

func (b *block) reset() { *b = negativeZeros }

func getF32(p []byte) float32    { return math.Float32frombits(binary.LittleEndian.Uint32(p)) }
func putF32(p []byte, f float32) { binary.LittleEndian.PutUint32(p, math.Float32bits(f)) }

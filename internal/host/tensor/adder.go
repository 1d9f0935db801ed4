package tensor

import (
	"math"
	"unsafe"
)

// usualTerms is more than a host ever adds at once.
const usualTerms = 40

// portableLen elements are what the code in Go widens at a time. It is a multiple of Lanes.
const portableLen = 256

// outOfRange has the bits of the least float32 that rounds to each type's infinity.
var outOfRange = [...]uint32{F32: infinity, BF16: infinity - 1<<15, F16: f16Overflow - 1<<12}

// source is a Term as the kernels take it.
type source struct {
	data  []byte
	scale float32
}

// adder makes a sum of gradients in one pass. It reads each term once, and adds, divides, rounds,
// looks for overflow and accounts for its rounding without storing anything but the result.
type adder struct {
	sources []source
	t       DType
	limit   uint32 // see outOfRange
	// The sums are divided by this if divides is set, and otherwise multiplied.
	by      float32
	divides bool
	// If accounts is set, lost gains what rounding takes from each lane. For that the sums are rounded
	// afresh, by other code than the adder's, so that a fault in its own rounding does not explain itself.
	accounts bool
	lost     [Lanes]float64
}

// newAdder lists the terms in room.
func newAdder(room []source, terms []Term, t DType, divisor int) adder {
	for _, term := range terms {
		room = append(room, source{term.Data, float32(term.factor())})
	}
	a := adder{sources: room, t: t, limit: outOfRange[t], by: float32(divisor), divides: true}
	if divisor&(divisor-1) == 0 { // its reciprocal is exact, so a product has the quotient's bits
		a.by, a.divides = 1/a.by, false
	}
	return a
}

// add fills out from byte at of each term on, and reports whether all of it is finite. If not, lost means nothing.
func (a *adder) add(out []byte, at int) (inRange bool) {
	done, inRange := a.addFast(out, at)
	for step := portableLen * a.t.Size(); done < len(out); done += step {
		inRange = a.addPortable(out[done:min(done+step, len(out))], at+done) && inRange
	}
	return inRange
}

// addPortable is add for at most portableLen elements. The kernels must give the same bits, except for those of a NaN.
func (a *adder) addPortable(out []byte, at int) (inRange bool) {
	var room [portableLen]float32
	var wide [4 * portableLen]byte
	sums := room[:len(out)/a.t.Size()]
	for i := range sums {
		sums[i] = math.Float32frombits(signBit) // positive zero would lose the sign of a sum of negative zeros
	}
	for _, s := range a.sources {
		f32 := Widen(wide[:], s.data[at:][:len(out)], a.t)
		for i := range sums {
			sums[i] += float32(getF32(f32[4*i:4*i+4]) * s.scale) // the conversion forbids fusing, which only some processors do
		}
	}
	var peak uint32
	for i := range sums {
		if a.divides {
			sums[i] /= a.by
		} else {
			sums[i] *= a.by
		}
		peak = max(peak, math.Float32bits(sums[i])&^signBit)
	}
	f32 := (*[4 * portableLen]byte)(unsafe.Pointer(&room))[:4*len(sums)] // every processor that Braid runs on is little-endian
	if a.t == F32 {
		copy(out, f32)
	} else {
		narrowPortable(out, f32, a.t)
	}
	if a.accounts {
		for i, sum := range sums {
			a.lost[i%Lanes] += float64(sum - roundAfresh(sum, a.t)) // the difference is exact
		}
	}
	return peak < a.limit
}

// f16Rounder, added to the exponent of a float32, gives one and a half times the power of two whose last place is a binary16's.
const f16Rounder = 13<<23 | 1<<22

// roundAfresh rounds a value in range to a 16-bit type, by another method than toBF16's and toF16's.
func roundAfresh(f float32, t DType) float32 {
	b := math.Float32bits(f)
	if t == F16 {
		large := math.Float32frombits(max(b&infinity, f16Smallest) + f16Rounder)
		return float32(f+large) - large
	}
	b += 1 << 15
	tie := (b&0xffff - 1) >> 31
	return math.Float32frombits((b >> 16 &^ tie) << 16)
}

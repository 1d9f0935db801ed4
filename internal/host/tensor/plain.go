package tensor

import (
	"encoding/binary"
	"math"
)

// Everything but a sum of gradients is done here, one element at a time.

// combine is sum for a type that is not a Gradient, and for at least one term.
func combine(dst []byte, terms []Term, t DType, divisor int, clamp bool) (overflowed bool) {
	size := t.Size()
	switch {
	case t == F64:
		for at := 0; at < len(dst); at += size {
			total, over := addF64(terms, at, float64(divisor))
			if over && clamp {
				total = math.Copysign(math.MaxFloat64, total)
			}
			putFloat(dst[at:], t, total)
			overflowed = overflowed || over
		}
	case t.Integer():
		for at := 0; at < len(dst); at += size {
			value := getInteger(terms[0].Data[at:], t)
			for _, term := range terms[1:] {
				value = combineIntegers(t.Rule(), value, getInteger(term.Data[at:], t))
			}
			putInteger(dst[at:at+size], value)
		}
	case t.Rule() == Multiply:
		for at := 0; at < len(dst); at += size {
			putFloat(dst[at:], t, multiplyFloats(terms, at, t))
		}
	default:
		for at := 0; at < len(dst); at += size {
			value := getFloat(terms[0].Data[at:], t)
			for _, term := range terms[1:] {
				value = combineFloats(t.Rule(), value, getFloat(term.Data[at:], t))
			}
			putFloat(dst[at:], t, value)
		}
	}
	return overflowed
}

// headroom scales float64s down far enough that every site's, at the greatest weight, can be added.
const headroom = 0x1p-32

// addF64 adds one element of each term. As there is no wider type, a sum that
// overflows on the way is taken again at a smaller scale.
func addF64(terms []Term, at int, divisor float64) (total float64, overflowed bool) {
	addAt := func(scale float64) (sum float64) {
		sum = math.Copysign(0, -1)
		for _, term := range terms {
			// The conversion forbids a fused multiply-add, which only some machines have.
			sum += float64(getFloat(term.Data[at:], F64) * scale * float64(term.factor()))
		}
		return sum / divisor
	}
	total = addAt(1)
	if math.Abs(total) <= math.MaxFloat64 {
		return total, false
	}
	small := addAt(headroom)
	if !(math.Abs(small) <= math.MaxFloat64) {
		return small, false // a term was not finite
	}
	total = small / headroom
	return total, math.IsInf(total, 0)
}

// multiplyFloats multiplies one element of each term. It keeps the exponent apart, so only the result can be out of range.
func multiplyFloats(terms []Term, at int, t DType) float64 {
	product, exponent := 1.0, 0
	for _, term := range terms {
		fraction, power := math.Frexp(getFloat(term.Data[at:], t))
		product, exponent = product*fraction, exponent+power
	}
	return math.Ldexp(product, exponent)
}

func combineFloats(rule Rule, a, b float64) float64 {
	if rule == Min {
		return min(a, b)
	}
	return max(a, b)
}

func combineIntegers(rule Rule, a, b int64) int64 {
	switch rule {
	case Multiply:
		return a * b
	case Min:
		return min(a, b)
	case Max:
		return max(a, b)
	case And:
		return a & b
	case Or:
		return a | b
	case Xor:
		return a ^ b
	}
	return a + b
}

func getFloat(b []byte, t DType) float64 {
	if t.Element() == F64 {
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	}
	return float64(get(b, t.Element()))
}

func putFloat(b []byte, t DType, v float64) {
	if math.IsNaN(v) { // processors differ on the sign of ∞-∞ and of 0×∞, and on which NaN's payload is kept
		v = float64(math.Float32frombits(quietNaN))
	}
	if t.Element() == F64 {
		binary.LittleEndian.PutUint64(b, math.Float64bits(v))
	} else {
		put(b, t.Element(), float32(v))
	}
}

func getInteger(b []byte, t DType) int64 {
	switch t.Element() {
	case U8:
		return int64(b[0])
	case I8:
		return int64(int8(b[0]))
	case I16:
		return int64(int16(binary.LittleEndian.Uint16(b)))
	case I32:
		return int64(int32(binary.LittleEndian.Uint32(b)))
	}
	return int64(binary.LittleEndian.Uint64(b))
}

// putInteger fills b with the lowest bytes of v.
func putInteger(b []byte, v int64) {
	for i := range b {
		b[i] = byte(v >> (8 * i))
	}
}

package tensor

import (
	"encoding/binary"
	"math"
)

func finite(f float32) bool { return math.Float32bits(f)&infinity != infinity }

// sumAgainWide replaces each element of out that is not finite by its sum in
// float64, which no sum of float32s can overflow. Out's terms begin at byte at.
// It reports what sum does.
func sumAgainWide(out []byte, terms []Term, at int, t DType, divisor int, clamp bool) (overflowed bool) {
	for i, size := 0, t.Size(); i < len(out); i += size {
		if finite(get(out[i:], t)) {
			continue
		}
		var total float64
		for _, term := range terms {
			total += float64(get(term.Data[at+i:], t)) * float64(term.factor())
		}
		if math.IsNaN(total) {
			// Processors differ on the sign of ∞-∞, and a reproducible sum must not depend on where it is made.
			put(out[i:], t, math.Float32frombits(quietNaN))
			continue
		}
		put(out[i:], t, float32(total/float64(divisor)))
		if !math.IsInf(total, 0) && !finite(get(out[i:], t)) {
			overflowed = true
			if clamp {
				put(out[i:], t, float32(math.Copysign(t.Largest(), total)))
			}
		}
	}
	return overflowed
}

// get reads one element.
func get(p []byte, t DType) float32 {
	switch t {
	case BF16:
		return fromBF16(binary.LittleEndian.Uint16(p))
	case F16:
		return fromF16(binary.LittleEndian.Uint16(p))
	}
	return getF32(p)
}

// put rounds and writes one element.
func put(p []byte, t DType, f float32) {
	switch t {
	case BF16:
		binary.LittleEndian.PutUint16(p, toBF16(f))
	case F16:
		binary.LittleEndian.PutUint16(p, toF16(f))
	default:
		putF32(p, f)
	}
}

package tensor

import "math"

// Landmarks among the bit patterns of a float32's magnitude.
const (
	signBit     = 1 << 31
	infinity    = 0xff << 23
	quietNaN    = infinity | 1<<22
	f16Rebias   = (127 - 15) << 23 // the difference between the two exponent biases
	f16Smallest = (127 - 14) << 23 // the least normal binary16
	f16Overflow = (127 + 16) << 23 // 65536, the first value with no binary16 exponent
	oneHalf     = (127 - 1) << 23  // its last place is worth 2^-24, as a subnormal binary16's is
)

func fromBF16(h uint16) float32 { return math.Float32frombits(uint32(h) << 16) }

func toBF16(f float32) uint16 {
	b := math.Float32bits(f)
	if b&^signBit > infinity {
		return uint16(b>>16) | 0x40 // rounding could turn a NaN into an infinity
	}
	return uint16((b + 0x7fff + b>>16&1) >> 16)
}

func fromF16(h uint16) float32 {
	b := uint32(h&0x7fff) << 13
	switch h & 0x7c00 {
	case 0:
		b = math.Float32bits(float32(h&0x3ff) * 0x1p-24)
	case 0x7c00:
		b |= infinity
	default:
		b += f16Rebias
	}
	return math.Float32frombits(b | uint32(h&0x8000)<<16)
}

func toF16(f float32) uint16 {
	b := math.Float32bits(f)
	sign := uint16(b>>16) & 0x8000
	b &^= signBit
	switch {
	case b < f16Smallest: // the addition does the rounding
		b = math.Float32bits(math.Float32frombits(b)+0.5) - oneHalf
	case b < f16Overflow:
		b = (b - f16Rebias + 0xfff + b>>13&1) >> 13
	case b <= infinity:
		b = 0x7c00
	default:
		b = 0x7e00
	}
	return sign | uint16(b)
}

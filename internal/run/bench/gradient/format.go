package gradient

import (
	"encoding/binary"
	"fmt"
	"math"
)

// Format is a binary floating-point format, stored little-endian.
type Format struct {
	size      int // bytes
	precision int // bits of the significand, the hidden one included
}

// ParseFormat returns the format called "f32", "bf16" or "f16".
func ParseFormat(name string) (Format, error) {
	switch name {
	case "f32":
		return Format{size: 4, precision: 24}, nil
	case "bf16":
		return Format{size: 2, precision: 8}, nil
	case "f16":
		return Format{size: 2, precision: 11}, nil
	}
	return Format{}, fmt.Errorf("unknown element type %q: use f32, bf16 or f16", name)
}

// Size returns the bytes in one element.
func (f Format) Size() int { return f.size }

func (f Format) exponentBits() int { return 8*f.size - f.precision }

func (f Format) bias() int { return 1<<(f.exponentBits()-1) - 1 }

// encode returns the bits of x, which must be a normal number of the format.
func (f Format) encode(x float64) uint32 {
	fraction, exponent := math.Frexp(math.Abs(x))
	mantissa := uint32(math.Ldexp(fraction, f.precision)) - 1<<(f.precision-1)
	word := uint32(exponent-1+f.bias())<<(f.precision-1) | mantissa
	if x < 0 {
		word |= 1 << (8*f.size - 1)
	}
	return word
}

// decode returns the value of any bits, straight from the definition.
func (f Format) decode(word uint32) float64 {
	hidden := uint32(1) << (f.precision - 1)
	mantissa := word & (hidden - 1)
	top := 1<<f.exponentBits() - 1
	var x float64
	switch exponent := int(word>>(f.precision-1)) & top; {
	case exponent == top && mantissa != 0:
		return math.NaN()
	case exponent == top:
		x = math.Inf(1)
	case exponent == 0:
		x = math.Ldexp(float64(mantissa), 2-f.bias()-f.precision)
	default:
		x = math.Ldexp(float64(hidden|mantissa), exponent+1-f.bias()-f.precision)
	}
	if word>>(8*f.size-1) != 0 {
		x = -x
	}
	return x
}

// reader returns a fast function that decodes len(dst) elements from src.
func (f Format) reader() func(dst []float64, src []byte) {
	if f.size == 4 {
		return func(dst []float64, src []byte) {
			for i := range dst {
				dst[i] = float64(math.Float32frombits(binary.LittleEndian.Uint32(src[4*i:])))
			}
		}
	}
	values := new([1 << 16]float64)
	for word := range values {
		values[word] = f.decode(uint32(word))
	}
	return func(dst []float64, src []byte) {
		for i := range dst {
			dst[i] = values[binary.LittleEndian.Uint16(src[2*i:])]
		}
	}
}

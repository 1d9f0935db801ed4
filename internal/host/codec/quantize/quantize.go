// Package quantize rounds arrays of finite floats to 8 or 4 bits each.
//
// Each block of 32 elements has a scale: its largest magnitude, cut down to eight
// bits of mantissa. An element becomes the nearest whole number of steps, of which
// 127 or 7 make the scale. Because the scale is rounded down, no value comes back
// larger than the largest of its block, and so nothing can overflow.
//
//	block = scale(2) steps(32)    int8: a signed byte each
//	      | scale(2) steps(16)    int4: byte i has element i in its low half, and 16+i in its high, each plus 8
//
// The last block is filled out with zeros. Nothing here allocates.
package quantize

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/braid-net/braid/internal/host/tensor"
)

// Bits is the width of a rounded element: 8 or 4.
type Bits int

const (
	// BlockLen elements share a scale. With 256, real gradients are a third further off for 5% fewer bytes.
	BlockLen = 32

	wideBlock = 4 * BlockLen // bytes, as F32
	scaleSize = 2
	// A scale is the bits of a float32 above these, without the sign.
	scaleShift = 15
	// stretchLen elements are converted at a time, within the first-level cache.
	stretchLen = 32 * BlockLen
)

// ErrMalformed is returned for input that does not decode.
var ErrMalformed = errors.New("quantized code is malformed")

// steps returns how many make a block's scale.
func (b Bits) steps() float32 { return float32(int(1)<<(b-1) - 1) }

func (b Bits) blockSize() int { return scaleSize + BlockLen*int(b)/8 }

// Size returns the length of the code for so many elements.
func (b Bits) Size(elements int) int { return (elements + BlockLen - 1) / BlockLen * b.blockSize() }

// Bound says how far an element may move: by relative times the largest magnitude in its block, plus absolute.
func (b Bits) Bound(t tensor.DType) (relative, absolute float32) {
	const arithmetic = 0x1p-21 // a few roundings to float32
	const leastScale = 0x1p-134
	return 0.5/b.steps() + arithmetic + float32(t.Unit()), float32(max(2*leastScale, t.Least()))
}

// Coder is working memory for one goroutine. The zero value is ready.
type Coder struct{ a, b [4 * stretchLen]byte }

// padded returns up to a stretch of src as whole blocks of F32, in room if need be, and the rest of src.
func padded(room, src []byte, t tensor.DType) (blocks, rest []byte) {
	size := min(len(src), stretchLen*t.Size())
	blocks = tensor.Widen(room, src[:size], t)
	if len(blocks)%wideBlock != 0 {
		filled := copy(room, blocks)
		blocks = room[:(filled/wideBlock+1)*wideBlock]
		clear(blocks[filled:])
	}
	return blocks, src[size:]
}

// Encode fills code, which has the Size for src, and reports whether every element
// was finite. If not, the code is of no use.
func (c *Coder) Encode(code, src []byte, t tensor.DType, b Bits) (finite bool) {
	for out := code; len(src) > 0; {
		var blocks []byte
		blocks, src = padded(c.a[:], src, t)
		size := b.Size(len(blocks) / 4)
		encode(out[:size], blocks, b)
		out = out[size:]
	}
	return scalesFit(code, t, b)
}

func scalesFit(code []byte, t tensor.DType, b Bits) bool {
	largest := uint16(math.Float32bits(float32(t.Largest())) >> scaleShift)
	for at, size := 0, b.blockSize(); at < len(code); at += size {
		if binary.LittleEndian.Uint16(code[at:]) > largest {
			return false
		}
	}
	return true
}

// Decode fills dst from its code, with the same bits on any machine.
func (c *Coder) Decode(dst, code []byte, t tensor.DType, b Bits) error {
	if len(code) != b.Size(len(dst)/t.Size()) || !scalesFit(code, t, b) {
		return ErrMalformed
	}
	for len(dst) > 0 {
		elements := min(len(dst)/t.Size(), stretchLen)
		size := b.Size(elements)
		if t == tensor.F32 && elements%BlockLen == 0 {
			decode(dst, code[:size], b)
		} else {
			decode(c.a[:], code[:size], b)
			tensor.Narrow(dst, c.a[:4*elements], t)
		}
		dst, code = dst[elements*t.Size():], code[size:]
	}
	return nil
}

// Within reports whether every element of rounded is within the Bound of exact's.
// It takes nothing from the code, so it is a check of both Encode and Decode.
func (c *Coder) Within(rounded, exact []byte, t tensor.DType, b Bits) bool {
	relative, absolute := b.Bound(t)
	for len(exact) > 0 {
		var got, want []byte
		got, rounded = padded(c.a[:], rounded, t)
		want, exact = padded(c.b[:], exact, t)
		if !within(got, want, relative, absolute) {
			return false
		}
	}
	return true
}

// Residual sets dst to what rounding took from exact, times scale, or the nearest that the type holds.
func (c *Coder) Residual(dst, rounded, exact []byte, t tensor.DType, scale float32) {
	for len(exact) > 0 {
		elements := min(len(exact)/t.Size(), stretchLen)
		var got, want []byte
		got, rounded = padded(c.a[:], rounded, t)
		want, exact = padded(c.b[:], exact, t)
		subtract(c.a[:len(got)], want, got, scale, float32(t.Largest()))
		tensor.Narrow(dst, c.a[:4*elements], t)
		dst = dst[elements*t.Size():]
	}
}

package tensor

import (
	"encoding/binary"
	"math"
)

// blockLen elements are summed at a time: few enough that the running sums
// stay in the first-level cache while every source streams past them.
const blockLen = 512

// block holds the running sums of one stretch of the arrays.
type block [blockLen]float32

// Sum adds srcs, element by element and in the order given, in float32. It
// divides by divisor if that is above 1, and rounds once, to nearest even, into
// dst. With no sources the sum is zero.
//
// The slices need no alignment, and dst may be one of srcs. Sum panics unless
// they all have the same length, a whole number of elements. It borrows its
// arguments and does not allocate.
func Sum(dst []byte, srcs [][]byte, t DType, divisor int) {
	if !t.Valid() || len(dst)%t.Size() != 0 {
		panic("tensor: destination is not a whole number of elements")
	}
	for _, src := range srcs {
		if len(src) != len(dst) {
			panic("tensor: source and destination differ in length")
		}
	}
	if len(srcs) == 0 {
		clear(dst)
		return
	}
	if len(srcs) == 1 && divisor <= 1 {
		copy(dst, srcs[0])
		return
	}
	// The kernels take whole blocks, which frees them of bounds checks, so
	// the last stretch goes through a padded copy.
	var sums block
	stride := blockLen * t.Size()
	whole := len(dst) - len(dst)%stride
	for at := 0; at < whole; at += stride {
		sums.reset()
		for _, src := range srcs {
			sums.add(src[at:], t)
		}
		sums.store(dst[at:], t, divisor)
	}
	if whole < len(dst) {
		var padded [4 * blockLen]byte
		sums.reset()
		for _, src := range srcs {
			copy(padded[:], src[whole:])
			sums.add(padded[:], t)
		}
		sums.store(padded[:], t, divisor)
		copy(dst[whole:], padded[:])
	}
}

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

// add adds the first blockLen elements of src.
func (b *block) add(src []byte, t DType) {
	switch t {
	case F32:
		in := (*[4 * blockLen]byte)(src)
		for i := 0; i < blockLen; i += 8 {
			s, p := (*[8]float32)(b[i:i+8]), (*[32]byte)(in[4*i:4*i+32])
			s[0] += getF32(p[0:])
			s[1] += getF32(p[4:])
			s[2] += getF32(p[8:])
			s[3] += getF32(p[12:])
			s[4] += getF32(p[16:])
			s[5] += getF32(p[20:])
			s[6] += getF32(p[24:])
			s[7] += getF32(p[28:])
		}
	case BF16:
		in := (*[2 * blockLen]byte)(src)
		for i := 0; i < blockLen; i += 4 {
			s, four := (*[4]float32)(b[i:i+4]), binary.LittleEndian.Uint64(in[2*i:2*i+8])
			s[0] += fromBF16(uint16(four))
			s[1] += fromBF16(uint16(four >> 16))
			s[2] += fromBF16(uint16(four >> 32))
			s[3] += fromBF16(uint16(four >> 48))
		}
	case F16:
		in := (*[2 * blockLen]byte)(src)
		for i := range b {
			b[i] += fromF16(binary.LittleEndian.Uint16(in[2*i : 2*i+2]))
		}
	}
}

// store divides the sums and rounds them into the first blockLen elements of dst.
func (b *block) store(dst []byte, t DType, divisor int) {
	if divisor > 1 {
		by := float32(divisor)
		for i := range b {
			b[i] /= by
		}
	}
	switch t {
	case F32:
		out := (*[4 * blockLen]byte)(dst)
		for i := 0; i < blockLen; i += 4 {
			s, p := (*[4]float32)(b[i:i+4]), (*[16]byte)(out[4*i:4*i+16])
			putF32(p[0:], s[0])
			putF32(p[4:], s[1])
			putF32(p[8:], s[2])
			putF32(p[12:], s[3])
		}
	case BF16:
		out := (*[2 * blockLen]byte)(dst)
		for i := range b {
			binary.LittleEndian.PutUint16(out[2*i:2*i+2], toBF16(b[i]))
		}
	case F16:
		out := (*[2 * blockLen]byte)(dst)
		for i := range b {
			binary.LittleEndian.PutUint16(out[2*i:2*i+2], toF16(b[i]))
		}
	}
}

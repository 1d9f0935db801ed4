package tensor

import (
	"encoding/binary"
	"math"
)

// Largest returns the type's largest finite value.
func (t DType) Largest() float64 {
	return [...]float64{F32: math.MaxFloat32, BF16: 0x1.fep127, F16: 65504}[t]
}

// Least returns the type's least subnormal value.
func (t DType) Least() float64 { return [...]float64{F32: 0x1p-149, BF16: 0x1p-133, F16: 0x1p-24}[t] }

// Unit returns the most that rounding to the type changes a normal value, as a share of it.
func (t DType) Unit() float64 { return [...]float64{F32: 0x1p-24, BF16: 0x1p-8, F16: 0x1p-11}[t] }

// Widen returns src as F32: itself if it is that already, and otherwise the start of room.
// A NaN stays one, but may not keep its bits.
func Widen(room, src []byte, t DType) []byte {
	if t == F32 {
		return src
	}
	room = room[:2*len(src)]
	done := widenFast(room, src, t)
	widenPortable(room[2*done:], src[done:], t)
	return room
}

// Narrow rounds F32 values that are not NaN into dst, to nearest even.
func Narrow(dst, f32 []byte, t DType) {
	if t == F32 {
		copy(dst, f32)
		return
	}
	dst = dst[:len(f32)/2]
	done := narrowFast(dst, f32, t)
	narrowPortable(dst[done:], f32[2*done:], t)
}

func widenPortable(f32, src []byte, t DType) {
	if t == BF16 {
		le := binary.LittleEndian
		for ; len(src) >= 8 && len(f32) >= 16; f32, src = f32[16:], src[8:] {
			four := le.Uint64(src)
			le.PutUint64(f32, four<<48>>32|four>>16<<48)
			le.PutUint64(f32[8:], four>>32<<48>>32|four>>48<<48)
		}
	}
	for at := 0; at < len(src); at += 2 {
		half := binary.LittleEndian.Uint16(src[at : at+2])
		if t == BF16 {
			putF32(f32[2*at:2*at+4], fromBF16(half))
		} else {
			putF32(f32[2*at:2*at+4], fromF16(half))
		}
	}
}

func narrowPortable(dst, f32 []byte, t DType) {
	for at := 0; at < len(dst); at += 2 {
		f := getF32(f32[2*at : 2*at+4])
		if t == BF16 {
			binary.LittleEndian.PutUint16(dst[at:at+2], toBF16(f))
		} else {
			binary.LittleEndian.PutUint16(dst[at:at+2], toF16(f))
		}
	}
}

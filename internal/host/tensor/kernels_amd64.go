//go:build !purego

package tensor

import (
	"github.com/klauspost/cpuid/v2"
)

var (
	useAVX2   = cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C)
	useAVX512 = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512DQ)
)

// whole returns how many of n bytes a kernel that takes so many at a time can do.
func whole(n, step int) int {
	if !useAVX2 {
		return 0
	}
	return n / step * step
}

func (l *laneSums) add(f32 []byte) {
	done := whole(len(f32), 4*Lanes)
	switch {
	case done == 0:
	case useAVX512:
		addLanesAVX512(l, f32[:done])
	default:
		addLanesAVX2(l, f32[:done])
	}
	l.addPortable(f32[done:])
}

// widenFast does what it can of Widen, and returns how many bytes of src that was.
func widenFast(f32, src []byte, t DType) (done int) {
	done = whole(len(src), 16)
	switch {
	case done == 0:
	case t == BF16:
		widenBF16AVX2(f32, src[:done])
	default:
		widenF16AVX2(f32, src[:done])
	}
	return done
}

// narrowFast does what it can of Narrow, and returns how many bytes of dst that was.
func narrowFast(dst, f32 []byte, t DType) (done int) {
	done = whole(len(dst), 16)
	switch {
	case done == 0:
	case t == BF16:
		narrowBF16AVX2(dst[:done], f32)
	default:
		narrowF16AVX2(dst[:done], f32)
	}
	return done
}

func (b *block) add(src []byte, t DType, scale float32) {
	switch first := &src[:blockLen*t.Size()][0]; {
	case !useAVX2:
		b.addPortable(src, t, scale)
	case t == F32:
		addF32AVX2(b, first, scale)
	case t == BF16:
		addBF16AVX2(b, first, scale)
	default:
		addF16AVX2(b, first, scale)
	}
}

func (b *block) divide(by float32) {
	if useAVX2 {
		divideAVX2(b, by)
	} else {
		b.dividePortable(by)
	}
}

// storeFast rounds the block into dst, if it reports true. F16 has only one instruction, which is Narrow's.
func (b *block) storeFast(dst []byte, t DType) bool {
	if useAVX2 && t == BF16 {
		storeBF16AVX2(b, (*[2 * blockLen]byte)(dst))
	}
	return useAVX2 && t == BF16
}

// carriesFast does what it can of allFinite's search, and returns how many bytes of p that was.
func carriesFast(p []byte, mask, ones, signs uint64) (found bool, done int) {
	done = whole(len(p), 32)
	return done > 0 && carriesAVX2(p[:done], mask, ones, signs), done
}

// None of these takes an empty slice.

//go:noescape
func addLanesAVX2(l *laneSums, f32 []byte)

//go:noescape
func addLanesAVX512(l *laneSums, f32 []byte)

//go:noescape
func widenBF16AVX2(f32, src []byte)

//go:noescape
func widenF16AVX2(f32, src []byte)

//go:noescape
func narrowBF16AVX2(dst, f32 []byte)

//go:noescape
func narrowF16AVX2(dst, f32 []byte)

//go:noescape
func addF32AVX2(b *block, src *byte, scale float32)

//go:noescape
func addF16AVX2(b *block, src *byte, scale float32)

//go:noescape
func addBF16AVX2(b *block, src *byte, scale float32)

//go:noescape
func divideAVX2(b *block, by float32)

//go:noescape
func carriesAVX2(p []byte, mask, ones, signs uint64) bool

// A NaN stays one: that of a sum of bfloat16s has no bits in the half that rounding could carry from.
//
//go:noescape
func storeBF16AVX2(b *block, dst *[2 * blockLen]byte)

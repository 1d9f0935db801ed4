//go:build !purego

package tensor

import "github.com/klauspost/cpuid/v2"

var useAVX2 = cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C)

// whole returns how many of n bytes a kernel that takes so many at a time can do.
func whole(n, step int) int {
	if !useAVX2 {
		return 0
	}
	return n / step * step
}

func (l *laneSums) add(f32 []byte) {
	done := whole(len(f32), 4*Lanes)
	if done > 0 {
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

// None of these takes an empty slice.

//go:noescape
func addLanesAVX2(l *laneSums, f32 []byte)

//go:noescape
func widenBF16AVX2(f32, src []byte)

//go:noescape
func widenF16AVX2(f32, src []byte)

//go:noescape
func narrowBF16AVX2(dst, f32 []byte)

//go:noescape
func narrowF16AVX2(dst, f32 []byte)

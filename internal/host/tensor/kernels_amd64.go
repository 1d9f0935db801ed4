//go:build !purego

package tensor

import (
	"github.com/klauspost/cpuid/v2"
)

var (
	useAVX2   = cpuid.CPU.Supports(cpuid.AVX2, cpuid.F16C)
	useAVX512 = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512DQ, cpuid.AVX512BW)
)

// whole returns how many of n bytes a kernel that takes so many at a time can do.
func whole(n, step int) int {
	if !useAVX2 {
		return 0
	}
	return n / step * step
}

// addFast does what it can of add, and returns how many bytes that was.
func (l *laneSums) addFast(data []byte, t DType) (done int) {
	done = whole(len(data), Lanes*t.Size())
	switch {
	case done == 0:
	case useAVX512:
		addLanesAVX512(l, data[:done], t)
	default:
		addLanesAVX2(l, data[:done], t)
	}
	return done
}

// addFast does what it can of add, and returns how many bytes that was. The kernels take two registers at a time.
func (a *adder) addFast(out []byte, at int) (done int, inRange bool) {
	done = whole(len(out), 2*Lanes*a.t.Size())
	switch {
	case done == 0:
		return 0, true
	case useAVX512:
		return done, sumAVX512(a, out[:done], at)
	}
	return done, sumAVX2(a, out[:done], at)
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
func addLanesAVX2(l *laneSums, data []byte, t DType)

//go:noescape
func addLanesAVX512(l *laneSums, data []byte, t DType)

//go:noescape
func sumAVX2(a *adder, out []byte, at int) (inRange bool)

//go:noescape
func sumAVX512(a *adder, out []byte, at int) (inRange bool)

//go:noescape
func widenBF16AVX2(f32, src []byte)

//go:noescape
func widenF16AVX2(f32, src []byte)

//go:noescape
func narrowBF16AVX2(dst, f32 []byte)

//go:noescape
func narrowF16AVX2(dst, f32 []byte)

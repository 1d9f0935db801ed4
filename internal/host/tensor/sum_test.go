package tensor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// format is the slow twin's description of a type: arithmetic, no bit tricks.
type format struct{ fractionBits, bias int }

var formats = map[DType]format{F32: {23, 127}, BF16: {7, 127}, F16: {10, 15}}

func slowGet(p []byte, t DType) float64 {
	var word [4]byte
	copy(word[:], p[:t.Size()])
	f, bits := formats[t], int(binary.LittleEndian.Uint32(word[:]))
	fraction, exponent := bits%(1<<f.fractionBits), bits>>f.fractionBits%(2*f.bias+2)
	value := math.Ldexp(float64(fraction), 1-f.bias-f.fractionBits)
	switch {
	case exponent == 2*f.bias+1 && fraction != 0:
		return math.NaN()
	case exponent == 2*f.bias+1:
		value = math.Inf(1)
	case exponent > 0:
		value = math.Ldexp(float64(fraction+1<<f.fractionBits), exponent-f.bias-f.fractionBits)
	}
	if p[t.Size()-1] >= 0x80 {
		return -value
	}
	return value
}

func slowRound(x float64, t DType) float64 {
	f := formats[t]
	_, exponent := math.Frexp(x)
	unit := math.Ldexp(1, max(exponent-1, 1-f.bias)-f.fractionBits)
	x = math.RoundToEven(x/unit) * unit
	if math.Abs(x) >= math.Ldexp(1, f.bias+1) {
		return math.Copysign(math.Inf(1), x)
	}
	return x
}

func unshifted(srcs ...[]byte) (terms []Term) {
	for _, src := range srcs {
		terms = append(terms, Term{Data: src})
	}
	return terms
}

func checkSum(t *testing.T, srcs [][]byte, dtype DType, divisor int) {
	t.Helper()
	dst := make([]byte, len(srcs[0])+1)[1:]
	Sum(dst, unshifted(srcs...), dtype, divisor)
	for at := 0; at < len(dst); at += dtype.Size() {
		wide := slowGet(srcs[0][at:], dtype)
		sum := float32(wide)
		for _, src := range srcs[1:] {
			sum += float32(slowGet(src[at:], dtype))
			wide += slowGet(src[at:], dtype)
		}
		want := slowRound(float64(sum/float32(max(divisor, 1))), dtype)
		if math.IsInf(want, 0) || math.IsNaN(want) {
			want = slowRound(slowRound(wide/float64(max(divisor, 1)), F32), dtype)
		}
		got := slowGet(dst[at:], dtype)
		if math.Float64bits(got) != math.Float64bits(want) && !(math.IsNaN(got) && math.IsNaN(want)) {
			t.Fatalf("%v, %d sources, divisor %d, byte %d: got %g, want %g", dtype, len(srcs), divisor, at, got, want)
		}
	}
}

func TestSumMatchesSlowTwin(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for dtype := F32; dtype.Gradient(); dtype++ {
		for _, n := range []int{0, 1, 7, blockLen - 1, blockLen, blockLen + 1, 9*blockLen + 3} {
			var srcs [][]byte
			for k := range 6 {
				src := make([]byte, n*dtype.Size()+k)[k:]
				random.Read(src)
				srcs = append(srcs, src)
				for _, divisor := range []int{0, 1, 6} {
					checkSum(t, srcs, dtype, divisor)
				}
			}
		}
	}
}

// Every 16-bit value meets zeros, subnormals, ties, the largest value and infinity.
func TestEveryHalfValue(t *testing.T) {
	var all []byte
	for h := range 1 << 16 {
		all = binary.LittleEndian.AppendUint16(all, uint16(h))
	}
	for _, dtype := range []DType{BF16, F16} {
		for _, h := range []uint16{0, 0x8000, 1, 0x3c01, 0x3f81, 0x7bff, 0x7f7f, 0xfc00, 0xff80} {
			other := bytes.Repeat(binary.LittleEndian.AppendUint16(nil, h), 1<<16)
			for divisor := 1; divisor <= 3; divisor++ {
				checkSum(t, [][]byte{all, other}, dtype, divisor)
			}
		}
	}
}

func TestSumDoesNotAllocate(t *testing.T) {
	one := bytes.Repeat([]byte{0, 0, 0x80, 0x3f}, blockLen+5)
	dst, terms := make([]byte, len(one)), unshifted(one, one, one, one)
	if n := testing.AllocsPerRun(3, func() { Sum(dst, terms, F32, 1) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
	if want := bytes.Repeat([]byte{0, 0, 0x80, 0x40}, blockLen+5); !bytes.Equal(dst, want) {
		t.Error("adding one four times did not give four")
	}
}

func TestParse(t *testing.T) {
	for want := F32; want.Valid(); want++ {
		if got, err := Parse(want.String()); got != want || err != nil {
			t.Errorf("Parse(%q) = %v, %v", want, got, err)
		}
	}
	if _, err := Parse("f128"); err == nil {
		t.Error("f128 was accepted")
	}
}

// BenchmarkSum counts the bytes of every source.
func BenchmarkSum(b *testing.B) {
	for dtype := F32; dtype.Gradient(); dtype++ {
		for _, k := range []int{2, 6} {
			b.Run(fmt.Sprintf("%v/%d", dtype, k), func(b *testing.B) {
				dst, srcs := make([]byte, 64<<10), make([]Term, k)
				for i := range srcs {
					srcs[i].Data = bytes.Repeat([]byte{0x3c}, len(dst))
				}
				b.SetBytes(int64(k * len(dst)))
				for b.Loop() {
					Sum(dst, srcs, dtype, 1)
				}
			})
		}
	}
}

package quantize

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
)

// finiteBlocks returns F32 blocks whose exponents span anything from none to all.
func finiteBlocks(r *rand.Rand) (b []byte) {
	const largest = 0x7f7fffff
	for range 1 + r.IntN(8) {
		top, span := [...]uint32{r.Uint32N(largest), largest, r.Uint32N(1 << 17)}[r.IntN(3)], uint32(1)<<r.IntN(32)
		for range BlockLen {
			b = binary.LittleEndian.AppendUint32(b, (top-min(r.Uint32N(span), top))|r.Uint32()&signBit)
		}
	}
	return b
}

func TestKernelsMatchTheirPortableTwins(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for trial := range 5000 {
		blocks, b := finiteBlocks(r), Bits(4+4*(trial%2))
		same := func(what string, size int, fast, slow func(dst []byte)) []byte {
			got, want := make([]byte, size), make([]byte, size)
			fast(got)
			slow(want)
			if !bytes.Equal(got, want) {
				t.Fatalf("int%d: %s gives %x, and its twin %x", b, what, got, want)
			}
			return got
		}
		code := same("encode", b.Size(len(blocks)/4), func(d []byte) { encode(d, blocks, b) }, func(d []byte) { encodePortable(d, blocks, b) })
		back := same("decode", len(blocks), func(d []byte) { decode(d, code, b) }, func(d []byte) { decodePortable(d, code, b) })
		same("subtract", len(blocks), func(d []byte) { subtract(d, blocks, back, 600, 65504) }, func(d []byte) { subtractPortable(d, blocks, back, 600, 65504) })
		relative, absolute := b.Bound(tensor.F32)
		if !within(back, blocks, relative, absolute) || !withinPortable(back, blocks, relative, absolute) {
			t.Fatalf("int%d: %x came back as %x", b, blocks, back)
		}
		if largestBits(back) > max(largestBits(blocks), 1<<scaleShift) {
			t.Fatalf("int%d: %x grew to %x", b, blocks, back)
		}
		back[r.IntN(len(back))] = byte(r.Uint32())
		if within(back, blocks, relative, absolute) != withinPortable(back, blocks, relative, absolute) {
			t.Fatalf("int%d: the twins disagree on whether %x is near %x", b, back, blocks)
		}
	}
}

func TestAValueThatIsNotFiniteIsDeclined(t *testing.T) {
	for _, bad := range []float64{math.Inf(1), math.Inf(-1), math.NaN()} {
		for at := range 40 {
			src := make([]byte, 4*40)
			put(src, at, float32(bad))
			if new(Coder).Encode(make([]byte, Bits(8).Size(40)), src, tensor.F32, 8) {
				t.Errorf("%v at %d was encoded", bad, at)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0x55}, 36), uint8(0), uint8(40))
	f.Add(bytes.Repeat([]byte{0x7f}, 34), uint8(1), uint8(32))
	f.Fuzz(func(t *testing.T, code []byte, kind, elements uint8) {
		dtype, b := tensor.DType(1+kind/2%3), Bits(4+4*(kind%2))
		_ = new(Coder).Decode(make([]byte, int(elements)*dtype.Size()), code, dtype, b)
	})
}

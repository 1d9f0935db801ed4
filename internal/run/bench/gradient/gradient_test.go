package gradient

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
)

func mustFormat(t testing.TB, name string) Format {
	t.Helper()
	f, err := ParseFormat(name)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestFormatsMatchKnownBits(t *testing.T) {
	for _, c := range []struct {
		format string
		word   uint32
		value  float64
	}{
		{"f32", math.Float32bits(-3.25), -3.25},
		{"bf16", 0x3f80, 1},
		{"bf16", 0xc2f6, -123},
		{"f16", 0x3c00, 1},
		{"f16", 0x7bff, 65504},
	} {
		f := mustFormat(t, c.format)
		if f.encode(c.value) != c.word || f.decode(c.word) != c.value {
			t.Errorf("%+v: encoded %#x, decoded %v", c, f.encode(c.value), f.decode(c.word))
		}
	}
	f16 := mustFormat(t, "f16")
	if f16.decode(1) != 0x1p-24 || !math.IsInf(f16.decode(0xfc00), -1) || !math.IsNaN(f16.decode(0x7e00)) {
		t.Error("f16 subnormals, infinities or NaN decode wrongly")
	}
}

// sumOf adds the given ranks' inputs in order, rounding after each as a ring would.
func sumOf(s *Step, shard, elements int, ranks ...int) []byte {
	f := s.format
	sum, values := make([]float64, elements), make([]float64, elements)
	buffer := make([]byte, elements*f.size)
	for _, rank := range ranks {
		s.Fill(buffer, shard, rank)
		s.read(values, buffer)
		for i, x := range values {
			fraction, exponent := math.Frexp(sum[i] + x)
			sum[i] = math.Ldexp(math.RoundToEven(math.Ldexp(fraction, f.precision)), exponent-f.precision)
		}
	}
	for i, x := range sum {
		word := f.encodeSum(x)
		for b := range f.size {
			buffer[i*f.size+b] = byte(word >> (8 * b))
		}
	}
	return buffer
}

// encodeSum is encode for any sum of the format's numbers, once it is rounded: zero and subnormals too.
func (f Format) encodeSum(x float64) uint32 {
	least := f.decode(1)
	if math.Abs(x) >= math.Ldexp(least, f.precision-1) {
		return f.encode(x)
	}
	word := uint32(math.Abs(x) / least)
	if x < 0 {
		word |= 1 << (8*f.size - 1)
	}
	return word
}

func firstRanks(n int) (ranks []int) {
	for rank := range n {
		ranks = append(ranks, rank)
	}
	return ranks
}

// The bound is loosest for bf16 and many sites. Even there, it must catch each
// chunk on its own, down to one far smaller than a packet.
func TestTheRoundingBoundHidesNoLostOrDoubledChunk(t *testing.T) {
	const chunk, chunks = 64, 200
	for _, name := range []string{"f32", "bf16", "f16"} {
		for _, sites := range []int{2, 3, 6, 16} {
			s, all := NewStep(mustFormat(t, name), Floats, sites, 1, 0), firstRanks(sites)
			right := sumOf(s, 0, chunk*chunks, all...)
			if err := s.Check(right, 0, 0, 1); err != nil {
				t.Fatalf("%s, %d sites: %v", name, sites, err)
			}
			for bug, wrong := range map[string][]byte{
				"lost":      sumOf(s, 0, chunk*chunks, all[1:]...),
				"doubled":   sumOf(s, 0, chunk*chunks, append(all, 0)...),
				"misplaced": slices.Concat(right[chunk*s.format.size:], right[:chunk*s.format.size]),
			} {
				t.Logf("%s, %d sites, %s: %.3f of the elements show it", name, sites, bug, float64(s.CountWrong(wrong, 0, 0, 1))/(chunk*chunks))
				for at := 0; at < len(right); at += chunk * s.format.size {
					// Only the block with the planted chunk is checked, to save time.
					result := slices.Clone(right)
					copy(result[at:], wrong[at:][:chunk*s.format.size])
					if s.Check(result, 0, at/s.format.size/blockLen, chunk*chunks/blockLen) == nil {
						t.Errorf("%s, %d sites: a %s chunk at byte %d passed", name, sites, bug, at)
					}
				}
			}
		}
	}
}

func TestCheckPassesOnlyTheRightSum(t *testing.T) {
	const shard, elements = 7, 3*blockLen + 3
	all := []int{4, 2, 0, 1, 5, 3}
	for _, name := range []string{"f32", "bf16", "f16"} {
		for _, step := range []int{0, floatEvery - 1} {
			t.Run(fmt.Sprint(name, "/", step), func(t *testing.T) {
				s := NewStep(mustFormat(t, name), Mixed, len(all), 1, step)
				if err := s.Check(sumOf(s, shard, elements, all...), shard, 0, 1); err != nil {
					t.Fatal(err)
				}
				for wrong, result := range map[string][]byte{
					"a double add":   sumOf(s, shard, elements, append(slices.Clone(all), 2)...),
					"a lost input":   sumOf(s, shard, elements, all[1:]...),
					"another shard":  sumOf(s, shard+1, elements, all...),
					"another step":   sumOf(NewStep(s.format, Mixed, len(all), 1, step+floatEvery), shard, elements, all...),
					"untouched data": make([]byte, elements*s.format.size),
					"NaN":            slices.Repeat([]byte{0xff}, elements*s.format.size),
				} {
					if s.Check(result, shard, 0, 1) == nil {
						t.Errorf("%s passed", wrong)
					}
				}
			})
		}
	}
}

func TestEachElementIsInExactlyOnePart(t *testing.T) {
	const elements, parts = 2*blockLen + 1, 5
	s := NewStep(mustFormat(t, "f32"), Integers, 2, 1, 0)
	result := sumOf(s, 0, elements, 0, 1)
	for i := range elements {
		result[4*i] ^= 1
		caught := 0
		for part := range parts {
			if s.Check(result, 0, part, parts) != nil {
				caught++
			}
		}
		if caught != 1 {
			t.Fatalf("%d parts caught a flipped bit in element %d", caught, i)
		}
		result[4*i] ^= 1
	}
}

func TestStreamCatchesAnyChangedByte(t *testing.T) {
	s, data := NewStream(1, 2, 3), make([]byte, 45)
	s.Fill(data)
	for i := range data {
		if err := s.Check(data[:i+1]); err != nil {
			t.Fatal(err)
		}
		data[i] ^= 0x10
		if s.Check(data) == nil {
			t.Errorf("a change to byte %d passed", i)
		}
		data[i] ^= 0x10
	}
	if NewStream(1, 3, 3).Check(data) == nil || NewStream(1, 2, 4).Check(data) == nil {
		t.Error("content repeats across steps or streams")
	}
}

func BenchmarkFill(b *testing.B) {
	s, data := NewStep(mustFormat(b, "f32"), Floats, 6, 1, 0), make([]byte, 16<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		s.Fill(data, 0, 0)
	}
}

func BenchmarkCheckOfSixRanks(b *testing.B) {
	s := NewStep(mustFormat(b, "f32"), Floats, 6, 1, 0)
	result := sumOf(s, 0, 4<<20, 0, 1, 2, 3, 4, 5)
	b.SetBytes(int64(len(result)))
	for b.Loop() {
		if err := s.Check(result, 0, 0, 1); err != nil {
			b.Fatal(err)
		}
	}
}

// A codec with no bound would be held to an exact one's, and every step of the lab would look corrupt.
func TestEveryLossyCodecHasABound(t *testing.T) {
	for _, c := range codec.All {
		if _, written := bounds[c.String()]; written != c.Lossy() {
			t.Errorf("%v is lossy: %v; rounding.go has a bound for it: %v; see CONTRIBUTING.md", c, c.Lossy(), written)
		}
	}
}

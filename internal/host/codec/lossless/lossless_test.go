package lossless

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/braid-net/braid/internal/run/bench/gradient"
)

var samplePath = flag.String("sample", "", "a file of real gradients in little-endian f32, to benchmark as well")

const chunkSize = 56 << 10

// sample is some data, and the most that its code may be as a share of it.
type sample struct {
	data []byte
	f16  bool
	most float64
}

func floats(n int, value func(i int) float64) (b []byte) {
	for i := range n {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(float32(value(i))))
	}
	return b
}

func upperHalves(f32 []byte) (b []byte) {
	for word := range slices.Chunk(f32, 4) {
		b = append(b, word[2:]...)
	}
	return b
}

func samples(t testing.TB) map[string]sample {
	const n = 8 * chunkSize / 4
	r := rand.New(rand.NewPCG(1, 2))
	lab := func(dtype string) []byte {
		format, _ := gradient.ParseFormat(dtype)
		b := make([]byte, 4*n)
		gradient.NewStep(format, gradient.Floats, 6, 1, 0).Fill(b, 0, 0)
		return b
	}
	bellTimes := func(scale func(i int) float64) []byte {
		return floats(n, func(i int) float64 { return r.NormFloat64() * scale(i) })
	}
	oneIf := func(b bool) float64 { return map[bool]float64{true: 1}[b] }
	random := make([]byte, 4*n)
	rand.NewChaCha8([32]byte{}).Read(random)
	all := map[string]sample{
		"lab f32":  {data: lab("f32"), most: 0.86},
		"lab bf16": {data: lab("bf16"), most: 0.715},
		"lab f16":  {data: lab("f16"), f16: true, most: 0.91},
		"random":   {data: random, most: 1},
		"zeros":    {data: make([]byte, 4*n), most: 0.002},
		"ones":     {data: floats(n, func(int) float64 { return 1 }), most: 0.001},
		"low half zero": {data: floats(n, func(int) float64 {
			return float64(math.Float32frombits(math.Float32bits(float32(r.NormFloat64())) &^ 0xffff))
		}), most: 0.35},
		"zero rows": {data: floats(n, func(i int) float64 { return math.Abs(r.NormFloat64()) * oneIf(i/768%4 == 0) }), most: 0.22},
		"sparse":    {data: floats(n, func(int) float64 { return math.Abs(r.NormFloat64()) * oneIf(r.IntN(10) == 0) }), most: 0.23},
		"outliers":  {data: bellTimes(func(int) float64 { return 1 + 1e9*oneIf(r.IntN(100) == 0) }), most: 0.85},
		"layers":    {data: bellTimes(func(i int) float64 { return math.Ldexp(1, -9*(i/10000%5)) }), most: 0.86},
		"rows":      {data: bellTimes(func(i int) float64 { return math.Ldexp(1, -(i / 256 * 7 % 12)) }), most: 0.89},
		"wide":      {data: bellTimes(func(int) float64 { return math.Ldexp(1, -r.IntN(24)) }), most: 0.95},
	}
	if *samplePath != "" {
		b, err := os.ReadFile(*samplePath)
		if err != nil {
			t.Fatal(err)
		}
		all["real f32"], all["real bf16"] = sample{data: b, most: 0.86}, sample{data: upperHalves(b), most: 0.71}
	}
	return all
}

// guarded returns n bytes at an offset, and a function that reports whether those around them are untouched.
func guarded(n, offset int) (b []byte, intact func() bool) {
	all := bytes.Repeat([]byte{0xa5}, offset+n+groupSize)
	return all[offset:][:n], func() bool {
		return bytes.Count(all[:offset], []byte{0xa5})+bytes.Count(all[offset+n:], []byte{0xa5}) == offset+groupSize
	}
}

// roundTrip returns the length of src's code, or its own if it does not shrink.
func roundTrip(t testing.TB, src []byte, f16 bool) int {
	var c Coder
	code, inRoom := guarded(len(src), len(src)%61)
	n, ok := c.Encode(code, src, f16)
	if !inRoom() {
		t.Fatalf("the code of %d bytes has left its room", len(src))
	}
	if !ok {
		return len(src)
	}
	back, intact := guarded(len(src), n%64)
	if err := new(Coder).Decode(back, code[:n]); err != nil || !intact() || !bytes.Equal(back, src) {
		t.Fatalf("%d bytes did not come back: %v", len(src), err)
	}
	return n
}

func TestEverySampleShrinksAndComesBack(t *testing.T) {
	for name, s := range samples(t) {
		coded := 0
		for chunk := range slices.Chunk(s.data, chunkSize) {
			coded += roundTrip(t, chunk, s.f16)
			roundTrip(t, chunk[1:len(chunk)-coded%4099], !s.f16)
		}
		if ratio := float64(coded) / float64(len(s.data)); ratio > s.most {
			t.Errorf("%s shrinks to %.3f, want at most %.3f", name, ratio, s.most)
		}
	}
}

// A plane whose sampled bytes are all alike, and whose others are random, makes the worst plans.
func TestMisleadingSamplesStayWithinTheBuffer(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		src, period, values := make([]byte, r.IntN(3*sectionSize)), 1+r.IntN(12), 1+r.IntN(40)
		for i := range src {
			src[i] = byte(r.Uint32())
			if i/4%period == 0 || i/4%127 == 0 {
				src[i] = byte(2 * r.IntN(values))
			}
		}
		roundTrip(t, src, r.IntN(2) == 0)
	}
}

func TestKernelsMatchTheirPortableTwins(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 500 {
		src, _ := guarded(groupSize*r.IntN(sectionLen/groupLen+1), r.IntN(64))
		values := 1 + r.IntN(256)
		for i := range src {
			src[i] = byte(r.IntN(values))
		}
		n := len(src) / 4
		var fast, slow [4]plane
		var apart planes
		var intact [5]func() bool
		for i := range apart {
			apart[i], intact[i] = guarded(n, r.IntN(64))
		}
		split(apart, src)
		splitPortable(planes{slow[0][:], slow[1][:], slow[2][:], slow[3][:]}, src)
		for i := range apart {
			copy(fast[i][:], apart[i])
		}
		back, slowBack := []byte(nil), make([]byte, len(src))
		back, intact[4] = guarded(len(src), r.IntN(64))
		merge(back, apart, src)
		mergePortable(slowBack, apart, nil)
		strayed := slices.ContainsFunc(intact[:], func(intact func() bool) bool { return !intact() })
		if strayed || fast != slow || !bytes.Equal(back, src) || !bytes.Equal(slowBack, src) {
			t.Fatal("the planes differ")
		}
		var counted, slowly census
		part := apart[r.IntN(4)][r.IntN(n+1):]
		survey(&counted, part, stride(len(part), sampleLen))
		surveyPortable(&slowly, part, stride(len(part), sampleLen))
		if counted != slowly {
			t.Fatalf("the samples of %d bytes differ", len(part))
		}
		s := sieve{width: 1 + r.IntN(maxWidth)}
		for code := 1; code < 1<<s.width; code++ {
			s.symbols[code] = byte(r.IntN(values))
		}
		whole := slow[1]
		codes, slowCodes := make([]byte, codesSize(n, s.width)), make([]byte, codesSize(n, s.width))
		missed := sift(codes, &fast[1], s)
		if siftPortable(slowCodes, &slow[1], s) != missed || !bytes.Equal(codes, slowCodes) || !bytes.Equal(fast[1][:missed], slow[1][:missed]) {
			t.Fatalf("sieve %v sifts differently", s)
		}
		if unsift(&fast[0], codes, &fast[1], s) != missed || unsiftPortable(&slow[0], codes, &slow[1], s) != missed ||
			!bytes.Equal(fast[0][:n], whole[:n]) || !bytes.Equal(slow[0][:n], whole[:n]) {
			t.Fatalf("sieve %v does not unsift", s)
		}
	}
}

// eachShape calls do with inputs that are the same on every machine. Each byte of their words is
// random, constant or skewed, some of their groups are zero, and their lengths are drawn.
func eachShape(rounds int, do func(r *rand.Rand, src []byte, f16 bool)) {
	for round := range rounds {
		r := rand.New(rand.NewPCG(uint64(round), 7))
		src, zeros := make([]byte, r.IntN(1+chunkSize>>r.IntN(8))), r.IntN(3)/2*r.IntN(100)
		spreads := [4]int{}
		for i := range spreads {
			spreads[i] = []int{256, 256, 1, 1 + r.IntN(24)}[r.IntN(4)]
		}
		for group := range slices.Chunk(src, groupSize) {
			if r.IntN(100) < zeros {
				continue
			}
			for i := range group {
				group[i] = byte(r.IntN(spreads[i%4]))
				if spreads[i%4] < 256 {
					group[i] = min(group[i], byte(r.IntN(spreads[i%4])))
				}
			}
		}
		do(r, src, round%5 == 0)
	}
}

// fenced returns a function that copies bytes to just before, or just after, a page that cannot be read or written.
func fenced(t testing.TB) func(b []byte, atEnd bool) []byte {
	const fence, room = 64 << 10, 64 << 10
	all, err := unix.Mmap(-1, 0, fence+room+fence, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(all) })
	open := all[fence:][:room]
	if err := unix.Mprotect(open, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return func(b []byte, atEnd bool) []byte {
		at := 0
		if atEnd {
			at = room - len(b)
		}
		return open[at:][:copy(open[at:], b)]
	}
}

// Every machine and every set of kernels must write the same codes, and make the same of damaged ones, without straying from a buffer.
func TestCodesAreTheSameEverywhere(t *testing.T) {
	var c Coder
	all, words, codes := sha256.New(), fenced(t), fenced(t)
	eachShape(400, func(r *rand.Rand, src []byte, f16 bool) {
		atEnd := r.IntN(4) > 0
		room := codes(src, atEnd)
		n, ok := c.Encode(room, words(src, atEnd), f16)
		if !ok {
			return
		}
		code := bytes.Clone(room[:n])
		all.Write(code)
		if _, ok := c.Encode(codes(code, atEnd), src, f16); !ok {
			t.Fatalf("a code of %d bytes does not fit as many", n)
		}
		if _, ok := c.Encode(codes(code[:r.IntN(max(n, 1))], atEnd), src, f16); ok && n > 0 {
			t.Fatalf("a code of %d bytes fits fewer", n)
		}
		dst := words(make([]byte, len(src)), atEnd)
		if err := c.Decode(dst, codes(code, atEnd)); err != nil || !bytes.Equal(dst, src) {
			t.Fatalf("%d bytes did not come back: %v", len(src), err)
		}
		for range min(n, 12) {
			damaged := codes(code[:n-r.IntN(4)/3*r.IntN(n)], atEnd)
			damaged[r.IntN(1+(len(damaged)-1)>>r.IntN(12))] ^= 1 << r.IntN(8)
			if c.Decode(dst, damaged) == nil {
				all.Write(dst)
			}
		}
	})
	if got, want := fmt.Sprintf("%x", all.Sum(nil)[:8]), "3eac338717f76591"; got != want {
		t.Errorf("the codes hash to %s, not %s; if you have changed the format or the planner, put the new hash here", got, want)
	}
}

func FuzzDecode(f *testing.F) {
	const size = 1030
	for _, s := range samples(f) {
		code := make([]byte, size)
		n, _ := new(Coder).Encode(code, s.data[:size], s.f16)
		f.Add(code[:n], uint16(size))
	}
	words, codes := fenced(f), fenced(f)
	f.Fuzz(func(t *testing.T, code []byte, size uint16) {
		dst := words(make([]byte, size), true)
		if new(Coder).Decode(dst, codes(code[:min(len(code), chunkSize)], true)) == nil {
			roundTrip(t, dst, size%2 == 0)
		}
		roundTrip(t, code, size%2 == 0)
	})
}

func BenchmarkCode(b *testing.B) {
	all := samples(b)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		s, c, buffer := all[name], new(Coder), make([]byte, chunkSize)
		chunks, codes, coded := slices.Collect(slices.Chunk(s.data, chunkSize)), [][]byte(nil), 0
		for _, chunk := range chunks {
			n, _ := c.Encode(buffer[:len(chunk)], chunk, s.f16)
			codes = append(codes, bytes.Clone(buffer[:n]))
			coded += cmp.Or(n, len(chunk))
		}
		measure := func(verb string, do func(i int)) {
			b.Run(name+"/"+verb, func(b *testing.B) {
				b.SetBytes(int64(len(s.data)))
				for b.Loop() {
					for i := range chunks {
						do(i)
					}
				}
				b.ReportMetric(float64(coded)/float64(len(s.data)), "ratio")
			})
		}
		measure("encode", func(i int) { c.Encode(buffer[:len(chunks[i])], chunks[i], s.f16) })
		measure("decode", func(i int) { _ = c.Decode(buffer[:len(chunks[i])], codes[i]) })
	}
}

// The planner samples two values in every 18. Here those have one range and the rest another, so several sections in a row grow.
func TestSectionsThatAllGrowStayWithinTheBuffer(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		exponents, highs, lows := 7+r.IntN(9), 1+r.IntN(7), 7+r.IntN(9)
		var src []byte
		for i := range chunkSize / 2 {
			exponent, high, low := exponents+r.IntN(31-exponents), highs+r.IntN(8-highs), lows+r.IntN(12)
			if i%(sectionSize/2)%18 < 2 {
				exponent, high, low = r.IntN(exponents), r.IntN(highs), r.IntN(lows)
			}
			src = binary.LittleEndian.AppendUint16(src, uint16(low&1<<15|exponent<<10|high<<7|low>>1))
		}
		roundTrip(t, src, true)
	}
}

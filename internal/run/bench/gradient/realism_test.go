package gradient

import (
	"encoding/binary"
	"flag"
	"math"
	"math/bits"
	"os"
	"testing"
)

var sampleFile = flag.String("sample", "", "measure real gradients too: a file of 6 equally long replicas, in little-endian f32")

// compressibility is how well exponents shrink, over blocks of 56 KiB.
type compressibility struct {
	meanBits, leastBits float64 // of entropy, for each exponent
	escapes             float64 // the share outside each block's best window of 7, which a 3-bit code must spell out
}

// realGradients holds the hardest figures of a 3.3M-parameter GPT's gradients and their
// sums of 2, 3 and 6 replicas, by element size. journal/checking-results.md has them all.
var realGradients = map[int]compressibility{4: {meanBits: 2.81, escapes: 0.051}, 2: {meanBits: 2.89, escapes: 0.063}}

func measure(f Format, data []byte) compressibility {
	const blockBytes, window = 56 << 10, 7
	c, blocks := compressibility{leastBits: math.Inf(1)}, float64(len(data)/blockBytes)
	for ; len(data) >= blockBytes; data = data[blockBytes:] {
		var shares [256]float64
		for i := f.size; i <= blockBytes; i += f.size {
			top := binary.LittleEndian.Uint16(data[i-2:]) &^ 0x8000
			shares[top>>(15-f.exponentBits())] += float64(f.size) / blockBytes
		}
		var entropy, inWindow, best float64
		for e, share := range shares {
			if share > 0 {
				entropy -= share * math.Log2(share)
			}
			inWindow += share
			if e >= window {
				inWindow -= shares[e-window]
			}
			best = max(best, inWindow)
		}
		c.meanBits += entropy / blocks
		c.leastBits = min(c.leastBits, entropy)
		c.escapes += (1 - best) / blocks
	}
	return c
}

func TestFloatsAndTheirSumsCompressNoBetterThanRealGradients(t *testing.T) {
	const elements = 10 * 56 << 10
	for _, name := range []string{"f32", "bf16", "f16"} {
		f := mustFormat(t, name)
		for _, sites := range []int{1, 2, 3, 6} {
			got := measure(f, sumOf(NewStep(f, Floats, sites, 1, 0), sites, elements, firstRanks(sites)...))
			t.Logf("%s, %d sites: %.3f", name, sites, got)
			want := realGradients[f.size]
			if got.meanBits < want.meanBits || got.leastBits < 2.7 || got.escapes < want.escapes {
				t.Errorf("%s, %d sites: %+v is easier than %+v", name, sites, got, want)
			}
			// Nor may they be much harder, or they would hide a real gain.
			if got.meanBits > 3.1 || got.escapes > 0.09 {
				t.Errorf("%s, %d sites: %+v is unlike %+v", name, sites, got, want)
			}
		}
	}
}

// A palette, or a mantissa with a pattern, would give a codec something to find that real data lacks.
func TestEveryBitOfTheMantissaAndTheSignIsRandom(t *testing.T) {
	const elements = 1 << 18
	data := make([]byte, 4*elements)
	NewStep(mustFormat(t, "f32"), Floats, 2, 1, 0).Fill(data, 0, 0)
	var ones [32]float64
	seen := map[uint32]bool{}
	for i := range elements {
		word := binary.LittleEndian.Uint32(data[4*i:])
		seen[word] = true
		for ; word != 0; word &= word - 1 {
			ones[bits.TrailingZeros32(word)]++
		}
	}
	for bit, count := range ones {
		if (bit < 23 || bit == 31) && math.Abs(count/elements-0.5) > 0.005 {
			t.Errorf("bit %d is set in %.3f of the elements", bit, count/elements)
		}
	}
	if len(seen) < elements*99/100 {
		t.Errorf("only %d of %d elements differ", len(seen), elements)
	}
}

// TestRealSample is a measurement, not a check: the source of the figures in realGradients.
func TestRealSample(t *testing.T) {
	if *sampleFile == "" {
		t.Skip("give -sample to measure")
	}
	data, err := os.ReadFile(*sampleFile)
	if err != nil {
		t.Fatal(err)
	}
	sum := make([]float32, len(data)/6/4)
	for replica := range 6 {
		var f32, bf16 []byte
		for i := range sum {
			sum[i] += math.Float32frombits(binary.LittleEndian.Uint32(data[4*(replica*len(sum)+i):]))
			f32 = binary.LittleEndian.AppendUint32(f32, math.Float32bits(sum[i]))
			bf16 = append(bf16, f32[len(f32)-2:]...)
		}
		t.Logf("%d replicas: f32 %.3f, bf16 %.3f", replica+1, measure(mustFormat(t, "f32"), f32), measure(mustFormat(t, "bf16"), bf16))
	}
}

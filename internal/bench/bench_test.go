package bench

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

// python/tests/test_bench.py runs the command on a lab's hosts.

// value decodes a positive normal number the slow way.
func value(t braid.DType, element []byte) float64 {
	switch bits := binary.LittleEndian.Uint16(element); t {
	case braid.F16:
		return math.Ldexp(1+float64(bits&1023)/1024, int(bits>>10)-15)
	case braid.BF16:
		return float64(math.Float32frombits(uint32(bits) << 16))
	}
	return float64(math.Float32frombits(binary.LittleEndian.Uint32(element)))
}

func TestPatternAcceptsOnlyTheTrueSum(t *testing.T) {
	const count = 1000
	for _, dtype := range []braid.DType{braid.F32, braid.BF16, braid.F16} {
		for _, sites := range []int{1, 6, maxSites} {
			p := newPattern(dtype, sites, 3, 5)
			sumOf := func(contributors ...int) []byte {
				sums, buf := make([]float64, count), make([]byte, count*p.width)
				for _, site := range contributors {
					p.fill(buf, site)
					for i := range sums {
						sums[i] += value(dtype, buf[i*p.width:])
					}
				}
				buf = nil
				for _, sum := range sums {
					buf = append(buf, binary.LittleEndian.AppendUint32(nil, p.bits[int(sum)])[:p.width]...)
				}
				return buf
			}
			var all []int
			for site := range sites {
				all = append(all, site)
			}
			got := []int64{p.countWrong(sumOf(all...)), p.countWrong(sumOf(all[1:]...)), p.countWrong(sumOf(append(all, 0)...))}
			if !slices.Equal(got, []int64{0, count, count}) {
				t.Errorf("dtype %v, %d sites: wrong in the true sum, one short and one doubled: %v", dtype, sites, got)
			}
			if stale := newPattern(dtype, sites, 4, 5).countWrong(sumOf(all...)); stale < count/2 {
				t.Errorf("dtype %v, %d sites: only %d of the last iteration's sums look wrong", dtype, sites, stale)
			}
		}
	}
}

func TestVerifyAcceptsOnlyTheExactStream(t *testing.T) {
	for _, length := range []int{0, 5, 8, block, 2*block + 3} {
		data := make([]byte, length+16)
		fillStream(data, 7, 0)
		exact := func(n int) bool {
			ok, _ := verify(bytes.NewReader(data[:n]), 7, int64(length))
			return ok
		}
		if !exact(length) || exact(length+1) {
			t.Errorf("length %d: misjudged the whole stream or a longer one", length)
		}
		if length > 0 {
			data[length-1] ^= 1
			if exact(length) || exact(length-1) {
				t.Errorf("length %d: accepted a flipped bit or a short stream", length)
			}
		}
	}
}

func TestSizes(t *testing.T) {
	if got := (Options{MinBytes: 8, MaxBytes: 600, Factor: 4}).sizes(); !slices.Equal(got, []int64{8, 32, 128, 512}) {
		t.Errorf("sizes: %v", got)
	}
	if got := divide(110, 3, 1); !slices.Equal(got, []int64{60, 30, 20}) {
		t.Errorf("skewed shards: %v", got)
	}
	for text, want := range map[string]int64{"0": 0, "8M": 8 << 20, "1.5k": 1536, "3e9": 3e9, "": -1, "-1": -1, "NaN": -1, "G": -1} {
		if got, err := ParseSize(text); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("ParseSize(%q) = %d, %v", text, got, err)
		}
	}
}

func TestRowFollowsNCCLTests(t *testing.T) {
	var row Row
	row.add(Iteration{Bytes: 4e9, Warmup: true}, time.Hour, 1)
	row.add(Iteration{Bytes: 4e9}, time.Second, 0)
	row.add(Iteration{Bytes: 4e9}, 3*time.Second, 0)
	if got := row.finish(4, 4); got.Count != 1e9 || got.Microseconds != 2e6 || got.AlgGBPerS != 2 || got.BusGBPerS != 3 || got.Wrong != 1 {
		t.Errorf("%+v", got)
	}
}

func FuzzStreamSet(f *testing.F) {
	f.Add("oregon:tokyo:100:500M:1.1")
	f.Add("a:b:3:7:inf")
	f.Fuzz(func(t *testing.T, text string) {
		set, err := ParseStreamSet(text)
		if err != nil {
			return
		}
		var total int64
		for _, length := range divide(set.Bytes, min(set.Count, 1000), set.Skew) {
			if total += length; length < 0 {
				t.Fatalf("a stream of %d bytes", length)
			}
		}
		if total != set.Bytes {
			t.Errorf("%d bytes became %d", set.Bytes, total)
		}
	})
}

package bench

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// python/tests/test_bench.py runs the command on a lab's hosts.

func TestEveryWrongElementIsCountedOnce(t *testing.T) {
	const elements = 5000
	format, _ := gradient.ParseFormat("f32")
	r := &runner{gradients: gradient.NewStep(format, gradient.Floats, 1, 0, 0)}
	shards := []shard{{ring: 0, dst: make([]byte, 4*elements)}, {ring: 3, dst: make([]byte, 4*elements)}}
	r.gradients.Fill(shards[1].dst, 3, 0) // with one site, the input is the sum
	if got := r.countWrong(shards); got != elements {
		t.Errorf("%d wrong, want the %d of the untouched shard", got, elements)
	}
}

func TestVerifyAcceptsOnlyTheExactStream(t *testing.T) {
	for _, length := range []int{0, 5, 8, block, 2*block + 3} {
		data := make([]byte, length+16)
		content := gradient.NewStream(7, 0, 0)
		content.Fill(data)
		exact := func(n int) bool {
			ok, _ := verify(bytes.NewReader(data[:n]), content, int64(length))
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
		if got, err := ParseSize(text); (err != nil) != (want < 0) || (err == nil && got != want) {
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
			total += length
			if length < 0 {
				t.Fatalf("a stream of %d bytes", length)
			}
		}
		if total != set.Bytes {
			t.Errorf("%d bytes became %d", set.Bytes, total)
		}
	})
}

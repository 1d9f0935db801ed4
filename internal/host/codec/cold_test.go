package codec

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

var samplePath = flag.String("sample", "", "a file of real gradients in little-endian f32, to use in place of the lab's in BenchmarkColdSlice")

// cold returns a source of slices of copies of b, in the same order for every b of a length. Each has long left the caches, as in a real step.
func cold(b []byte, size int) func() []byte {
	all, turn := bytes.Repeat(b, 128<<20/len(b)), 0
	order := rand.New(rand.NewPCG(1, 2)).Perm(len(all) / size)
	return func() []byte {
		turn++
		return all[order[turn%len(order)]*size:][:size]
	}
}

// twoInputs returns two sites' gradients, of so many bytes each.
func twoInputs(b *testing.B, t tensor.DType, size int) (inputs [2][]byte) {
	for site := range inputs {
		inputs[site] = make([]byte, size)
		if *samplePath == "" {
			format, _ := gradient.ParseFormat(t.String())
			gradient.NewStep(format, gradient.Floats, 2, 1, 0).Fill(inputs[site], 0, site)
			continue
		}
		sample, err := os.ReadFile(*samplePath)
		if err != nil {
			b.Fatal(err)
		}
		tensor.Narrow(inputs[site], sample[site*len(sample)/8*4:][:size/t.Size()*4], t)
	}
	return inputs
}

func processorTime() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return float64(used.Utime.Nano() + used.Stime.Nano())
}

// coldChunks is cold for chunks of any lengths.
func coldChunks(chunks [][]byte) func() []byte {
	var all [][]byte
	for i := range 64 << 20 / len(chunks[0]) {
		all = append(all, bytes.Clone(chunks[i%len(chunks)]))
	}
	turn := 0
	rand.New(rand.NewPCG(3, 4)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return func() []byte {
		turn++
		return all[turn%len(all)]
	}
}

// Each stage takes several different slices, so that the processor cannot learn their branches.
func BenchmarkColdSlice(b *testing.B) {
	for _, dtype := range types {
		for _, size := range []int{wire.ChunkSize, 4 << 10} {
			b.Run(fmt.Sprintf("%v/%dKiB", dtype, size>>10), func(b *testing.B) { benchmarkStages(b, dtype, size) })
		}
	}
}

func benchmarkStages(b *testing.B, dtype tensor.DType, size int) {
	const kinds = 8
	s, w, room := Slice{Type: dtype}, new(Worker), make([]byte, size)
	inputs := twoInputs(b, dtype, kinds*wire.ChunkSize)
	own, rooms, dst := cold(inputs[0], size), cold(room, size), cold(room, size)
	var partials, results [kinds][]byte
	for i := range kinds {
		up, _, _ := w.Partial(room, &Sum{Slice: s, Own: inputs[1][i*wire.ChunkSize:][:size]})
		partials[i] = body(up)
		down, _, _ := w.Total(dst(), room, &Sum{Slice: s, Own: own(), Partials: partials[i:][:1]}, 2)
		results[i] = body(down)
	}
	partial, result := coldChunks(partials[:]), coldChunks(results[:])
	run := func(name string, stage func()) {
		b.Run(name, func(b *testing.B) {
			began, done := processorTime(), 0
			for ; b.Loop(); done++ {
				stage()
			}
			b.ReportMetric((processorTime()-began)/float64(done*size), "CPU-s/GB")
		})
	}
	run("leaf", func() { _, _, _ = w.Partial(rooms(), &Sum{Slice: s, Own: own()}) })
	run("root", func() {
		_, _, _ = w.Total(dst(), rooms(), &Sum{Slice: s, Own: own(), Partials: [][]byte{partial()}}, 2)
	})
	run("receive", func() { _, _ = w.Unpack(dst(), result(), s) })
}

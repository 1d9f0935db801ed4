package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/wire"
)

// cold returns a source of copies of b, each of which has long left the caches, as in a real step.
func cold(b []byte) func() []byte {
	const copies = 2048
	all, order, turn := bytes.Repeat(b, copies), rand.Perm(copies), 0
	return func() []byte {
		turn++
		return all[order[turn%copies]*len(b):][:len(b)]
	}
}

func BenchmarkColdSlice(b *testing.B) {
	tr, w, room := chainOf(Lossless, tensor.F32), new(Worker), make([]byte, wire.ChunkSize)
	own, rooms, dst := cold(tr.inputs[0]), cold(room), cold(room)
	up, _, _ := w.Partial(room, &Sum{Slice: tr.Slice, Own: tr.inputs[1]})
	partials := [][]byte{body(up)}
	down, _, _ := w.Total(dst(), room, &Sum{Slice: tr.Slice, Own: own(), Partials: partials}, 1)
	result := body(down)
	run := func(name string, stage func()) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(wire.ChunkSize)
			for b.Loop() {
				stage()
			}
		})
	}
	run("leaf", func() { _, _, _ = w.Partial(rooms(), &Sum{Slice: tr.Slice, Own: own()}) })
	run("root", func() { _, _, _ = w.Total(dst(), rooms(), &Sum{Slice: tr.Slice, Own: own(), Partials: partials}, 1) })
	run("receive", func() { _, _ = w.Unpack(dst(), result, tr.Slice) })
}

// Package codec does all that is done to the bytes of one slice: it decodes the
// partial sums that have come, adds them, checks the sum, and encodes it.
//
// It decides nothing and remembers nothing. Every method of a [Worker] is a function
// of its arguments and allocates nothing after its first use, so slices may be given to any number of
// workers in any order. Package collective decides what to add, and when.
//
// # The check of the sum
//
// Between a site's input and every site's result, each stage is covered by one of three checks:
//
//   - A chunk carries a hash of what it must decode to (chunk.go). That covers the
//     lossless encoder, every decoder, and the chunk's time in two hosts' memory.
//   - A partial sum also carries a [tensor.Check]. Each adder holds its sum to those of
//     its terms (sum.go). That covers the adder, and its terms while they are added.
//   - A host that rounds decodes what it wrote, and holds every
//     element to the codec's bound.
//
// docs/arithmetic.md says what they cannot see, and CONTRIBUTING.md how to add a codec.
package codec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/host/tensor"
)

// coder is a codec's working memory for one goroutine. It must not allocate, and must decode to the same
// bits on every processor: give each assembly kernel a twin in Go, and a test that compares them.
type coder interface {
	// encode writes a code into room, which is as long as values, and returns it. It returns
	// nil if the values do not suit it, and they then travel exactly. t is 0 for bytes that are not added.
	encode(room, values []byte, t tensor.DType) []byte
	// decode fills dst. It must refuse a malformed code, and never panic.
	decode(dst, code []byte, t tensor.DType) error
}

// rounder is a coder that changes values, and is only given gradients. It must never raise the largest magnitude,
// or an average could overflow. It must decline values that are not all finite, so that every site sees just where those are.
type rounder interface {
	coder
	// within reports whether every element is within the codec's bound. It must not trust encode or decode.
	within(rounded, exact []byte, t tensor.DType) bool
}

// table has a row for each codec. Its place is its number, which is a chunk's first byte.
// A row makes either an exact coder or a lossy one; only Raw has none.
var table = [...]struct {
	name  string
	exact func() coder
	lossy func() rounder
}{
	Lossless: {name: "lossless", exact: newCompressor},
	Raw:      {name: "raw"},
	Int8:     {name: "int8", lossy: newQuantizer(8)},
	Int4:     {name: "int4", lossy: newQuantizer(4)},
}

// Codec is a way for values to travel.
type Codec uint8

// The codecs that other code speaks of. A new one needs no constant.
const (
	Lossless Codec = iota
	Raw
	Int8
	Int4
)

// All lists the codecs, and Names their names.
var All, Names = func() (all []Codec, names []string) {
	for i, row := range table {
		all, names = append(all, Codec(i)), append(names, row.name)
	}
	return all, names
}()

// Parse returns the codec of that name.
func Parse(name string) (Codec, error) {
	i := slices.Index(Names, name)
	if i < 0 {
		return 0, fmt.Errorf("codec %q is unknown; use one of %s", name, strings.Join(Names, ", "))
	}
	return Codec(i), nil
}

// Valid reports whether c is a known codec.
func (c Codec) Valid() bool { return int(c) < len(table) }

func (c Codec) String() string {
	if !c.Valid() {
		return fmt.Sprintf("codec(%d)", uint8(c))
	}
	return table[c].name
}

// Lossy reports whether the codec changes values.
func (c Codec) Lossy() bool { return c.Valid() && table[c].lossy != nil }

// coder returns the worker's memory for any codec but Raw.
func (w *Worker) coder(c Codec) coder {
	switch {
	case w.coders[c] != nil:
	case c.Lossy():
		w.coders[c] = table[c].lossy()
	default:
		w.coders[c] = table[c].exact()
	}
	return w.coders[c]
}

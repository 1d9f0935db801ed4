// Package codec does all that is done to the bytes of one slice: it decodes the
// partial sums that have come, adds them, checks the sum, and encodes it.
//
// It decides nothing and remembers nothing. Every method of a [Worker] is a function
// of its arguments and allocates nothing, so slices may be given to any number of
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
//   - A host that rounds to 8 or 4 bits decodes what it wrote, and holds every
//     element to the codec's bound.
//
// docs/promises.md says what they cannot see.
//
// # How to add a codec
//
//  1. Put its format in a package beside lossless and quantize. It must not allocate,
//     must refuse any malformed code, and must decode to the same bits on every
//     processor: give each assembly kernel a twin in Go, and a test that compares them.
//  2. Add its name to the constants here. The number is a chunk's first byte.
//  3. Give it a case in Worker.decode, and in Worker.encodeExactly or Worker.round. If it
//     is lossy it must never raise the largest magnitude, or an average could overflow, and it
//     must decline a slice that is not finite.
//  4. Add it to the root package's constants and to Python's Codec. The commands, the
//     tests here and the simulator take their lists from [All].
//  5. State its bound in docs/promises.md, and write that bound again in the checkers that
//     import none of this: lab/gradient, lab/chaos/check and sim.
package codec

import (
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/host/codec/quantize"
)

// Codec is a way for values to travel.
type Codec uint8

// The codecs. Any of them falls back to an exact one for a slice that does not suit it.
const (
	Lossless Codec = iota
	Raw
	Int8
	Int4
)

// Names has each codec's name, by its number.
var Names = []string{Lossless: "lossless", Raw: "raw", Int8: "int8", Int4: "int4"}

// All lists the codecs.
var All = []Codec{Lossless, Raw, Int8, Int4}

// Parse returns the codec of that name.
func Parse(name string) (Codec, error) {
	i := slices.Index(Names, name)
	if i < 0 {
		return 0, fmt.Errorf("codec %q is unknown; use lossless, raw, int8 or int4", name)
	}
	return Codec(i), nil
}

// Valid reports whether c is a known codec.
func (c Codec) Valid() bool { return int(c) < len(Names) }

func (c Codec) String() string {
	if !c.Valid() {
		return fmt.Sprintf("codec(%d)", uint8(c))
	}
	return Names[c]
}

// Lossy reports whether the codec changes values.
func (c Codec) Lossy() bool { return c == Int8 || c == Int4 }

func (c Codec) bits() quantize.Bits {
	if c == Int4 {
		return 4
	}
	return 8
}

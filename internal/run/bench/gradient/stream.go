package gradient

import (
	"encoding/binary"
	"fmt"
)

// Stream is the content of one plain stream in one step.
type Stream struct{ key uint64 }

// NewStream returns content that differs for every seed, step and stream.
func NewStream(seed uint64, step, id int) Stream {
	return Stream{derive(derive(^seed, step), id)}
}

// From returns what follows the stream's first bytes, which must be a multiple of 8.
func (s Stream) From(offset int64) Stream { return Stream{s.key + uint64(offset/8)*stride} }

// Fill writes the stream's first len(dst) bytes.
func (s Stream) Fill(dst []byte) {
	words := len(dst) / 8
	for n := range words {
		binary.LittleEndian.PutUint64(dst[8*n:], draw(s.key, n))
	}
	for i := 8 * words; i < len(dst); i++ {
		dst[i] = s.byteAt(i)
	}
}

// Check reports where got stops being a prefix of the stream.
func (s Stream) Check(got []byte) error {
	n := 0
	for n < len(got)/8 && binary.LittleEndian.Uint64(got[8*n:]) == draw(s.key, n) {
		n++
	}
	for i := 8 * n; i < len(got); i++ {
		if want := s.byteAt(i); got[i] != want {
			return fmt.Errorf("byte %d is %#02x, and %#02x was sent", i, got[i], want)
		}
	}
	return nil
}

func (s Stream) byteAt(i int) byte { return byte(draw(s.key, i/8) >> (8 * (i % 8))) }

// Package lossless shrinks arrays of floats, and gives back every bit.
//
// The input is read as 32-bit words, in sections of 16 KiB that are coded apart, so
// that a change of scale costs little. Groups of 32 words that are all zero are
// left out. Each half of any other word is rotated left by one bit, which puts the exponent
// of an f32 or a bf16 into a byte of its own, and the word's four bytes
// go to four planes. A plane is stored as it is, or as one value, or through a
// cascade of sieves (plane.go). So random mantissas cost only a copy, and a low half of
// zeros costs nothing.
//
//	code     = section... tail      the tail is what does not fill a group, as it is
//	section  = 0 plane*4            no group is zero
//	         | 1 bitmap plane*4     a bit for each group that is not
//
// The functions do not allocate, and keep nothing between calls.
package lossless

import (
	"encoding/binary"
	"errors"

	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	groupLen  = 32 // words, or bytes of a plane: one AVX2 register
	groupSize = 4 * groupLen
	// sectionLen words stay in the first-level cache, and their tables take 0.04 bits each.
	sectionLen  = 4096
	sectionSize = 4 * sectionLen
	// A plane has a group to spare, because the kernels read and write whole groups.
	planeRoom = sectionLen + groupLen

	// Overhead is how much longer than its input a buffer for Encode must be. The last section may begin when the code
	// is as long as the input already. If it is of f16s it has six planes, and each may be longer than it was.
	Overhead = sectionSize + 2*sectionLen + 6*maxExcess + 64
)

// The kinds of section.
const (
	dense = iota
	sparse
)

// ErrMalformed is returned for input that does not decode.
var ErrMalformed = errors.New("lossless code is malformed")

type plane [planeRoom]byte

// Coder is working memory for one goroutine. The zero value is ready.
type Coder struct {
	planes [4]plane
	spare  [2]plane
}

// groups has a bit for each group of a section.
type groups [sectionLen / groupLen / 8]byte

func (g *groups) has(i int) bool { return g[i/8]>>(i%8)&1 != 0 }

// run returns where the run of like bits that begins at from ends.
func (g *groups) run(from, count int) int {
	to := from + 1
	for to < count && g.has(to) == g.has(from) {
		to++
	}
	return to
}

// Encode writes the code for src into dst and returns its length, unless it would
// be longer than limit, which is at most len(src). If f16 is set it looks for
// exponents of five bits. dst needs len(src)+Overhead bytes.
func (c *Coder) Encode(dst, src []byte, f16 bool, limit int) (n int, ok bool) {
	out := dst[:0]
	for len(src) >= groupSize && len(out) <= limit {
		size := min(len(src)/groupSize*groupSize, sectionSize)
		out = c.appendSection(out, src[:size], f16)
		src = src[size:]
	}
	if len(out)+len(src) > limit {
		return 0, false
	}
	return len(append(out, src...)), true
}

func (c *Coder) appendSection(out, src []byte, f16 bool) []byte {
	count := len(src) / groupSize
	present, kept := nonzeroGroups(src)
	if kept == count {
		out = append(out, dense)
		split(&c.planes, 0, src)
	} else {
		out = append(append(out, sparse), present[:]...)
		for from, at := 0, 0; from < count; {
			to := present.run(from, count)
			if present.has(from) {
				split(&c.planes, at, src[from*groupSize:to*groupSize])
				at += (to - from) * groupLen
			}
			from = to
		}
	}
	for i := range c.planes {
		if f16 && i%2 == 1 {
			out = c.appendHalves(out, &c.planes[i], kept*groupLen)
		} else {
			out = appendPlane(out, &c.planes[i], kept*groupLen)
		}
	}
	return out
}

func nonzeroGroups(src []byte) (present groups, count int) {
	for i := 0; len(src) > 0; i, src = i+1, src[groupSize:] {
		if binary.LittleEndian.Uint64(src) != 0 || [groupSize]byte(src) != [groupSize]byte{} {
			present[i/8] |= 1 << (i % 8)
			count++
		}
	}
	return present, count
}

// Decode fills dst from its code. After an error dst holds anything.
func (c *Coder) Decode(dst, code []byte) error {
	r := wire.NewReader(code)
	for len(dst) >= groupSize && r.Err() == nil {
		size := min(len(dst)/groupSize*groupSize, sectionSize)
		c.readSection(&r, dst[:size])
		dst = dst[size:]
	}
	if r.Err() != nil || r.Len() != len(dst) {
		return ErrMalformed
	}
	copy(dst, r.Rest())
	return nil
}

func (c *Coder) readSection(r *wire.Reader, dst []byte) {
	count := len(dst) / groupSize
	kind := r.U8()
	if kind == dense {
		c.readPlanes(r, count*groupLen)
		merge(dst, &c.planes, 0)
		return
	}
	r.Require(kind == sparse)
	var present groups
	copy(present[:], r.Bytes(len(present)))
	kept := 0
	for i := range count {
		if present.has(i) {
			kept++
		}
	}
	c.readPlanes(r, kept*groupLen)
	for from, at := 0, 0; from < count; {
		to := present.run(from, count)
		if present.has(from) {
			merge(dst[from*groupSize:to*groupSize], &c.planes, at)
			at += (to - from) * groupLen
		} else {
			clear(dst[from*groupSize : to*groupSize])
		}
		from = to
	}
}

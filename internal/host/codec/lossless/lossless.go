// Package lossless shrinks arrays of floats, and gives back every bit.
//
// The input is read as 32-bit words, in sections of 16 KiB that are coded apart, so
// that a change of scale costs little. Groups of 32 words that are all zero are
// left out. Each half of any other word is rotated left by one bit, which puts the exponent
// of an f32 or a bf16 into a byte of its own, and the word's four bytes
// go to four planes. A plane is stored as it is, or as one value, or through a
// cascade of sieves (plane.go). So a low half of zeros costs nothing.
//
//	code     = section... tail      the tail is what does not fill a group, as it is
//	section  = kind plane*4         no group is zero
//	         | kind bitmap plane*4  a bit for each group that is not; the kind is odd
//
// The upper four bits of the kind mark planes that come before the others. The encoder marks those that look random.
// Their places are then known at the start, so mantissas go between the array and the code in one pass, each way.
//
// The functions do not allocate, and keep nothing between calls.
package lossless

import (
	"encoding/binary"
	"errors"

	"github.com/braid-net/braid/internal/proto/memory"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	groupLen  = 32 // words, or bytes of a plane: one AVX2 register
	groupSize = 4 * groupLen
	// sectionLen words stay in the first-level cache, and their tables take 0.04 bits each.
	sectionLen  = 4096
	sectionSize = 4 * sectionLen
	// A plane has two groups to spare, because the kernels read and write whole ones. That also keeps each plane aligned to a cache line.
	planeRoom = sectionLen + 2*groupLen
)

// The parts of a section's kind.
const (
	sparse     = 1
	firstShift = 4
)

// ErrMalformed is returned for input that does not decode.
var ErrMalformed = errors.New("lossless code is malformed")

type plane [planeRoom]byte

// planes says where each of a section's planes is: in a Coder, or in the code.
type planes [4][]byte

// from returns the planes' bytes for so many groups, from a group on.
func (p *planes) from(group, count int) planes {
	from, to := group*groupLen, (group+count)*groupLen
	return planes{p[0][from:to], p[1][from:to], p[2][from:to], p[3][from:to]}
}

// Coder is working memory for one goroutine. The zero value is ready.
type Coder struct {
	planes [4]plane
	spare  [2]plane
	census census
	next   upcoming // only during a call
}

func (c *Coder) own() planes {
	return planes{c.planes[0][:], c.planes[1][:], c.planes[2][:], c.planes[3][:]}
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

// Encode writes the code for src into dst and returns its length, unless it does not fit. Any
// of dst may be spoilt, and it must not overlap src. If f16 is set it looks for exponents of five bits.
func (c *Coder) Encode(dst, src []byte, f16 bool) (n int, ok bool) {
	out := output{room: dst}
	for len(src) >= groupSize && out.fits() {
		size := min(len(src)/groupSize*groupSize, sectionSize)
		c.writeSection(&out, src[:size], len(src)-size, f16)
		src = src[size:]
	}
	c.next = nil
	out.put(src...)
	if !out.fits() {
		return 0, false
	}
	return out.n, true
}

// writeSection is told how many bytes come after src.
func (c *Coder) writeSection(out *output, src []byte, after int, f16 bool) {
	count, to := len(src)/groupSize, c.own()
	present, kept := groups{}, count
	if mayBeSparse(src) {
		present, kept = nonzeroGroups(src)
	}
	var first byte
	if kept == count {
		first = c.randomPlanes(src, f16)
		out.put(first << firstShift)
		for i := range to {
			if first>>i&1 != 0 {
				out.put(stored)
				to[i] = out.take(count * groupLen)
			}
		}
		if !out.fits() {
			return
		}
		split(to.from(0, count), src)
	} else {
		out.put(sparse)
		out.put(present[:]...)
		for from, at := 0, 0; from < count; {
			end := present.run(from, count)
			if present.has(from) {
				split(to.from(at, end-from), src[from*groupSize:end*groupSize])
				at += end - from
			}
			from = end
		}
	}
	c.next = out.peek(min(after, sectionSize) + len(src)/8) // about the rest of this section, and the next
	for i := range c.planes {
		switch {
		case first>>i&1 != 0:
		case halved(i, f16):
			c.writeHalves(out, &c.planes[i], kept*groupLen)
		default:
			c.writePlane(out, &c.planes[i], kept*groupLen)
		}
	}
}

func halved(plane int, f16 bool) bool { return f16 && plane%2 == 1 }

// randomPlanes marks the planes of a section that looksRandom would pass over. It splits only the words that that looks at.
func (c *Coder) randomPlanes(src []byte, f16 bool) (random byte) {
	step, to := 4*glanceStep(len(src)/4), c.own()
	for i := range glanceLen {
		*(*[4]byte)(c.spare[0][4*i:]) = [4]byte(src[i*step:])
	}
	split(to.from(0, glanceLen/groupLen), c.spare[0][:4*glanceLen])
	for i, p := range to {
		if !halved(i, f16) && looksRandom(p[:glanceLen]) {
			random |= 1 << i
		}
	}
	return random
}

// mayBeSparse reports whether some group begins with zeros.
func mayBeSparse(src []byte) bool {
	for at := 0; at < len(src)-8; at += groupSize {
		if [8]byte(src[at:at+8]) == [8]byte{} {
			return true
		}
	}
	return false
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
	memory.Fetch(code[:min(len(code), sectionSize)]) // each section's merge fetches the next
	r := wire.NewReader(code)
	for len(dst) >= groupSize && r.Err() == nil {
		size := min(len(dst)/groupSize*groupSize, sectionSize)
		c.next = dst[:size]
		c.readSection(&r, dst[:size])
		dst = dst[size:]
	}
	c.next = nil
	if r.Err() != nil || r.Len() != len(dst) {
		return ErrMalformed
	}
	copy(dst, r.Rest())
	return nil
}

func (c *Coder) readSection(r *wire.Reader, dst []byte) {
	count, kind := len(dst)/groupSize, r.U8()
	first := kind >> firstShift
	r.Require(kind&^sparse == first<<firstShift)
	if kind&sparse == 0 {
		if all := c.readPlanes(r, count*groupLen, first); r.Err() == nil {
			ahead := *r
			merge(dst, all.from(0, count), ahead.Rest())
		}
		return
	}
	var present groups
	copy(present[:], r.Bytes(len(present)))
	kept := 0
	for i := range count {
		if present.has(i) {
			kept++
		}
	}
	all := c.readPlanes(r, kept*groupLen, first)
	for from, at := 0, 0; from < count && r.Err() == nil; {
		end := present.run(from, count)
		if present.has(from) {
			merge(dst[from*groupSize:end*groupSize], all.from(at, end-from), nil)
			at += end - from
		} else {
			clear(dst[from*groupSize : end*groupSize])
		}
		from = end
	}
}

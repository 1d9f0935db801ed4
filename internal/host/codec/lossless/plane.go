package lossless

import (
	"bytes"
	"encoding/binary"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A sieve of width w gives w bits to each byte of a plane: 1 to 2^w-1 for its own
// symbols, and 0 for any other. Those others fall through, closed up, as a shorter
// plane. A gradient's exponents usually take three or four sieves of two bits.
// This is a prefix code, but one in which every code's place is known, so 32 are
// read at once.
//
//	plane = stored bytes
//	      | constant byte
//	      | width symbols codes missed(2) plane
//	      | halves plane plane        the top five bits of each byte, then the low three
//
// The codes are w rows, lowest bit first. A row has that bit of every code, and a word for each group of 32.
const (
	stored   = 0
	maxWidth = 4 // 16 symbols are what one shuffle looks up
	constant = maxWidth + 1
	halves   = maxWidth + 2

	// maxSieves bounds the work that a code can ask of its decoder.
	maxSieves = 12
	// maxExcess leaves room for the widest sieve to catch nothing.
	maxExcess = sectionLen/2 + 64
)

// sieve lists its symbols by their code. The first is not used.
type sieve struct {
	width   int
	symbols [1 << maxWidth]byte
}

func groupsIn(n int) int { return (n + groupLen - 1) / groupLen }

func codesSize(n, width int) int { return groupsIn(n) * width * groupLen / 8 }

// writePlane codes the first n bytes of p, and spoils them. A sample can
// mislead, so the code may be longer than they are, but never by more than maxExcess.
func (c *Coder) writePlane(out *output, p *plane, n int) {
	var room [maxSieves]sieve
	var planned []sieve
	start, whole := out.n, n
	for used := 0; used < maxSieves && n > 0; used++ {
		if bytes.Equal(p[:n-1], p[1:n]) {
			out.put(constant, p[0])
			return
		}
		// A plan comes from a sample. If much has missed through it, the sample missed something.
		if len(planned) == 0 && n > whole/16 {
			c.next.fetch()
			planned = c.census.plan(room[:0], p[:n])
		}
		c.next.fetch()
		if len(planned) == 0 {
			break
		}
		s := planned[0]
		planned = planned[1:]
		const mostFraming = 1<<maxWidth + 3
		if out.n-start+mostFraming+codesSize(n, s.width)+n > whole+maxExcess {
			break
		}
		out.put(byte(s.width))
		out.put(s.symbols[1 : 1<<s.width]...)
		codes := out.take(codesSize(n, s.width))
		if !out.fits() {
			return
		}
		for i := n; i%groupLen != 0; i++ {
			p[i] = s.symbols[1]
		}
		c.next.fetch()
		n = sift(codes, p, s)
		out.put(byte(n), byte(n>>8))
	}
	out.put(stored)
	out.put(p[:n]...)
}

const lowThree = 0x0707070707070707

// writeHalves codes a plane whose bytes are an f16's exponent and three bits of its mantissa.
func (c *Coder) writeHalves(out *output, p *plane, n int) {
	le, low := binary.LittleEndian, &c.spare[0]
	for i := 0; i < n; i += 8 {
		eight := le.Uint64(p[i:])
		le.PutUint64(p[i:], eight&^lowThree)
		le.PutUint64(low[i:], eight&lowThree)
	}
	out.put(halves)
	c.writePlane(out, p, n)
	c.writePlane(out, low, n)
}

// readPlanes decodes planes of n bytes, beginning with those that first marks. They are whole only if r has no error.
func (c *Coder) readPlanes(r *wire.Reader, n int, first byte) (all planes) {
	for _, marked := range [...]byte{first, ^first} {
		for i := range all {
			if marked>>i&1 != 0 {
				all[i] = c.findPlane(r, &c.planes[i], n)
			}
		}
	}
	return all
}

// findPlane returns a stored plane where it lies in the code, and decodes any other into p.
func (c *Coder) findPlane(r *wire.Reader, p *plane, n int) []byte {
	le, low, spare := binary.LittleEndian, &c.spare[0], &c.spare[1]
	switch ahead := *r; ahead.U8() {
	case stored:
		r.U8()
		return r.Bytes(n)
	case halves:
		r.U8()
		c.readPlane(r, p, spare, n, maxSieves)
		c.readPlane(r, low, spare, n, maxSieves)
		for i := 0; i < n; i += 8 {
			le.PutUint64(p[i:], le.Uint64(p[i:])|le.Uint64(low[i:]))
		}
	default:
		c.readPlane(r, p, spare, n, maxSieves)
	}
	return p[:n]
}

// readPlane decodes n bytes into p, through at most so many sieves.
func (c *Coder) readPlane(r *wire.Reader, p, spare *plane, n, sieves int) {
	switch kind := int(r.U8()); {
	case kind == stored:
		copy(p[:], r.Bytes(n))
	case kind == constant:
		p[0] = r.U8()
		for filled := 1; filled < n; {
			filled += copy(p[filled:n], p[:filled])
		}
	case kind <= maxWidth && sieves > 0:
		s := sieve{width: kind}
		copy(s.symbols[1:], r.Bytes(1<<s.width-1))
		codes := r.Bytes(codesSize(n, s.width))
		missed := int(r.U8()) | int(r.U8())<<8
		r.Require(missed <= n)
		if r.Err() != nil {
			return
		}
		c.readPlane(r, spare, p, missed, sieves-1)
		c.next.fetch()
		r.Require(unsift(p, codes, spare, s) == missed)
	default:
		r.Require(false)
	}
}

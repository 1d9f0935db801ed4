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
// The codes of a group of 32 are w words, each holding one bit of all of them.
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

// appendPlane codes the first n bytes of p, and spoils them. A sample can
// mislead, so the code may be longer than they are, but never by more than maxExcess.
func appendPlane(out []byte, p *plane, n int) []byte {
	var room [maxSieves]sieve
	var planned []sieve
	start, whole := len(out), n
	for used := 0; used < maxSieves && n > 0; used++ {
		if bytes.Equal(p[:n-1], p[1:n]) {
			return append(out, constant, p[0])
		}
		// A plan comes from a sample. If much has missed through it, the sample missed something.
		if len(planned) == 0 && n > whole/16 {
			planned = plan(room[:0], p[:n])
		}
		if len(planned) == 0 {
			break
		}
		s := planned[0]
		planned = planned[1:]
		const mostFraming = 1<<maxWidth + 3
		if len(out)-start+mostFraming+codesSize(n, s.width)+n > whole+maxExcess {
			break
		}
		out = append(append(out, byte(s.width)), s.symbols[1:1<<s.width]...)
		codes := out[len(out):][:codesSize(n, s.width)]
		for i := n; i%groupLen != 0; i++ {
			p[i] = s.symbols[1]
		}
		n = sift(codes, p, s)
		out = binary.LittleEndian.AppendUint16(out[:len(out)+len(codes)], uint16(n))
	}
	return append(append(out, stored), p[:n]...)
}

const lowThree = 0x0707070707070707

// appendHalves codes a plane whose bytes are an f16's exponent and three bits of its mantissa.
func (c *Coder) appendHalves(out []byte, p *plane, n int) []byte {
	le, low := binary.LittleEndian, &c.spare[0]
	for i := 0; i < n; i += 8 {
		eight := le.Uint64(p[i:])
		le.PutUint64(p[i:], eight&^lowThree)
		le.PutUint64(low[i:], eight&lowThree)
	}
	return appendPlane(appendPlane(append(out, halves), p, n), low, n)
}

func (c *Coder) readPlanes(r *wire.Reader, n int) {
	le := binary.LittleEndian
	for i := range c.planes {
		p, low, spare := &c.planes[i], &c.spare[0], &c.spare[1]
		if ahead := *r; ahead.U8() != halves {
			readPlane(r, p, spare, n, maxSieves)
			continue
		}
		r.U8()
		readPlane(r, p, spare, n, maxSieves)
		readPlane(r, low, spare, n, maxSieves)
		for i := 0; i < n; i += 8 {
			le.PutUint64(p[i:], le.Uint64(p[i:])|le.Uint64(low[i:]))
		}
	}
}

// readPlane decodes n bytes into p, through at most so many sieves.
func readPlane(r *wire.Reader, p, spare *plane, n, sieves int) {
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
		readPlane(r, spare, p, missed, sieves-1)
		r.Require(unsift(p, codes, spare, s) == missed)
	default:
		r.Require(false)
	}
}

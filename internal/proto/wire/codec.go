package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Reader decodes fields in order. After the first bad field every read gives
// zero, so a decoder checks Err once, at its end.
type Reader struct {
	rest    []byte
	format  Format // of the message that it is in
	bad     bool
	damaged bool // what was bad was a seal
	stored  bool // see DecodeStored
}

// NewReader returns a reader that borrows b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

var zeros [8]byte

func (r *Reader) take(n int) []byte {
	if r.bad || len(r.rest) < n {
		r.bad = true
		return zeros[:]
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

// U8 reads one byte.
func (r *Reader) U8() uint8 { return r.take(1)[0] }

// U16 reads two bytes.
func (r *Reader) U16() uint16 { return binary.BigEndian.Uint16(r.take(2)) }

// U32 reads four bytes.
func (r *Reader) U32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }

// U64 reads eight bytes.
func (r *Reader) U64() uint64 { return binary.BigEndian.Uint64(r.take(8)) }

// Number reads what AppendNumbers wrote, which must not be above limit.
func (r *Reader) Number(limit uint64) uint64 {
	v, size := binary.Uvarint(r.rest)
	r.Require(size > 0 && v <= limit)
	if r.bad {
		return 0
	}
	r.take(size)
	return v
}

// Bytes returns the next n bytes, without copying; none if there are not so many.
func (r *Reader) Bytes(n int) []byte {
	b := r.take(n)
	if r.bad {
		return nil
	}
	return b
}

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.U8() != 0 }

// Duration reads what AppendDuration wrote.
func (r *Reader) Duration() time.Duration { return time.Duration(r.U16()) * waitUnit }

// Amount reads what AppendAmount wrote: always finite, and never negative.
func (r *Reader) Amount() float64 {
	v := float64(math.Float32frombits(uint32(r.U16())<<16 | uint32(r.U8())<<8))
	r.Require(v >= 0 && v <= maxAmount)
	if r.bad {
		return 0
	}
	return v
}

// Len returns the number of bytes left; 0 after a bad field.
func (r *Reader) Len() int {
	if r.bad {
		return 0
	}
	return len(r.rest)
}

// Rest returns all that is left, without copying.
func (r *Reader) Rest() []byte {
	n := r.Len()
	return r.take(n)[:n]
}

// Require marks the input as bad unless ok.
func (r *Reader) Require(ok bool) { r.bad = r.bad || !ok }

// Err returns ErrCheck if a seal was bad, and ErrMalformed if a field was.
func (r *Reader) Err() error {
	if r.damaged {
		return ErrCheck
	}
	if r.bad {
		return ErrMalformed
	}
	return nil
}

// maxAmount keeps sums of amounts far from overflowing a uint64.
const maxAmount = 1 << 50

// AppendAmount appends a rate or a size, as a float32 rounded to its first three bytes.
// That is exact up to 65,536, and with a fourth byte the largest bulletin would not fit a frame.
func AppendAmount[T float64 | uint64](b []byte, amount T) []byte {
	v := float64(amount)
	if !(v > 0) {
		v = 0
	}
	bits := math.Float32bits(float32(min(v, maxAmount))) + 1<<7
	return append(b, byte(bits>>24), byte(bits>>16), byte(bits>>8))
}

// AppendDuration appends d in tenths of a millisecond, up to 6.5 s.
func AppendDuration(b []byte, d time.Duration) []byte {
	return binary.BigEndian.AppendUint16(b, uint16(min(max(d/waitUnit, 0), math.MaxUint16)))
}

// AppendNumbers appends each in as few bytes as it needs, seven bits to a byte, lowest first.
func AppendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// AppendU64s appends each in eight bytes.
func AppendU64s(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.BigEndian.AppendUint64(b, v)
	}
	return b
}

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendSites appends a count and the sites.
func AppendSites(b []byte, sites []mesh.Site) []byte {
	b = append(b, byte(len(sites)))
	for _, s := range sites {
		b = append(b, byte(s))
	}
	return b
}

// AppendText appends a length and at most 255 bytes.
func AppendText(b []byte, text string) []byte {
	text = text[:min(len(text), math.MaxUint8)]
	return append(append(b, byte(len(text))), text...)
}

// Text reads what AppendText wrote. It keeps to printable ASCII, since the text ends up on terminals and in metrics.
func (r *Reader) Text() string {
	text := bytes.Clone(r.Bytes(int(r.U8())))
	for i, c := range text {
		if c < ' ' || c > '~' {
			text[i] = '?'
		}
	}
	return string(text)
}

// Sites reads what AppendSites wrote. They may be out of range.
func (r *Reader) Sites() []mesh.Site {
	b := r.Bytes(int(r.U8()))
	sites := make([]mesh.Site, len(b))
	for i, s := range b {
		sites[i] = mesh.Site(s)
	}
	return sites
}

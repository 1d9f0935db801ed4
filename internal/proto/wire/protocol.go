package wire

import (
	"encoding/binary"
	"io"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/release"
)

// Protocol is the version of all that nodes send each other. A build speaks only its own: see package secure.
// Once it has been released, any change that its nodes could misread takes a new one. What is stored has a Format instead.
const Protocol = 4

// All that one node says to another is a message, or a few in a row, and then perhaps data:
//
//	size of the rest (2) | the protocol (1) | fields
//
// A reader skips whatever follows the last field that it knows.
const (
	sizeBytes = 2
	// MessageOverhead is what a message takes besides its fields.
	MessageOverhead = sizeBytes + 1
)

// Draft is a message whose fields are being appended.
type Draft struct{ start int }

// Begin starts a message at the end of b.
func Begin(b []byte) ([]byte, Draft) { return begin(b, onWire) }

func begin(b []byte, f Format) ([]byte, Draft) {
	return append(b, 0, 0, byte(f)), Draft{len(b)}
}

// End ends the message at the end of b.
func (d Draft) End(b []byte) []byte {
	binary.BigEndian.PutUint16(b[d.start:], uint16(len(b)-d.start-sizeBytes))
	return b
}

// Outside is where a Reader was before it entered a message.
type Outside struct {
	rest   []byte // what follows the message
	format Format
}

// Enter confines the reader to the fields of the message that comes next.
func (r *Reader) Enter() Outside {
	size := int(r.U16())
	r.Require(size <= len(r.rest))
	if r.bad {
		return Outside{}
	}
	outside := Outside{r.rest[size:], r.format}
	r.rest = r.rest[:size]
	r.format = Format(r.U8())
	r.Require(r.format == onWire || r.stored)
	return outside
}

// Leave skips what is left of the message.
func (r *Reader) Leave(o Outside) {
	r.rest, r.format = o.rest, o.format
}

// Receive takes one message, of no more than limit bytes, from a stream.
func Receive[T any](from io.Reader, limit int) (v T, err error) {
	b := make([]byte, sizeBytes)
	if _, err := io.ReadFull(from, b); err != nil {
		return v, err
	}
	size := int(binary.BigEndian.Uint16(b))
	if size > limit {
		return v, ErrMalformed
	}
	b = append(b, make([]byte, size)...)
	if _, err := io.ReadFull(from, b[sizeBytes:]); err != nil {
		return v, err
	}
	return Decode[T](b)
}

// OwnBuild describes this program, and no node.
func OwnBuild() mesh.Build { return mesh.Build{Release: release.Name(), Protocol: Protocol} }

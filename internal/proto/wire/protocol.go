package wire

import (
	"encoding/binary"
	"io"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/release"
)

// Protocol is a version of all that nodes send each other.
type Protocol uint8

// The protocols that this build speaks. A release keeps the one before its own,
// so that a cluster can be upgraded, or taken back, one node at a time. None speaks protocol 1,
// whose jobs agreed on their members without the relays' disks.
const (
	Oldest Protocol = 2
	Newest Protocol = 3
)

// Agree returns the protocol in force with a node that speaks the given ones, if there is any.
func Agree(oldest, newest Protocol) (p Protocol, ok bool) {
	p = min(newest, Newest)
	return p, p >= max(oldest, Oldest)
}

// All that one node says to another is a message, or a few in a row, and then perhaps data:
//
//	size of the rest (2) | the protocol that it is written in (1) | fields
//
// A reader skips the fields that follow the last one that it knows. So to add one, raise Newest, and
// put it after the message's last field, with the tag since:"3" (layout.go). For
// each item of a list, add a second list there. docs/wire.md has the whole rule.
//
// A message for one reader is written in the protocol in force with it. One that
// is passed on, or written once for many readers, is written in Newest.
const (
	sizeBytes = 2
	// MessageOverhead is what a message takes besides its fields.
	MessageOverhead = sizeBytes + 1
)

// Draft is a message whose fields are being appended.
type Draft struct{ start int }

// Begin starts a message at the end of b.
func (p Protocol) Begin(b []byte) ([]byte, Draft) {
	return append(b, 0, 0, byte(p)), Draft{len(b)}
}

// End ends the message at the end of b.
func (d Draft) End(b []byte) []byte {
	binary.BigEndian.PutUint16(b[d.start:], uint16(len(b)-d.start-sizeBytes))
	return b
}

// Outside is where a Reader was before it entered a message.
type Outside struct {
	rest     []byte // what follows the message
	protocol Protocol
}

// Enter confines the reader to the fields of the message that comes next.
func (r *Reader) Enter() Outside {
	size := int(r.U16())
	r.Require(size <= len(r.rest))
	if r.bad {
		return Outside{}
	}
	outside := Outside{r.rest[size:], r.protocol}
	r.rest = r.rest[:size]
	r.protocol = Protocol(r.U8())
	r.Require(r.protocol >= Oldest || r.stored)
	return outside
}

// Leave skips what is left of the message, which a newer build has added.
func (r *Reader) Leave(o Outside) {
	r.rest, r.protocol = o.rest, o.protocol
}

// Protocol returns the one that the present message is written in. It may be above Newest.
func (r *Reader) Protocol() Protocol { return r.protocol }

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
func OwnBuild() mesh.Build { return mesh.Build{Release: release.Name(), Protocol: uint8(Newest)} }

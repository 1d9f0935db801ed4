package wire

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// ErrCheck is returned for a packet or a sealed block that was altered, and for a packet that was misdelivered.
var ErrCheck = errors.New("frame fails its end-to-end check")

// Packet is the part of a frame that only endpoints read:
//
//	0 check (16) | 16 source incarnation (8) | 24 destination incarnation (8) |
//	32 number (8) | 40 type | 41 payload
//
// The check is XXH3-128 of all that follows it, seeded with both hosts' names.
type Packet struct {
	From, To uint64 // incarnations: each start of an endpoint draws a new one
	Number   uint64 // to acknowledge; 0 if the sender does not care
	Type     uint8
	Payload  []byte
}

const (
	checkSize    = 16
	offTo        = 24
	offNumber    = 32
	packetHeader = 41
)

// Everyone, as a control Packet's To, asks the last relay to give it to every process that is attached as that host.
const Everyone = 0

// ForEveryone reports whether a valid frame is such a packet.
func (f *Frame) ForEveryone() bool {
	body := f.Body()
	return f.Kind() == KindPacket && f.Class() == Control && len(body) >= packetHeader && binary.BigEndian.Uint64(body[offTo:]) == Everyone
}

// Seal returns a frame holding p, with tail appended to its payload.
func Seal(h Header, p Packet, tail []byte) *Frame {
	f := unsealed(h, p, len(tail))
	f.B = append(f.B, tail...)
	f.seal()
	return f
}

// unsealed returns a frame holding p, with no check yet and with room to append size bytes.
func unsealed(h Header, p Packet, size int) *Frame {
	h.Kind = KindPacket
	f := New(h, packetHeader+len(p.Payload)+size)
	b := f.B[:len(f.B)+checkSize]
	b = binary.BigEndian.AppendUint64(b, p.From)
	b = binary.BigEndian.AppendUint64(b, p.To)
	b = binary.BigEndian.AppendUint64(b, p.Number)
	f.B = append(append(b, p.Type), p.Payload...)
	return f
}

func (f *Frame) seal() {
	sum := f.check()
	copy(f.Body(), sum[:])
}

// Verify does Open's hashing ahead of time, so that a host can do it outside its lock.
// It takes any frame, which must not change afterwards.
func (f *Frame) Verify() {
	f.sound = f.Validate() == nil && f.Kind() == KindPacket && len(f.Body()) >= packetHeader && f.intact()
}

func (f *Frame) intact() bool { return f.check() == [checkSize]byte(f.Body()) }

// Open verifies a frame of KindPacket. The payload aliases the frame.
func Open(f *Frame) (Packet, error) {
	body := f.Body()
	if len(body) < packetHeader {
		return Packet{}, ErrMalformed
	}
	if !f.sound && !f.intact() {
		return Packet{}, ErrCheck
	}
	r := NewReader(body[checkSize:])
	return Packet{From: r.U64(), To: r.U64(), Number: r.U64(), Type: r.U8(), Payload: r.Rest()}, nil
}

func (f *Frame) check() [checkSize]byte {
	name := func(h mesh.Host) uint64 { return uint64(h.Site)<<16 | uint64(h.ID) }
	return xxh3.Hash128Seed(f.Body()[checkSize:], name(f.Source())<<32|name(f.Dest())).Bytes()
}

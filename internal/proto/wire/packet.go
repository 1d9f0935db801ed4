package wire

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// ErrCheck is returned for a packet or a sealed block that was altered, and for a packet that was misdelivered.
var ErrCheck = errors.New("frame fails its end-to-end check")

// Packet is the part of a frame that is for endpoints. It is sealed, or for want of keys clear:
//
//	0 source incarnation (8) | 8 destination incarnation (8) | 16 number (8) | 24 type, plus 128 if sealed |
//	sealed: 25 nonce (12) | 37 sealed payload | tag (16)
//	clear:  25 payload | check (16)
//
// The tag also covers all before the nonce. The check is XXH3-128 of all before it, seeded with both hosts' names, and has no key.
type Packet struct {
	From, To uint64 // incarnations: each start of an endpoint draws a new one
	Number   uint64 // to acknowledge; 0 if the sender does not care
	Type     uint8  // below 128
	Sealed   bool   // only readers set it
	Payload  []byte
}

const (
	offTo        = 8
	offNumber    = 16
	offType      = 24
	packetHeader = 25
	sealedType   = 0x80
	tagSize      = 16 // and a check's

	// NonceSize is AES-GCM's.
	NonceSize = 12
)

// Key seals one packet, and must be used for no other.
type Key struct {
	Cipher cipher.AEAD
	Nonce  [NonceSize]byte
}

// Everyone, as a control Packet's To, asks the last relay to give it to every process that is attached as that host.
const Everyone = 0

// ForEveryone reports whether a valid frame is such a packet.
func (f *Frame) ForEveryone() bool {
	body := f.Body()
	return f.Kind() == KindPacket && f.Class() == Control && len(body) >= packetHeader && binary.BigEndian.Uint64(body[offTo:]) == Everyone
}

// Clear returns a frame holding p, which any relay can read or forge.
func Clear(h Header, p Packet) *Frame {
	f := newPacket(h, p, len(p.Payload))
	f.B = append(f.B, p.Payload...)
	check := f.check(f.Body())
	f.B = append(f.B, check[:]...)
	return f
}

// Seal returns a frame holding p, with tail appended to its payload.
func Seal(h Header, p Packet, tail []byte, key Key) *Frame {
	f := unsealed(h, p, key, len(tail))
	f.B = append(f.B, tail...)
	f.seal(key.Cipher)
	return f
}

// newPacket returns a frame holding p's header, with room to append size bytes and a tag.
func newPacket(h Header, p Packet, size int) *Frame {
	h.Kind = KindPacket
	f := New(h, packetHeader+size+tagSize)
	f.B = append(AppendU64s(f.B, p.From, p.To, p.Number), p.Type&^sealedType)
	return f
}

// unsealed returns a frame that lacks only size bytes of its payload, and its sealing.
func unsealed(h Header, p Packet, key Key, size int) *Frame {
	f := newPacket(h, p, NonceSize+len(p.Payload)+size)
	f.Body()[offType] |= sealedType
	f.B = append(append(f.B, key.Nonce[:]...), p.Payload...)
	return f
}

// sealedParts cuts the body of a frame that holds a sealed packet.
func (f *Frame) sealedParts() (header, nonce, rest []byte) {
	body := f.Body()
	return body[:packetHeader], body[packetHeader:][:NonceSize], body[packetHeader+NonceSize:]
}

func (f *Frame) seal(c cipher.AEAD) {
	header, nonce, payload := f.sealedParts()
	f.B = c.Seal(f.B[:len(f.B)-len(payload)], nonce, payload, header)
}

// Peek returns the header of the packet in any frame, if it holds one. Nothing in it has been verified.
func (f *Frame) Peek() (p Packet, ok bool) {
	if f.Validate() != nil || f.Kind() != KindPacket || len(f.Body()) < packetHeader+tagSize {
		return p, false
	}
	body, be := f.Body(), binary.BigEndian
	p = Packet{From: be.Uint64(body), To: be.Uint64(body[offTo:]), Number: be.Uint64(body[offNumber:]),
		Type: body[offType] &^ sealedType, Sealed: body[offType]&sealedType != 0}
	return p, !p.Sealed || len(body) >= packetHeader+NonceSize+tagSize
}

// OpaqueHead is how much of an Opaque frame a hop must still seal.
const OpaqueHead = 48

// Opaque reports whether a frame, which may be any, holds a long sealed packet, and has all its headers within OpaqueHead.
func (f *Frame) Opaque() bool {
	const least = 512 // a shorter one costs as little to seal whole
	return f.Size() >= least && f.Kind() == KindPacket && f.headerSize()+packetHeader <= OpaqueHead && f.Body()[offType]&sealedType != 0
}

// Nonce returns that of a packet which Peek has found to be sealed.
func (f *Frame) Nonce() [NonceSize]byte { return [NonceSize]byte(f.Body()[packetHeader:]) }

// Tried reports whether Decrypt has been called. It can be only once.
func (f *Frame) Tried() bool { return f.tried }

// Decrypt opens in place a packet that Peek has found to be sealed, and reports whether it is genuine.
func (f *Frame) Decrypt(c cipher.AEAD) bool {
	header, nonce, rest := f.sealedParts()
	_, err := c.Open(rest[:0], nonce, rest, header)
	f.tried, f.genuine = true, err == nil
	return f.genuine
}

// Open returns the packet in a frame, if it is clear and passes its check, or Decrypt has found it genuine. The payload aliases the frame.
func Open(f *Frame) (Packet, error) {
	p, ok := f.Peek()
	if !ok {
		return Packet{}, ErrMalformed
	}
	body := f.Body()
	body, check := body[:len(body)-tagSize], body[len(body)-tagSize:]
	switch {
	case p.Sealed && f.genuine:
		p.Payload = body[packetHeader+NonceSize:]
	case !p.Sealed && f.check(body) == [tagSize]byte(check):
		p.Payload = body[packetHeader:]
	default:
		return Packet{}, ErrCheck
	}
	return p, nil
}

func (f *Frame) check(packet []byte) [tagSize]byte {
	name := func(h mesh.Host) uint64 { return uint64(h.Site)<<16 | uint64(h.ID) }
	return xxh3.Hash128Seed(packet, name(f.Source())<<32|name(f.Dest())).Bytes()
}

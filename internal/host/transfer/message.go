package transfer

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	kindAsk   = iota + 1 // for count pieces from first on, or with no count for the digest
	kindHave             // the digest
	kindLack             // this host will never have the blob
	kindPiece            // the digest, and piece number first with its offset
	kindHolds            // some more pieces of an object, as words in the body

	kindBits = 1<<4 - 1 // of a byte; the rest are a manner

	// askPieces bounds one request, and so what is copied at once while all the host's traffic waits.
	askPieces = 8
	// maxSize only keeps sums from wrapping round. No memory is taken on a peer's word.
	maxSize = math.MaxInt / 4
)

// manner is how the pieces of an ask are to be sent.
type manner uint8

const (
	urgent manner = 1 << (4 + iota) // see Request
	direct                          // by no detour through a site that receives the object, which needs those links
	fresh                           // any that the origin has yet to send to anyone
	last                            // with parity, because a repair would hold up the end
)

// message is the one layout that all kinds share.
type message struct {
	kind                 uint8
	manner               manner
	name                 Name
	digest               Digest
	first, count, offset int
	serial               int // only about an object: see source
	body                 []byte

	avoid mesh.SiteSet // not sent: if it is set, a direct piece may take detours through any other site
}

func (m *message) appendHead(b []byte) []byte {
	b, draft := wire.Begin(b)
	b = wire.AppendU64s(append(b, m.kind|uint8(m.manner), m.name.Kind), m.name.Job, m.digest.hashes.Hi, m.digest.hashes.Lo)
	b = wire.AppendNumbers(b, m.name.Number, uint64(m.name.Group), uint64(m.name.Index), uint64(m.digest.size), uint64(m.digest.pieces))
	b = wire.AppendNumbers(b, uint64(m.first), uint64(m.count), uint64(m.offset))
	if m.name.Kind == objectKind {
		b = wire.AppendNumbers(b, uint64(m.serial))
	}
	return draft.End(b)
}

// decode parses a message, whose body lies within payload.
func decode(payload []byte) (m message, err error) {
	r := wire.NewReader(payload)
	outside := r.Enter()
	m.kind, m.name.Kind, m.name.Job = r.U8(), r.U8(), r.U64()
	m.kind, m.manner = m.kind&kindBits, manner(m.kind&^kindBits)
	m.digest.hashes = xxh3.Uint128{Hi: r.U64(), Lo: r.U64()}
	m.name.Number, m.name.Group, m.name.Index = r.Number(math.MaxUint64), uint32(r.Number(math.MaxUint32)), uint32(r.Number(math.MaxUint32))
	m.digest.size, m.digest.pieces = int(r.Number(maxSize)), int(r.Number(maxSize))
	m.first, m.count, m.offset = int(r.Number(maxSize)), int(r.Number(askPieces)), int(r.Number(maxSize))
	if m.name.Kind == objectKind {
		m.serial = int(r.Number(maxSize))
	}
	r.Leave(outside)
	m.body = r.Rest()
	r.Require(m.kind >= kindAsk && m.kind <= kindHolds)
	r.Require(m.kind != kindHolds || (m.name.Kind == objectKind && len(m.body)%wordSize == 0))
	return m, r.Err()
}

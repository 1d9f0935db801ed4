package transfer

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	kindAsk   = iota + 1 // for count pieces from first on, or with no count for the digest
	kindHave             // the digest
	kindLack             // this host will never have the blob
	kindPiece            // the digest, and piece number first with its offset

	urgentBit = 1 << 4 // of the kind

	// askPieces bounds one request, and so what is copied at once while all the host's traffic waits.
	askPieces = 8
	// maxSize only keeps sums from wrapping round. No memory is taken on a peer's word.
	maxSize = math.MaxInt / 4
)

// message is the one layout that all kinds share.
type message struct {
	kind                 uint8
	urgent               bool // of an ask, and so of its pieces: see Request
	name                 Name
	digest               digest
	first, count, offset int
	body                 []byte
}

func (m *message) appendHead(b []byte, p wire.Protocol) []byte {
	b, draft := p.Begin(b)
	kind := m.kind
	if m.urgent {
		kind |= urgentBit
	}
	b = wire.AppendU64s(append(b, kind, m.name.Kind), m.name.Job, m.digest.hashes.Hi, m.digest.hashes.Lo)
	b = wire.AppendNumbers(b, m.name.Number, uint64(m.name.Group), uint64(m.name.Index), uint64(m.digest.size), uint64(m.digest.pieces))
	return draft.End(wire.AppendNumbers(b, uint64(m.first), uint64(m.count), uint64(m.offset)))
}

// decode parses a message, whose body lies within payload.
func decode(payload []byte) (m message, err error) {
	r := wire.NewReader(payload)
	outside := r.Enter()
	m.kind, m.name.Kind, m.name.Job = r.U8(), r.U8(), r.U64()
	m.kind, m.urgent = m.kind&^urgentBit, m.kind&urgentBit != 0
	m.digest.hashes = xxh3.Uint128{Hi: r.U64(), Lo: r.U64()}
	m.name.Number, m.name.Group, m.name.Index = r.Number(math.MaxUint64), uint32(r.Number(math.MaxUint32)), uint32(r.Number(math.MaxUint32))
	m.digest.size, m.digest.pieces = int(r.Number(maxSize)), int(r.Number(maxSize))
	m.first, m.count, m.offset = int(r.Number(maxSize)), int(r.Number(askPieces)), int(r.Number(maxSize))
	r.Leave(outside)
	m.body = r.Rest()
	r.Require(m.kind >= kindAsk && m.kind <= kindPiece)
	return m, r.Err()
}

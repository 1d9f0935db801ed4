package collective

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/transport"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	transferAsk   = iota + 1 // for count pieces from first on, or with no count for the blob's digest
	transferHave             // the digest
	transferLack             // this host will never have the blob
	transferPiece            // the digest, and piece number first
)

// transfer is a message between a site that is catching up and a member.
type transfer struct {
	kind         uint8
	job          uint64
	name         blobName
	digest       blobDigest
	first, count int
	body         []byte
}

// blobDigest tells one blob from another of the same name.
type blobDigest struct {
	size int
	hash xxh3.Uint128
}

func (d blobDigest) pieces() int { return (d.size + wire.ChunkSize - 1) / wire.ChunkSize }

func pieceOf(data []byte, i int) []byte {
	return data[i*wire.ChunkSize : min((i+1)*wire.ChunkSize, len(data))]
}

func (t *transfer) appendHead(b []byte, p wire.Protocol) []byte {
	be := binary.BigEndian
	b, draft := p.Begin(b)
	b = be.AppendUint64(append(b, t.kind), t.job)
	b = be.AppendUint32(be.AppendUint64(wire.AppendBool(b, t.name.state), t.name.commits), t.name.group)
	b = be.AppendUint64(be.AppendUint64(be.AppendUint64(b, uint64(t.digest.size)), t.digest.hash.Hi), t.digest.hash.Lo)
	return draft.End(be.AppendUint32(be.AppendUint32(b, uint32(t.first)), uint32(t.count)))
}

func decodeTransfer(payload []byte) (transfer, error) {
	r := wire.NewReader(payload)
	outside := r.Enter()
	t := transfer{kind: r.U8(), job: r.U64(), name: blobName{r.Bool(), r.U64(), r.U32()},
		digest: blobDigest{int(r.U64()), xxh3.Uint128{Hi: r.U64(), Lo: r.U64()}},
		first:  int(r.U32()), count: int(r.U32())}
	r.Leave(outside)
	t.body = r.Rest()
	r.Require(t.kind >= transferAsk && t.kind <= transferPiece && t.digest.size >= 0 && t.digest.size <= maxBlob)
	return t, r.Err()
}

// maxBlob bounds what a peer can make a host allocate: 256 GiB, for one group.
const maxBlob = 1 << 38

// transfers passes those messages to their job.
type transfers struct{ *Engine }

func (h transfers) Deliver(now time.Time, from mesh.Host, payload []byte, _ *wire.Frame) transport.Verdict {
	t, err := decodeTransfer(payload)
	if err != nil {
		return transport.Invalid
	}
	j := h.job(t.job)
	if j == nil || j.elastic == nil {
		return transport.Used
	}
	j.now = now
	if t.kind == transferAsk {
		j.elastic.answer(now, from, t)
	} else if c := j.elastic.catchUp; c != nil {
		c.deliver(now, from, t)
		j.settle(now)
	}
	return transport.Used
}

func (transfers) PeerRestarted(time.Time, mesh.Host) {}

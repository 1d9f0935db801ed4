package transfer

import (
	"runtime/debug"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Name names a blob. What the fields after Job mean is up to the Store, whose kinds begin at 1.
type Name struct {
	Job          uint64
	Kind         uint8
	Number       uint64
	Group, Index uint32
}

// Piece is the part of a blob that one message carries.
type Piece struct {
	Offset, Size int
	Hash         xxh3.Uint128 // codec.Hash of its number and bytes
}

// Blob is bytes, and what they must be.
type Blob struct {
	data   []byte
	parts  [][]byte // by piece, in place of data
	pieces []Piece
	digest Digest
}

// Digest tells one blob from another of the same name.
type Digest struct {
	size, pieces int
	hashes       xxh3.Uint128 // the pieces', added up
}

// Add adds a piece. Their order does not matter.
func (d *Digest) Add(p Piece) { d.add(p.Size, p.Hash) }

func (d *Digest) add(size int, hash xxh3.Uint128) {
	d.size, d.pieces = d.size+size, d.pieces+1
	d.hashes.Hi, d.hashes.Lo = d.hashes.Hi+hash.Hi, d.hashes.Lo+hash.Lo
}

// NewBlob keeps data. It reads all of it, so call it with no lock held if that is much.
func NewBlob(data []byte) *Blob { return BlobOf(data, PiecesOf(data)) }

// PiecesOf cuts and hashes data.
func PiecesOf(data []byte) (pieces []Piece) {
	for at := 0; at < len(data) || at == 0; at += wire.ChunkSize {
		part := data[at:min(at+wire.ChunkSize, len(data))]
		pieces = append(pieces, Piece{at, len(part), codec.Hash(len(pieces), part)})
	}
	return pieces
}

// BlobOf keeps data that has already been hashed, and its pieces, which are in order.
func BlobOf(data []byte, pieces []Piece) *Blob {
	b := &Blob{data: data, pieces: pieces}
	for _, p := range pieces {
		b.digest.add(p.Size, p.Hash)
	}
	return b
}

// Size returns how many bytes the blob has.
func (b *Blob) Size() int { return b.digest.size }

// from returns bytes that begin with a piece.
func (b *Blob) from(i int) []byte {
	if b.parts != nil {
		return b.parts[i]
	}
	return b.data[b.pieces[i].Offset:]
}

// read returns a copy of a piece, or nil if the bytes are no longer those that were hashed.
func (b *Blob) read(i int) *wire.Frame {
	p := b.pieces[i]
	buffer := wire.Alloc(p.Size)
	// The copy is hashed, not the original, which its owner may be overwriting now.
	if !copyIfMapped(buffer.B, b.from(i)) || codec.Hash(i, buffer.B) != p.Hash {
		buffer.Release()
		return nil
	}
	return buffer
}

// copyIfMapped reports false if src's owner has given its pages back, as one may with a dst from mmap or C once its step has ended.
func copyIfMapped(dst, src []byte) (copied bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { copied = recover() == nil }() // nothing else makes a copy panic
	copy(dst, src)
	return true
}

package transfer

import (
	"bytes"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Copy makes a blob of borrowed bytes a piece at a time, so that workers can share the labour.
type Copy struct {
	from   [][][]byte // by piece
	parts  [][]byte
	pieces []Piece
}

// NewCopy plans a copy of the segments, joined. It reads none of them.
func NewCopy(segments [][]byte) *Copy {
	c := &Copy{from: make([][][]byte, 1), pieces: make([]Piece, 1)}
	for _, rest := range segments {
		for len(rest) > 0 {
			if c.pieces[len(c.pieces)-1].Size == wire.ChunkSize {
				c.from, c.pieces = append(c.from, nil), append(c.pieces, Piece{Offset: len(c.pieces) * wire.ChunkSize})
			}
			last := len(c.pieces) - 1
			size := min(len(rest), wire.ChunkSize-c.pieces[last].Size)
			c.from[last], rest = append(c.from[last], rest[:size]), rest[size:]
			c.pieces[last].Size += size
		}
	}
	c.parts = make([][]byte, len(c.pieces))
	return c
}

// Pieces returns how many there are to Fill.
func (c *Copy) Pieces() int { return len(c.pieces) }

// Fill copies and hashes one piece. Different pieces may be filled at once.
func (c *Copy) Fill(i int) {
	c.parts[i], c.from[i] = bytes.Join(c.from[i], nil), nil
	c.pieces[i].Hash = codec.Hash(i, c.parts[i])
}

// Blob returns the copy, once every piece has been filled.
func (c *Copy) Blob() *Blob {
	b := BlobOf(nil, c.pieces)
	b.parts = c.parts
	return b
}

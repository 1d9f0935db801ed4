package codec

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/host/codec/quantize"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/memory"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The two kinds of chunk:
//
//	result      = codec(1) hash(16) payload
//	partial sum = codec(1) hash(16) shift(1) check(72) payload
//
// The hash is of the decoded payload. Its seed is the slice's number, and for a
// partial sum also the shift and the check.
const (
	offHash, offShift, offCheck = 1, 17, 18

	resultHead  = offShift
	partialHead = offCheck + tensor.CheckSize

	// MaxHead is the most that a chunk is longer than its slice.
	MaxHead = partialHead

	// maxShift fits the sum of all of mesh.MaxSites inputs, each of the greatest weight, into the range of one,
	// even if every partial sum has rounded up.
	maxShift = 5 + 16 + 1
)

// What a check can find.
var (
	ErrChunk    = errors.New("a chunk does not decode to what was hashed")
	ErrSum      = errors.New("a sum is not that of its terms")
	ErrRounding = errors.New("a rounded value is beyond its codec's bound")
)

// Slice says how to treat one slice, of at most wire.ChunkSize bytes.
type Slice struct {
	Number int          // within its operation
	Type   tensor.DType // 0 for bytes that are not added
	Codec  Codec        // for what this host encodes; a lossy one needs a Type
}

// Chunk is a partial sum or a result, ready to travel as Head and then Payload.
type Chunk struct {
	// Payload lies in the room that was given for it, unless Borrowed: then it
	// is the caller's own input or result.
	Payload  []byte
	Borrowed bool
	// Hash is of what Payload decodes to. For a result it is what [Hash] gives.
	Hash xxh3.Uint128

	head     [MaxHead]byte
	headSize int
}

// Head returns what goes before the payload.
func (c *Chunk) Head() []byte { return c.head[:c.headSize] }

// Hash returns the hash of a slice's result.
func Hash(number int, result []byte) xxh3.Uint128 {
	fetchPages(result) // it is also hashed long after it was written
	return xxh3.Hash128Seed(result, uint64(number))
}

func hashUnder(head []byte, number int, values []byte) xxh3.Uint128 {
	if len(head) == resultHead {
		return Hash(number, values)
	}
	return xxh3.Hash128Seed(values, xxh3.HashSeed(head[offShift:], uint64(number)))
}

// seal says what the payload is to decode to.
func (c *Chunk) seal(number int, values []byte) {
	c.Hash = hashUnder(c.Head(), number, values)
	*(*[16]byte)(c.head[offHash:]) = c.Hash.Bytes()
}

// Worker is working memory for one goroutine. The zero value is ready, and grows as it is used.
type Worker struct {
	coders   [len(table)]coder
	feedback quantize.Coder          // for residuals, whatever the codec
	exact    [wire.ChunkSize]byte    // a sum, before it is encoded
	again    [wire.ChunkSize]byte    // the same, added a second time
	rounded  [wire.ChunkSize]byte    // the sum, once a codec has rounded it
	decoded  []*[wire.ChunkSize]byte // its terms
}

// fetchPages asks for a little of each page of buffers that are about to be used, and have probably left the caches.
// The processor then finds all those pages at once, where it would otherwise stall at each in turn.
func fetchPages(buffers ...[]byte) {
	const pageSize = 4 << 10
	for _, b := range buffers {
		for at := 0; at < len(b); at += pageSize {
			memory.Fetch(b[at : at+1])
		}
	}
}

// Pack encodes, exactly, a result that is not a sum. Room is as long as the result.
func (w *Worker) Pack(room, result []byte, s Slice) Chunk {
	c := Chunk{headSize: resultHead}
	c.seal(s.Number, result)
	w.encodeExactly(&c, room, result, s)
	return c
}

// Unpack decodes a result into dst, and returns the chunk to pass on. Unless that is
// Borrowed from dst, its payload lies in body.
func (w *Worker) Unpack(dst, body []byte, s Slice) (Chunk, error) {
	fetchPages(body, dst)
	values, err := w.open(dst, body, resultHead, s)
	if err != nil {
		return Chunk{}, err
	}
	c := Chunk{Payload: body[resultHead:], headSize: resultHead}
	copy(c.head[:], body[:resultHead])
	if Codec(body[0]) == Raw {
		copy(dst, values)
		c.Payload, c.Borrowed = dst, true
	}
	c.Hash = Hash(s.Number, dst)
	if c.Hash.Bytes() != [16]byte(body[offHash:]) {
		return Chunk{}, ErrChunk
	}
	return c, nil
}

// encodeExactly gives c a payload that decodes to values: themselves, if they do not shrink.
func (w *Worker) encodeExactly(c *Chunk, room, values []byte, s Slice) {
	c.head[0], c.Payload, c.Borrowed = byte(Raw), values, true
	form := s.Codec
	if form.Lossy() {
		form = Lossless
	}
	if form == Raw {
		return
	}
	if code := w.coder(form).encode(room, values, s.Type); code != nil {
		c.head[0], c.Payload, c.Borrowed = byte(form), code, false
	}
}

// open returns a chunk's values, unverified: in dst, or where they are if they are raw.
func (w *Worker) open(dst, body []byte, headSize int, s Slice) ([]byte, error) {
	if len(body) < headSize {
		return nil, ErrChunk
	}
	values, ok := w.decode(dst, body[headSize:], Codec(body[0]), s)
	if !ok {
		return nil, ErrChunk
	}
	return values, nil
}

func (w *Worker) decode(dst, payload []byte, form Codec, s Slice) (values []byte, ok bool) {
	switch {
	case form == Raw:
		return payload, len(payload) == len(dst)
	case form.Valid() && (!form.Lossy() || form == s.Codec): // so a job that did not ask for rounding never gets it
		ok = w.coder(form).decode(dst, payload, s.Type) == nil
	}
	return dst, ok
}

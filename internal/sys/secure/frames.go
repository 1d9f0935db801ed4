package secure

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/braid-net/braid/internal/proto/wire"
)

// After its handshake, a connection carries either bytes, through TLS, or frames,
// and never both. TLS would cut a frame into four records and copy each twice on the way out and
// three times on the way in. So a frame is one record of our own, under a key that TLS exports:
//
//	length (2) | sealed frame | tag (16)
//
// As in TLS, the nonce is the record's number, which is not sent. A record that is
// altered, lost, repeated or moved fails to open, and that ends the connection.
const (
	lengthSize = 2
	keySize    = 16
	nonceSize  = 12
	tagSize    = 16
	// RecordOverhead is what a record adds to its frame.
	RecordOverhead = lengthSize + tagSize

	keyLabel = "EXPORTER-braid-frames"
	// A key seals 2^epochBits records: at most 2^32 blocks, well within the 2^34.5 that RFC 8446 allows AES-GCM.
	epochBits = 20

	// MaxBatch is how many bytes of frames are worth writing at once.
	MaxBatch = 192 << 10
)

var errRecord = errors.New("a frame's record is not authentic")

// NewCipher returns AES-GCM under a key that Conn.Key has derived.
func NewCipher(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic("secure: " + err.Error()) // only a key's size can be wrong
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic("secure: " + err.Error())
	}
	return aead
}

// records numbers one direction's records, and has their key.
type records struct {
	fromClient bool
	number     uint64
	aead       cipher.AEAD
	nonce      [nonceSize]byte
}

// advance makes the nonce and the key those of the next record.
func (r *records) advance(c *Conn) error {
	if r.number%(1<<epochBits) == 0 {
		context := binary.BigEndian.AppendUint64(wire.AppendBool(nil, r.fromClient), r.number>>epochBits)
		key, err := c.Key(keyLabel, context, keySize)
		if err != nil {
			return fmt.Errorf("export a key for frames: %w", err)
		}
		r.aead = NewCipher(key)
	}
	binary.BigEndian.PutUint64(r.nonce[4:], r.number)
	r.number++
	return nil
}

func (c *Conn) Read(p []byte) (int, error)  { return c.tls.Read(p) }
func (c *Conn) Write(p []byte) (int, error) { return c.tls.Write(p) }

// ReadByte implements io.ByteReader.
func (c *Conn) ReadByte() (byte, error) {
	_, err := io.ReadFull(c.tls, c.one[:])
	return c.one[0], err
}

// ReadFrame returns the next frame, which has not been validated. After an error the connection is of no more use.
func (c *Conn) ReadFrame() (*wire.Frame, error) {
	length, err := c.socket.peek(lengthSize)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(length))
	record, err := c.socket.peek(RecordOverhead + size)
	if err != nil {
		return nil, err
	}
	c.socket.start += len(record)
	err = c.in.advance(c)
	if err != nil {
		return nil, err
	}
	f := wire.Alloc(size)
	_, err = c.in.aead.Open(f.B[:0], c.in.nonce[:], record[lengthSize:], nil)
	if err != nil {
		f.Release()
		return nil, errRecord
	}
	return f, nil
}

var batches = sync.Pool{New: func() any { return new([]byte) }}

// WriteFrames writes frames in one system call. It borrows them.
func (c *Conn) WriteFrames(frames ...*wire.Frame) error {
	pooled := batches.Get().(*[]byte)
	defer batches.Put(pooled)
	batch := (*pooled)[:0]
	for _, f := range frames {
		err := c.out.advance(c)
		if err != nil {
			return err
		}
		batch = binary.BigEndian.AppendUint16(slices.Grow(batch, RecordOverhead+f.Size()), uint16(f.Size()))
		batch = c.out.aead.Seal(batch, c.out.nonce[:], f.Bytes(batch[len(batch):]), nil)
	}
	*pooled = batch
	_, err := c.socket.stream.Write(batch)
	return err
}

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
//	length (2) | 0 | sealed frame | tag (16)
//	length (2) | 1 | sealed head | tag (16) | tail
//
// The second form is for a frame whose payload its host has sealed (heads.go).
// As in TLS, the nonce is the record's number, which is not sent. A record that is
// altered, lost, repeated or moved fails to open, and that ends the connection.
const (
	lengthSize   = 2
	recordHeader = lengthSize + 1
	keySize      = 16
	nonceSize    = 12
	tagSize      = 16
	// RecordOverhead is what a record adds to its frame.
	RecordOverhead = recordHeader + tagSize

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
	heads      Heads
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
	header, err := c.socket.peek(recordHeader)
	if err == nil {
		err = c.in.advance(c)
	}
	if err != nil {
		return nil, err
	}
	f, read := wire.Alloc(int(binary.BigEndian.Uint16(header))), c.readSealed
	if header[lengthSize] != 0 {
		read = c.readOpaque
	}
	if err := read(f.B); err != nil {
		f.Release()
		return nil, err
	}
	return f, nil
}

// BeforeWaiting has pause called once, by the reader, no later than when ReadFrame would wait.
func (c *Conn) BeforeWaiting(pause func()) { c.socket.stream.BeforeWaiting(pause) }

func (c *Conn) readSealed(frame []byte) error {
	record, err := c.socket.take(RecordOverhead + len(frame))
	if err != nil {
		return err
	}
	if _, err := c.in.aead.Open(frame[:0], c.in.nonce[:], record[recordHeader:], record[:recordHeader]); err != nil {
		return errRecord
	}
	return nil
}

func (c *Conn) readOpaque(frame []byte) error {
	if len(frame) < wire.OpaqueHead {
		return errRecord
	}
	front, err := c.socket.take(len(c.front))
	if err != nil {
		return err
	}
	copy(c.front[:], front)
	if err := c.socket.fill(frame[wire.OpaqueHead:]); err != nil {
		return err
	}
	if !c.in.heads.Open(c.in.aead, frame, c.in.nonce[:], c.front[:recordHeader], c.front[recordHeader:]) {
		return errRecord
	}
	return nil
}

// batch is the records of one write. Tails that need no work stay in their frames.
type batch struct {
	bytes []byte // it never grows, since parts lie in it
	parts [][]byte
	taken int      // of bytes, into parts
	left  [][]byte // of parts, to write
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) add(r *records, f *wire.Frame) {
	b.bytes = wire.AppendBool(binary.BigEndian.AppendUint16(b.bytes, uint16(f.Size())), f.Opaque())
	end := len(b.bytes)
	header := b.bytes[end-recordHeader:]
	if !f.Opaque() {
		b.bytes = r.aead.Seal(b.bytes, r.nonce[:], f.Bytes(b.bytes[end:]), header)
		return
	}
	text := f.Bytes(b.bytes[end+tagSize : end+tagSize])
	b.bytes = r.heads.Seal(r.aead, b.bytes, r.nonce[:], header, text)
	if len(f.B) < len(text) { // it was lent, and has been put together in place
		b.bytes = b.bytes[:end+tagSize+len(text)]
	} else {
		b.parts, b.taken = append(b.parts, b.bytes[b.taken:], text[wire.OpaqueHead:]), len(b.bytes)
	}
}

// WriteFrames writes frames in one system call. It borrows them.
func (c *Conn) WriteFrames(frames ...*wire.Frame) error {
	err := c.Seal(frames)
	if err == nil {
		_, err = c.Flush(true)
	}
	return err
}

// Seal makes records of frames, which it borrows until Flush is done with them. It must not be called again before then.
func (c *Conn) Seal(frames []*wire.Frame) error {
	b, room := batches.Get().(*batch), 0
	for _, f := range frames {
		room += RecordOverhead + f.Size()
	}
	*b = batch{bytes: slices.Grow(b.bytes[:0], room), parts: b.parts[:0]}
	for _, f := range frames {
		if err := c.out.advance(c); err != nil {
			return err
		}
		b.add(&c.out, f)
	}
	b.parts = append(b.parts, b.bytes[b.taken:])
	b.left, c.sealed = b.parts, b
	return nil
}

// Flush writes what Seal has made. Unless it may wait, it writes only what the kernel has room for.
func (c *Conn) Flush(wait bool) (done bool, err error) {
	b := c.sealed
	b.left, err = c.socket.stream.WriteParts(b.left, wait)
	if len(b.left) > 0 {
		return false, nil
	}
	clear(b.parts)
	batches.Put(b)
	c.sealed = nil
	return true, err
}

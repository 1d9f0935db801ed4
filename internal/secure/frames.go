package secure

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"

	"github.com/braid-net/braid/internal/rawio"
	"github.com/braid-net/braid/internal/wire"
)

// socket turns TLS's many 16 kB records into few system calls.
type socket struct {
	net.Conn
	reader *bufio.Reader
	writer io.Writer

	mu    sync.Mutex // TLS also writes while it reads, to answer a key update
	batch *[]byte    // not nil while writes are held back
}

const (
	readBuffer = 96 << 10
	// MaxBatch is how many bytes of frames are worth writing at once.
	MaxBatch = 192 << 10
)

var batches = sync.Pool{New: func() any { return new([]byte) }}

func newSocket(c net.Conn) *socket {
	var stream io.ReadWriter = c
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := rawio.New(tcp); err == nil {
			stream = raw
		}
	}
	return &socket{Conn: c, reader: bufio.NewReaderSize(stream, readBuffer), writer: stream}
}

func (s *socket) Read(p []byte) (int, error) { return s.reader.Read(p) }

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batch == nil {
		return s.writer.Write(p)
	}
	*s.batch = append(*s.batch, p...)
	return len(p), nil
}

func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batch = batches.Get().(*[]byte)
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.writer.Write(*s.batch)
	*s.batch = (*s.batch)[:0]
	batches.Put(s.batch)
	s.batch = nil
	return err
}

func (c *Conn) Read(p []byte) (int, error)  { return c.tls.Read(p) }
func (c *Conn) Write(p []byte) (int, error) { return c.tls.Write(p) }

// ReadByte implements io.ByteReader.
func (c *Conn) ReadByte() (byte, error) {
	_, err := io.ReadFull(c.tls, c.one[:])
	return c.one[0], err
}

// ReadFrame returns the next frame, which has not been validated.
func (c *Conn) ReadFrame() (*wire.Frame, error) { return wire.ReadFrame(c) }

// WriteFrames writes frames, each after its length, in one system call. It borrows them.
func (c *Conn) WriteFrames(frames ...*wire.Frame) error {
	const worthCopying = 2 << 10
	c.socket.hold()
	var err error
	write := func(b []byte) {
		if err == nil && len(b) > 0 {
			_, err = c.tls.Write(b)
		}
	}
	for _, f := range frames {
		if c.small = binary.BigEndian.AppendUint16(c.small, uint16(len(f.B))); len(f.B) <= worthCopying {
			c.small = append(c.small, f.B...)
			continue
		}
		write(c.small)
		write(f.B)
		c.small = c.small[:0]
	}
	write(c.small)
	c.small = c.small[:0]
	if flushed := c.socket.flush(); err == nil {
		err = flushed
	}
	return err
}

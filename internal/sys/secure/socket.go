package secure

import (
	"encoding/binary"
	"io"
	"net"

	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/sys/rawio"
)

const (
	// tlsHeader begins each TLS record, and ends with the length of the rest.
	tlsHeader = 5
	// Reads fill a socket's buffer up to readWindow, and beyond it only to finish a record
	// and to peek at the next. So no more than that peek is ever moved to the front.
	readWindow = 64 << 10
	readPeek   = 256
	readBuffer = readWindow + RecordOverhead + wire.MaxFrame + readPeek
)

// socket is a connection's one read buffer, which TLS and then frames are read from.
type socket struct {
	// TLS writes to Conn, which any goroutine may. It writes an alert from the one that is reading.
	net.Conn
	// stream is faster, but allows only one writer: WriteFrames.
	stream io.ReadWriter

	buffer     []byte
	start, end int // of what has not been taken
	tlsLeft    int // of the record that TLS is reading
}

func newSocket(c net.Conn) *socket {
	s := &socket{Conn: c, stream: c, buffer: make([]byte, readBuffer)}
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := rawio.New(tcp); err == nil {
			s.stream = raw
		}
	}
	return s
}

// peek returns the next n bytes, which are good until the next call. They are at most one record.
func (s *socket) peek(n int) ([]byte, error) {
	if s.start == s.end || s.start >= readWindow {
		s.start, s.end = 0, copy(s.buffer, s.buffer[s.start:s.end])
	}
	for s.end-s.start < n {
		read, err := s.stream.Read(s.buffer[s.end:max(readWindow, s.start+n+readPeek)])
		s.end += read
		if err != nil && s.end-s.start < n {
			return nil, err
		}
	}
	return s.buffer[s.start:][:n], nil
}

// Read is for TLS, and stops at the end of its record. Given more, TLS would
// keep the first frames for itself, if they arrived with the last of the handshake.
func (s *socket) Read(p []byte) (int, error) {
	if s.tlsLeft == 0 {
		header, err := s.peek(tlsHeader)
		if err != nil {
			return 0, err
		}
		s.tlsLeft = tlsHeader + int(binary.BigEndian.Uint16(header[tlsHeader-2:]))
	}
	_, err := s.peek(1)
	if err != nil {
		return 0, err
	}
	n := copy(p, s.buffer[s.start:min(s.end, s.start+s.tlsLeft)])
	s.start += n
	s.tlsLeft -= n
	return n, nil
}

package secure

import (
	"encoding/binary"
	"io"
	"net"
	"slices"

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
	// A tail of longTail bytes is worth a call of its own, to go straight to its frame. Others like it are
	// then likely to follow, so until a shorter one does, reads go only shortRead beyond what they need.
	longTail  = 16 << 10
	shortRead = 2 << 10
)

// stream is a rawio.Socket.
type stream interface {
	ReadTwo(first, second []byte) (int, error)
	BeforeWaiting(pause func())
	WriteParts(parts [][]byte, wait bool) (left [][]byte, err error)
}

// plain is a stream on any other connection. Any read or write of it may wait.
type plain struct{ io.ReadWriter }

func (p plain) ReadTwo(first, _ []byte) (int, error) { return p.Read(first) }

func (plain) BeforeWaiting(pause func()) { pause() }

func (p plain) WriteParts(parts [][]byte, wait bool) ([][]byte, error) {
	if !wait {
		return parts, nil
	}
	_, err := p.Write(slices.Concat(parts...))
	return nil, err
}

// socket is a connection's one read buffer, which TLS and then frames are read from.
type socket struct {
	// TLS writes to Conn, which any goroutine may. It writes an alert from the one that is reading.
	net.Conn
	// stream is faster, but allows only one writer: Flush.
	stream stream

	buffer     []byte
	start, end int  // of what has not been taken
	long       bool // the last tail was
	tlsLeft    int  // of the record that TLS is reading
}

func newSocket(c net.Conn) *socket {
	s := &socket{Conn: c, stream: plain{c}, buffer: make([]byte, readBuffer)}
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
		limit := max(readWindow, s.start+n+readPeek)
		if s.long {
			limit = min(limit, s.start+n+shortRead)
		}
		read, err := s.stream.ReadTwo(s.buffer[s.end:limit], nil)
		s.end += read
		if err != nil && s.end-s.start < n {
			return nil, err
		}
	}
	return s.buffer[s.start:][:n], nil
}

// take is peek, and moves on.
func (s *socket) take(n int) ([]byte, error) {
	b, err := s.peek(n)
	s.start += len(b)
	return b, err
}

// fill takes the next bytes into tail.
func (s *socket) fill(tail []byte) error {
	s.long = len(tail) >= longTail
	if !s.long {
		b, err := s.take(len(tail))
		copy(tail, b)
		return err
	}
	n := copy(tail, s.buffer[s.start:s.end])
	s.start += n
	for tail = tail[n:]; len(tail) > 0; tail = tail[min(n, len(tail)):] {
		var err error
		n, err = s.stream.ReadTwo(tail, s.buffer[:shortRead])
		if err != nil && n < len(tail) {
			return err
		}
		s.start, s.end = 0, max(n-len(tail), 0)
	}
	return nil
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

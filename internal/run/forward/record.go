package forward

import (
	"encoding/binary"
	"errors"
	"io"
)

// After the handshake each direction is a series of records: a length (4) and
// that many bytes. An empty one says that the program ended cleanly. A stream
// that ends in any other way stands for a reset, so no mistake can pass for a clean end.
const lengthSize = 4

// sendRecords sends all that src gives, and returns nil if src ended cleanly.
func sendRecords(stream io.Writer, src io.Reader) error {
	room := newRoom()
	defer room.shrink()
	for buffer := room.shrink(); ; {
		n, readErr := src.Read(buffer[lengthSize:])
		if n > 0 {
			binary.BigEndian.PutUint32(buffer, uint32(n))
			if _, err := stream.Write(buffer[:lengthSize+n]); err != nil && readErr != errStopping { // which breaks only this direction
				return err
			}
		}
		if readErr == io.EOF {
			return nil
		}
		if readErr != nil {
			return readErr
		}
		if lengthSize+n == len(buffer) { // more is likely to be waiting
			buffer = room.grow()
		} else {
			buffer = room.shrink()
		}
	}
}

func sendCleanEnd(stream io.Writer) error {
	_, err := stream.Write(make([]byte, lengthSize))
	return err
}

// receiveRecords passes data to dst, and returns nil only at a clean end.
func receiveRecords(dst io.Writer, stream io.Reader) error {
	room := newRoom()
	defer room.shrink()
	for {
		buffer := room.shrink()
		_, err := io.ReadFull(stream, buffer[:lengthSize])
		if errors.Is(err, io.EOF) {
			return errPeerGone
		}
		if err != nil {
			return err
		}
		size := int64(binary.BigEndian.Uint32(buffer))
		if size == 0 {
			return nil
		}
		if size > int64(len(buffer)) {
			buffer = room.grow()
		}
		// A record that is cut short is noticed at the next length.
		if _, err := io.CopyBuffer(dst, io.LimitReader(stream, size), buffer); err != nil {
			return err
		}
	}
}

// framing follows a series of records, to find its clean end.
type framing struct {
	length []byte // what has come of the next length
	left   int    // bytes of the current record
	ended  bool
}

func (f *framing) follow(p []byte) {
	for len(p) > 0 && !f.ended {
		if skip := min(f.left, len(p)); skip > 0 {
			f.left, p = f.left-skip, p[skip:]
			continue
		}
		f.length, p = append(f.length, p[0]), p[1:]
		if len(f.length) == lengthSize {
			f.left, f.length = int(binary.BigEndian.Uint32(f.length)), f.length[:0]
			f.ended = f.left == 0
		}
	}
}

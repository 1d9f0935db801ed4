package wire

import (
	"encoding/binary"
	"hash/crc32"
)

// Work, reports, tables, bulletins and plans are each a series of sealed blocks:
//
//	a message | its CRC-32C (4)
//
// Lanes and TLS protect one hop, but not a relay's memory. So a block is sealed
// by its author, and relays pass it on as it came. Were they to encode it again,
// they would put a good seal on whatever they had damaged. An age changes at
// each relay, so it has a block to itself.
const sealBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sealed returns a frame whose body is one block, or nil if that is too large.
func Sealed[T any](h Header, v T) *Frame { return With(h, Block(v)) }

// Block returns v as one.
func Block[T any](v T) []byte { return appendSealed(nil, v) }

// Unseal decodes the body of such a frame. The result does not refer to the frame.
func Unseal[T any](f *Frame) (T, error) {
	v, r := UnsealFirst[T](f)
	return v, r.Err()
}

// UnsealFirst decodes the block that a body starts with. The reader has any error, and what follows.
func UnsealFirst[T any](f *Frame) (T, Reader) {
	r := NewReader(f.Body())
	v, _ := readSealed[T](&r)
	return v, r
}

// appendSealed appends v as a block.
func appendSealed[T any](b []byte, v T) []byte {
	start := len(b)
	b = Append(b, v)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// readSealed reads a block's fields, and returns them with the whole block, which aliases the input.
func readSealed[T any](r *Reader) (value T, block []byte) {
	block = firstBlock(r.rest)
	if r.bad {
		return value, nil
	}
	if !Intact(block) {
		r.bad, r.damaged = true, true
		return value, nil
	}
	value = Read[T](r)
	r.take(sealBytes)
	return value, block
}

// firstBlock returns the block that b starts with, unchecked; nil if b is too short.
func firstBlock(b []byte) []byte {
	if len(b) < sizeBytes {
		return nil
	}
	size := sizeBytes + int(binary.BigEndian.Uint16(b)) + sealBytes
	if len(b) < size {
		return nil
	}
	return b[:size]
}

// Intact reports whether a sealed block is as its author wrote it.
func Intact(block []byte) bool {
	end := len(block) - sealBytes
	return end >= sizeBytes && crc32.Checksum(block[:end], castagnoli) == binary.BigEndian.Uint32(block[end:])
}

package lossless

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
)

// huffman is the entropy coder in the race. It has the same planes from the same
// kernels, and gives each plane of a whole chunk one Huffman table.
type huffman struct {
	Coder
	whole   [4][]byte
	scratch huff0.Scratch
}

func init() {
	h := new(huffman)
	contenders["huff0"] = contender{h.encode, h.decode}
}

func (h *huffman) encode(dst, src []byte, _ bool) []byte {
	for i := range h.whole {
		h.whole[i] = h.whole[i][:0]
	}
	for section := range slices.Chunk(src, sectionSize) {
		split(&h.planes, 0, section)
		for i := range h.whole {
			h.whole[i] = append(h.whole[i], h.planes[i][:len(section)/4]...)
		}
	}
	dst = dst[:0]
	for _, p := range h.whole {
		code := p
		if !looksRandom(p) {
			h.scratch.Reuse = huff0.ReusePolicyNone
			switch packed, _, err := huff0.Compress4X(p, &h.scratch); err {
			case nil:
				code = packed
			case huff0.ErrUseRLE:
				code = p[:1]
			}
		}
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(len(code))), code...)
	}
	return dst
}

func (h *huffman) decode(dst, code []byte) error {
	n := len(dst) / 4
	for i := range h.whole {
		size := int(binary.LittleEndian.Uint16(code))
		p := code[2:][:size]
		code = code[2+size:]
		switch size {
		case n:
			h.whole[i] = append(h.whole[i][:0], p...)
		case 1:
			h.whole[i] = bytes.Repeat(p, n)
		default:
			table, rest, err := huff0.ReadTable(p, &h.scratch)
			if err != nil {
				return err
			}
			h.whole[i], err = table.Decoder().Decompress4X(slices.Grow(h.whole[i][:0], n)[:0:n], rest)
			if err != nil {
				return err
			}
		}
	}
	for at := 0; at < n; at += sectionLen {
		for i := range h.whole {
			copy(h.planes[i][:sectionLen], h.whole[i][at:])
		}
		merge(dst[4*at:min(4*at+sectionSize, len(dst))], &h.planes, 0)
	}
	return nil
}

func TestHuffmanComesBack(t *testing.T) {
	for name, s := range samples(t) {
		h, back := new(huffman), make([]byte, chunkSize)
		if err := h.decode(back, h.encode(nil, s.data[:chunkSize], false)); err != nil || !bytes.Equal(back, s.data[:chunkSize]) {
			t.Errorf("%s did not come back: %v", name, err)
		}
	}
}

package wire

import (
	"encoding/binary"
	"slices"

	"github.com/braid-net/braid/internal/mesh"
)

// Echo returns a frame that the route's last site answers, along the same sites.
func Echo(route []mesh.Site, number uint64) *Frame {
	return With(Header{Kind: KindEcho, Route: route}, binary.BigEndian.AppendUint64([]byte{0}, number))
}

// DecodeEcho decodes an echo or its answer.
func DecodeEcho(body []byte) (number uint64, answer bool, err error) {
	r := NewReader(body)
	answer, number = r.Bool(), r.U64()
	return number, answer, r.Err()
}

// AnswerEcho returns the answer to an echo that decodes.
func (f *Frame) AnswerEcho() *Frame {
	back := make([]mesh.Site, f.Sites())
	for i := range back {
		back[i] = f.Site(i)
	}
	slices.Reverse(back)
	answer := With(Header{Kind: KindEcho, Route: back}, f.Body()[:9])
	answer.Body()[0] = 1
	return answer
}

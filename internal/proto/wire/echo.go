package wire

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Echo returns a frame that the route's last site answers, along the same sites.
func Echo(route []mesh.Site, number uint64) *Frame {
	return echo(route, number, false)
}

func echo(route []mesh.Site, number uint64, answer bool) *Frame {
	b, draft := Newest.Begin(nil)
	return With(Header{Kind: KindEcho, Route: route}, draft.End(AppendU64s(AppendBool(b, answer), number)))
}

// DecodeEcho decodes an echo or its answer.
func DecodeEcho(body []byte) (number uint64, answer bool, err error) {
	r := NewReader(body)
	outside := r.Enter()
	answer, number = r.Bool(), r.U64()
	r.Leave(outside)
	return number, answer, r.Err()
}

// AnswerEcho returns the answer to an echo that decodes.
func (f *Frame) AnswerEcho() *Frame {
	back := make([]mesh.Site, f.Sites())
	for i := range back {
		back[i] = f.Site(i)
	}
	slices.Reverse(back)
	number, _, _ := DecodeEcho(f.Body())
	return echo(back, number, true)
}

package deal

import (
	"testing"

	"github.com/braid-net/braid/internal/lab/frozen"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestFrozenMessages(t *testing.T) {
	s := siteOf(3, 7)
	frozen.Check(t, "deal", s.Append(nil, Deal{Moves: []Move{{6, 2}, {9, 1}}, Loads: []float64{0.25, 1.5, 1.25}}), func(b []byte) error {
		r := wire.NewReader(b)
		s.Read(&r)
		return r.Err()
	})
	frozen.Check(t, "report", Report{Dealt: []float64{1e9, 5}, Pinned: 7, Rate: 9, Limited: true}.Append(nil), func(b []byte) error {
		r := wire.NewReader(b)
		ReadReport(&r)
		return r.Err()
	})
}

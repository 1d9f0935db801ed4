package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestSharesAreSummedOverSites(t *testing.T) {
	s := healthy(time.Now())
	for site := range 2 {
		s.Table[site].Work.AddUse(mesh.PartyUse{Party: mesh.PartyOfJob("main"), Weight: 400, Rate: 375e3})
	}
	s.Table[1].Work.AddUse(mesh.PartyUse{Weight: mesh.PlainWeight, Rate: 250e3})
	if got, want := s.Snapshot().Shares, []Share{{"stream", "", 0.14, 2, 0.25}, {"job", "main", 4, 6, 0.75}}; !slices.Equal(got, want) {
		t.Errorf("the shares are %v", got)
	}
}

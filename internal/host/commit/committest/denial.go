package committest

import (
	"fmt"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Denial is one way in which a commit's notes may be left at three sites, the last of which survives.
type Denial struct {
	Voters  uint8        // at each site
	reached mesh.SiteSet // the sites whose honest relays get the note, by position
	Accepts bool         // the survivor accepts the commit, though it never finds that chosen
}

func EachDenial(t *testing.T, play func(*testing.T, Denial)) {
	for _, voters := range []uint8{1, 2} {
		for reached := range mesh.SiteSet(8) {
			for _, accepts := range []bool{false, true} {
				d := Denial{voters, reached, accepts}
				t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) { play(t, d) })
			}
		}
	}
}

// Arm has the first site's first relay take every note, and tell each reader that it has none.
func (d Denial) Arm(r *Relays, siteAt func(int) mesh.Site) {
	isLiar := func(site mesh.Site, id uint8) bool { return site == siteAt(0) && id == 0 }
	r.Misses = func(site mesh.Site, id uint8, q panel.Question) bool {
		reached := isLiar(site, id)
		for _, position := range d.reached.Sites() {
			reached = reached || site == siteAt(int(position))
		}
		return q.Note.Count > 0 && !reached
	}
	r.Lie = func(q panel.Question, a *panel.Answer) {
		if isLiar(a.Voter.Site, a.Voter.Relay) {
			a.Note = q.Note
		}
	}
}

// witnessed reports whether an honest voter of a site that has accepted gets the note.
func (d Denial) witnessed() bool {
	return (d.reached.Has(0) && d.Voters > 1) || d.reached.Has(1) || (d.reached.Has(2) && d.Accepts)
}

func (d Denial) Judge(t *testing.T, told, settled uint64) {
	if told > settled {
		t.Error("the outcome is split: one site was told of a commit that the survivor has abandoned")
	}
	if told == 0 && d.witnessed() {
		t.Error("two voters could have noted the commit, and nobody was told of it")
	}
}

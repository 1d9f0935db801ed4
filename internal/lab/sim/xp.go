package sim

import (
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/xp"
)

func (w *world) truth(from mesh.Site) func(mesh.Site) float64 {
	age := xp.D("TRUTH", 0)
	if age == 0 {
		return nil
	}
	return func(to mesh.Site) float64 {
		if l := w.links[from][to]; l.foresee != nil {
			return l.foresee(max(w.now-age, 0))
		}
		return 0
	}
}

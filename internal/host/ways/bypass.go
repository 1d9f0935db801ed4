package ways

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A chunk's timeout grows as its path slows, to minutes on a link that loses every large packet. So
// none is left on a path that crawls while another is clear, whatever was known of either when it was sent.

// Bypass returns a clear path that a chunk may take in place of one that crawls, or nil.
func (s *Record) Bypass(r *Route, from *Path, class wire.Class, avoid mesh.SiteSet) *Path {
	if from == nil || !from.Crawls() || r.Shortest == nil || class == wire.Control {
		return nil
	}
	for n := range len(r.Detours) + 1 {
		p := r.Other(len(r.Detours) + n) // the shortest first
		if !p.Clear() || slices.ContainsFunc(p.Sites[1:len(p.Sites)-1], avoid.Has) {
			continue
		}
		if relay, _ := s.Open(p, class, nil); relay != nil {
			return p
		}
	}
	return nil
}

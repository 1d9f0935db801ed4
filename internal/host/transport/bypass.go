package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A chunk's timeout grows as its path slows, to minutes on a link that loses every large packet. So
// none is left on a path that crawls while another is clear, whatever was known of either when it was sent.

// strandedAfter is twice what a clear path takes at worst.
const strandedAfter = 2 * jamTime

// stranded reports whether a flight should be sent again by a bypass.
func (t *Transport) stranded(now time.Time, r *route, f *flight) bool {
	return now.Sub(f.sent) >= strandedAfter && t.bypass(r, f.message, f.path) != nil
}

// bypass returns a clear path that a chunk may take in place of one that crawls, or nil.
func (t *Transport) bypass(r *route, m *Message, from *path) *path {
	if from == nil || !from.crawls() || r.shortest == nil || m.Mode == Direct || m.Class == wire.Control {
		return nil
	}
	for n := range len(r.detours) + 1 {
		p := r.other(len(r.detours) + n) // the shortest first
		if !p.clear() || slices.ContainsFunc(p.sites[1:len(p.sites)-1], m.Avoid.Has) {
			continue
		}
		if relay, _ := t.open(m.peer, p, m.Class, nil); relay != nil {
			return p
		}
	}
	return nil
}

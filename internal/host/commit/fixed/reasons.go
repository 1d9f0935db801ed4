package fixed

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// AwaitsReason reports whether Outcome may yet give a better reason for a step's abort.
func (m *Member) AwaitsReason(step uint64) bool { return m.Err() == nil && m.history.Awaits(step) }

func (m *Member) takeRecital(now time.Time, from mesh.Host, b []byte) bool {
	return m.history.Take(now, &m.cfg, m.view.id, m.Next(), from, b)
}

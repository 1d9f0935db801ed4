package fixed

import (
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Untold returns the neighbours that have not shown that they know every outcome that this member does.
func (m *Member) Untold() (hosts []mesh.Host) {
	for _, p := range m.neighbours {
		s := p.state
		if m.hasJoined && m.failure == commit.Healthy && (s == nil || (s.hasJoined && s.next() < m.Next())) {
			hosts = append(hosts, p.host)
		}
	}
	return hosts
}

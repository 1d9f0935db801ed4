package commit

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Untold returns the neighbours that have not shown that they know every outcome that this member does.
func (m *Member) Untold() (hosts []mesh.Host) {
	for _, p := range m.neighbours {
		s := p.state
		if m.hasJoined && m.failure == healthy && (s == nil || (s.hasJoined && s.next() < m.Next())) {
			hosts = append(hosts, p.host)
		}
	}
	return hosts
}

// Untold returns the contacts that took part in the last commit, and have not shown that they know of it.
// A site that was left out before that is in no doubt, and may be gone for good.
func (e *Elastic) Untold() (hosts []mesh.Host) {
	r := &e.record
	for _, c := range e.post.contacts() {
		n, site := c.last, c.host.Site
		if e.failure != healthy || n == nil || n.leaving || n.record.job != r.job || n.record.steps.commits+1 != r.steps.commits {
			continue
		}
		leftSince := func(x exit) bool { return x.site() == site && x.commits == r.steps.commits }
		if r.sites().Has(site) || slices.ContainsFunc(r.exits, leftSince) {
			hosts = append(hosts, c.host)
		}
	}
	return hosts
}

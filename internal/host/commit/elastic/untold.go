package elastic

import (
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Untold returns the contacts that took part in the last commit, and have not shown that they know of it.
// A site that was left out before that is in no doubt, and may be gone for good.
func (e *Member) Untold() (hosts []mesh.Host) {
	r := &e.record
	for _, c := range e.post.contacts() {
		n, site := c.last, c.host.Site
		if e.failure != commit.Healthy || n == nil || n.leaving || n.record.job != r.job || n.record.steps.Commits+1 != r.steps.Commits {
			continue
		}
		leftSince := func(x exit) bool { return x.site() == site && x.commits == r.steps.Commits }
		if r.sites().Has(site) || slices.ContainsFunc(r.exits, leftSince) {
			hosts = append(hosts, c.host)
		}
	}
	return hosts
}

package collective

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// slowMember returns the rank of the one member of the operation's group whose own
// network is its limit, or -1. If there are several, none is better placed to help.
func (o *Op) slowMember() int {
	j, slow := o.step.job, -1
	for rank := range j.sites {
		if !j.engine.transport.Uplink.Table.Lag(j.Member(o.name.group, rank)).Choked {
			continue
		}
		if slow >= 0 {
			return -1
		}
		slow = rank
	}
	return slow
}

// sparing returns t with a rank made a leaf of both trees, so that it sends and
// receives each slice just once. The plan is for sites, and knows nothing of hosts.
// A star stays a star.
func (t *trees) sparing(rank int) *trees {
	if rank < 0 || len(t.reduce) <= 2 {
		return t
	}
	root, spared := t.root, mesh.Site(rank)
	for child, parent := range t.reduce {
		if root == rank && child != rank && parent == spared {
			root = child
		}
	}
	bypass := func(parents []mesh.Site) []mesh.Site {
		heir := parents[rank]
		if t.root == rank {
			heir = mesh.Site(root)
		}
		parents = slices.Clone(parents)
		for child, parent := range parents {
			if parent == spared {
				parents[child] = heir
			}
		}
		parents[root], parents[rank] = mesh.Site(root), heir
		return parents
	}
	return newTrees(root, bypass(t.reduce), bypass(t.spread))
}

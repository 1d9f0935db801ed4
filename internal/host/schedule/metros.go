package schedule

import (
	"slices"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// starOfMetros returns a star that crosses each haul only once, by its first link. The sites at either end reach that link within their metro.
// With starsUp, sums go straight to the root all the same.
func starOfMetros(table mesh.Table, sites []mesh.Site, root int, starsUp bool) *Trees {
	reduce := byMetros(sites, root, func(child mesh.Site) (near, far mesh.Site) {
		first := table.FirstOf(mesh.Pair{From: child, To: sites[root]})
		return first.From, first.To
	})
	if starsUp {
		reduce = starParents(root, len(sites))
	}
	return TreesOf(root, reduce, byMetros(sites, root, func(child mesh.Site) (near, far mesh.Site) {
		first := table.FirstOf(mesh.Pair{From: sites[root], To: child})
		return first.To, first.From
	}))
}

// byMetros returns the parents of one such tree, given the ends of the link that each site crosses by: in its own metro, and in the root's.
func byMetros(sites []mesh.Site, root int, ends func(child mesh.Site) (near, far mesh.Site)) []mesh.Site {
	parents := starParents(root, len(sites))
	for rank, site := range sites {
		a, b := ends(site)
		switch near, far := slices.Index(sites, a), slices.Index(sites, b); {
		case near < 0 || far < 0:
		case near == rank:
			parents[rank] = mesh.Site(far)
		default:
			parents[rank] = mesh.Site(near)
		}
	}
	if !mesh.Spans(parents, mesh.Site(root), mesh.Below(len(sites))) {
		return starParents(root, len(sites))
	}
	return parents
}

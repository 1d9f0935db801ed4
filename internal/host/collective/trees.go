package collective

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// trees is the way of one slice. It is a mesh.Tree by rank, not by site, and is never modified.
type trees struct {
	root           int
	reduce, spread []mesh.Site // each rank's parent
	hash           uint32
}

func newTrees(root int, reduce, spread []mesh.Site) *trees {
	t := &trees{root: root, reduce: reduce, spread: spread}
	var room [2*mesh.MaxSites + 3]byte
	t.hash = uint32(xxh3.Hash(t.append(room[:0])))
	return t
}

func everyRank(ranks int) mesh.SiteSet { return mesh.SiteSet(uint64(1)<<ranks - 1) }

func (t *trees) append(b []byte) []byte {
	return wire.AppendSites(wire.AppendSites(append(b, byte(t.root)), t.reduce), t.spread)
}

// readTrees returns nil, and marks r as bad, unless both trees span every rank.
func readTrees(r *wire.Reader, ranks int) *trees {
	root, reduce, spread := r.Site(ranks), r.Sites(ranks), r.Sites(ranks)
	r.Require(len(reduce) == ranks && len(spread) == ranks &&
		mesh.Spans(reduce, root, everyRank(ranks)) && mesh.Spans(spread, root, everyRank(ranks)))
	if r.Err() != nil {
		return nil
	}
	return newTrees(int(root), reduce, spread)
}

func (t *trees) spreadsTo(from, to int) bool { return to != t.root && int(t.spread[to]) == from }

func starParents(root, ranks int) []mesh.Site {
	return slices.Repeat([]mesh.Site{mesh.Site(root)}, ranks)
}

// star has every rank talk to the root: the fewest hops.
func star(root, ranks int) *trees {
	parents := starParents(root, ranks)
	return newTrees(root, parents, parents)
}

// chain is one slice of a ring in the given order of ranks: the sum goes round
// to the root, and the result goes round again.
func chain(root int, order []int) *trees {
	n := len(order)
	reduce, spread := make([]mesh.Site, n), make([]mesh.Site, n)
	for i, rank := range order {
		reduce[rank], spread[rank] = mesh.Site(order[(i+1)%n]), mesh.Site(order[(i+n-1)%n])
	}
	reduce[root], spread[root] = mesh.Site(root), mesh.Site(root)
	return newTrees(root, reduce, spread)
}

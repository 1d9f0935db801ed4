package schedule

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Trees is the way of one slice. It is a mesh.Tree by rank, not by site, and is never modified.
type Trees struct {
	Root           int
	Reduce, Spread []mesh.Site // each rank's parent
	Hash           uint32
}

func newTrees(root int, reduce, spread []mesh.Site) *Trees {
	t := &Trees{Root: root, Reduce: reduce, Spread: spread}
	var room [2*mesh.MaxSites + 3]byte
	t.Hash = uint32(xxh3.Hash(t.Append(room[:0])))
	return t
}

// TreesOf keeps two lists of parents, each of which must span every rank from the root.
func TreesOf(root int, reduce, spread []mesh.Site) *Trees { return newTrees(root, reduce, spread) }

// Append encodes t for ReadTrees.
func (t *Trees) Append(b []byte) []byte {
	return wire.AppendSites(wire.AppendSites(append(b, byte(t.Root)), t.Reduce), t.Spread)
}

// ReadTrees returns nil, and marks r as bad, unless both trees span every rank.
func ReadTrees(r *wire.Reader, ranks int) *Trees {
	root, reduce, spread := mesh.Site(r.U8()), r.Sites(), r.Sites()
	r.Require(len(reduce) == ranks && len(spread) == ranks &&
		mesh.Spans(reduce, root, mesh.Below(ranks)) && mesh.Spans(spread, root, mesh.Below(ranks)))
	if r.Err() != nil {
		return nil
	}
	return newTrees(int(root), reduce, spread)
}

// SpreadsTo reports whether one rank is to pass the result to another.
func (t *Trees) SpreadsTo(from, to int) bool { return to != t.Root && int(t.Spread[to]) == from }

func starParents(root, ranks int) []mesh.Site {
	return slices.Repeat([]mesh.Site{mesh.Site(root)}, ranks)
}

// HopsUp returns how many edges lie between a rank and the root, for a sum.
func (t *Trees) HopsUp(rank int) (hops int) {
	for ; rank != t.Root; rank = int(t.Reduce[rank]) {
		hops++
	}
	return hops
}

// HopsDown returns the most edges that a result crosses after it has reached a rank.
func (t *Trees) HopsDown(rank int) (hops int) {
	for child := range t.Spread {
		if t.SpreadsTo(rank, child) {
			hops = max(hops, 1+t.HopsDown(child))
		}
	}
	return hops
}

// Star has every rank talk to the root: the fewest hops.
func Star(root, ranks int) *Trees {
	parents := starParents(root, ranks)
	return newTrees(root, parents, parents)
}

// Chain is one slice of a ring in the given order of ranks: the sum goes round
// to the root, and the result goes round again.
func Chain(root int, order []int) *Trees {
	n := len(order)
	reduce, spread := make([]mesh.Site, n), make([]mesh.Site, n)
	for i, rank := range order {
		reduce[rank], spread[rank] = mesh.Site(order[(i+1)%n]), mesh.Site(order[(i+n-1)%n])
	}
	reduce[root], spread[root] = mesh.Site(root), mesh.Site(root)
	return newTrees(root, reduce, spread)
}

package schedule

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Trees is the way of one slice. It is a mesh.Tree by rank, not by site, and is never modified.
type Trees struct {
	Root           int
	Reduce, Spread []mesh.Site // each rank's parent
	// Adders is empty, or says for each rank which sibling adds and forwards in place of the group's own
	// host: so many places after that one among its site's hosts, counting round. 0 is none.
	Adders []uint8
	// due is empty, or has for each rank and phase when the edge to its parent is to be crossed, in dueUnits from the step's start.
	due  []uint8
	Hash uint32
}

const dueUnit = 8 * time.Millisecond

// Timed reports whether the trees are from a calendar.
func (t *Trees) Timed() bool { return len(t.due) > 0 }

// Due returns when, in a calendar, a rank's sum is to leave it and the result is to leave for it.
func (t *Trees) Due(rank int) (sum, result time.Duration) {
	return time.Duration(t.due[phases*rank+summing]) * dueUnit, time.Duration(t.due[phases*rank+spreading]) * dueUnit
}

// WithParents returns trees with the same root and times, and no adders. It keeps the lists.
func (t Trees) WithParents(reduce, spread []mesh.Site) *Trees {
	t.Reduce, t.Spread = reduce, spread
	return t.WithAdders(nil)
}

func newTrees(root int, reduce, spread []mesh.Site) *Trees {
	return Trees{Root: root, Reduce: reduce, Spread: spread}.WithAdders(nil)
}

// WithAdders returns the same trees with other adders, and keeps the list.
func (t Trees) WithAdders(adders []uint8) *Trees {
	var room [5*mesh.MaxSites + 3]byte
	t.Adders = adders
	t.Hash = uint32(xxh3.Hash(t.Append(room[:0])))
	return &t
}

// TreesOf keeps two lists of parents, each of which must span every rank from the root.
func TreesOf(root int, reduce, spread []mesh.Site) *Trees { return newTrees(root, reduce, spread) }

// These are set in the byte of the root, if such lists follow the parents.
const hasAdders, hasDue = 0x80, 0x40

// Append encodes t for ReadTrees.
func (t *Trees) Append(b []byte) []byte {
	root := byte(t.Root)
	if len(t.Adders) > 0 {
		root |= hasAdders
	}
	if t.Timed() {
		root |= hasDue
	}
	return append(append(wire.AppendSites(wire.AppendSites(append(b, root), t.Reduce), t.Spread), t.Adders...), t.due...)
}

// ReadTrees returns nil, and marks r as bad, unless both trees span every rank.
func ReadTrees(r *wire.Reader, ranks int) *Trees {
	root, reduce, spread := mesh.Site(r.U8()), r.Sites(), r.Sites()
	var adders, due []uint8
	if root&hasAdders != 0 {
		root, adders = root&^hasAdders, slices.Clone(r.Bytes(ranks))
	}
	if root&hasDue != 0 {
		root, due = root&^hasDue, slices.Clone(r.Bytes(phases*ranks))
	}
	r.Require(len(reduce) == ranks && len(spread) == ranks &&
		mesh.Spans(reduce, root, mesh.Below(ranks)) && mesh.Spans(spread, root, mesh.Below(ranks)))
	if r.Err() != nil {
		return nil
	}
	return Trees{Root: int(root), Reduce: reduce, Spread: spread, due: due}.WithAdders(adders)
}

// Children returns how many ranks send their sums to one, and how many are to get the result from it.
func (t *Trees) Children(rank int) (up, down int) {
	for child := range t.Reduce {
		if child != t.Root && int(t.Reduce[child]) == rank {
			up++
		}
		if t.SpreadsTo(rank, child) {
			down++
		}
	}
	return up, down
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

// Above returns the ranks on a sum's way from one to the root, which is among them.
func (t *Trees) Above(rank int) (ranks mesh.SiteSet) {
	for rank != t.Root {
		rank = int(t.Reduce[rank])
		ranks = ranks.With(mesh.Site(rank))
	}
	return ranks
}

// Below returns the ranks whose sums pass one.
func (t *Trees) Below(rank int) (ranks mesh.SiteSet) {
	for other := range t.Reduce {
		if t.Above(other).Has(mesh.Site(rank)) {
			ranks = ranks.With(mesh.Site(other))
		}
	}
	return ranks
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

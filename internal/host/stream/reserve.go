package stream

import "github.com/braid-net/braid/internal/proto/mesh"

// reserve is memory beyond a pool. Stalled readers can fill the pool, so this is for streams that are being read.
// Some of those will stall too, so no peer's streams get more of it than they leave to the others.
type reserve struct {
	lent   int
	lentTo map[mesh.Host]int
}

// room returns how much more a peer's streams may borrow, of a reserve of the given size.
func (r *reserve) room(size int, peer mesh.Host) int { return (size - r.lent - r.lentTo[peer]) / 2 }

// lend records a loan, or with negative bytes its return.
func (r *reserve) lend(to mesh.Host, bytes int) {
	if r.lentTo == nil {
		r.lentTo = make(map[mesh.Host]int)
	}
	r.lent += bytes
	r.lentTo[to] += bytes
}

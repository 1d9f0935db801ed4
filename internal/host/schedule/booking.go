package schedule

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/braid-net/braid/internal/proto/wire"
)

// A sum is a result run backwards, so one piece of code serves both trees. It counts slots outward from the root:
// for a result from the step's start, and for a sum from its end.

// The phases of a slice.
const (
	summing = iota
	spreading
	phases
)

// never is the cost of what does not fit the slots. A tree's sum of such is still finite.
const never = 1e30

// curve is a cost at each slot's beginning, and at the last one's end.
type curve [slots + 1]float32

// booking is the use of each pipe in each slot, and finds the cheapest way for one more part.
type booking struct {
	network
	bytes   float64 // of a part
	starsUp bool
	random  *rand.Rand

	span   float64   // the seconds of a slot
	length []int     // by edge: the slots from a chunk's leaving until it can go on
	each   []float32 // by pipe: the share of a slot that a part takes
	used   []curve   // by pipe
	price  []curve   // by pipe: of one more part

	// These are by phase and rank, for the part in hand. Each is a cost, by the slot in which that rank has the slice.
	below [phases][mostCalendarRanks]curve // of its branches
	via   [phases][mostCalendarRanks]curve // of its own branch, by when its parent has the slice
}

func newBooking(w network, bytes float64, starsUp bool) booking {
	return booking{network: w, bytes: bytes, starsUp: starsUp, length: make([]int, len(w.edges)),
		each: make([]float32, len(w.pipes)), used: make([]curve, len(w.pipes)), price: make([]curve, len(w.pipes))}
}

// setSpan empties the slots, and gives them a new length in seconds: that given, or the least in which some star fits.
func (b *booking) setSpan(span float64) {
	for b.span = span; ; b.span *= 1.05 {
		for i, e := range b.edges {
			takes := slotGap
			for _, p := range e.pipes {
				takes += b.pipes[p].rtt.Seconds()/2 + b.pipes[p].seconds(wire.ChunkSize)
			}
			b.length[i] = int(min(takes/b.span, slots)) + 1
		}
		if b.starFits() {
			break
		}
	}
	for p := range b.pipes {
		b.each[p], b.used[p] = float32(b.pipes[p].seconds(b.bytes)/b.span), curve{}
		for slot := range slots {
			b.use(p, slot, 0)
		}
	}
}

func (b *booking) starFits() bool {
	for root := range b.ranks {
		var in, out int
		for rank := range b.ranks {
			in, out = max(in, b.length[rank*b.ranks+root]), max(out, b.length[root*b.ranks+rank])
		}
		if in+out <= slots {
			return true
		}
	}
	return false
}

// use adds parts to a pipe's slot. Its price is then as the eighth power of its use.
func (b *booking) use(pipe, slot int, parts float32) {
	const most = 20 // so that no sum of prices comes near never
	b.used[pipe][slot] += parts * b.each[pipe]
	u := min(b.used[pipe][slot]+b.each[pipe]/2, most)
	u *= u
	u *= u
	b.price[pipe][slot] = u * u * min(b.each[pipe], most)
}

// fullness returns the use of the fullest slots, as a mean that is weighed by price.
func (b *booking) fullness() float64 {
	var sum, weights float64
	for p := range b.pipes {
		for slot, u := range b.used[p] {
			if u > b.each[p]/2 {
				weight := float64(b.price[p][slot] / b.each[p])
				sum, weights = sum+weight*float64(u), weights+weight
			}
		}
	}
	return sum / max(weights, math.SmallestNonzeroFloat64)
}

func (b *booking) edgeOf(phase, parent, child int) int {
	if phase == summing {
		return child*b.ranks + parent
	}
	return parent*b.ranks + child
}

// visit calls do for each of an edge's pipes, with the slots that a chunk takes to reach it.
func (b *booking) visit(edge int, do func(pipe, after int)) {
	var delay float64
	for _, p := range b.edges[edge].pipes {
		do(p, min(int(delay/b.span), b.length[edge]-1))
		delay += b.pipes[p].rtt.Seconds() / 2
	}
}

// book adds a part to the slots, or with a sign of -1 takes it off.
func (b *booking) book(p *part, sign float32) {
	for phase := range phases {
		for rank := range b.ranks {
			if rank != p.root {
				b.visit(b.edgeOf(phase, int(p.parent[phase][rank]), rank), func(pipe, after int) {
					b.use(pipe, min(int(p.slot[phase][rank])+after, slots-1), sign)
				})
			}
		}
	}
}

// quote returns what an edge costs in each outward slot from which it can be crossed, and its length. It borrows room.
func (b *booking) quote(phase, parent, child int, room *curve) (costs []float32, length int) {
	edge := b.edgeOf(phase, parent, child)
	length, *room = b.length[edge], curve{}
	costs = room[:slots+1-length]
	b.visit(edge, func(pipe, after int) {
		for i, price := range b.price[pipe][after:][:len(costs)] {
			costs[i] += price
		}
	})
	if phase == summing {
		slices.Reverse(costs)
	}
	return costs, length
}

func (p *part) isChild(phase, rank, parent int) bool {
	return rank != p.root && int(p.parent[phase][rank]) == parent
}

// gather works out below and via for a rank's branches, as if the branch of one rank were not there.
func (b *booking) gather(p *part, phase, rank, without int) {
	below := &b.below[phase][rank]
	*below = curve{}
	for child := range b.ranks {
		if child == without || !p.isChild(phase, child, rank) {
			continue
		}
		b.gather(p, phase, child, without)
		costs, length := b.quote(phase, rank, child, new(curve))
		least := float32(never)
		for i := slots; i >= 0; i-- {
			if i < len(costs) && costs[i]+b.below[phase][child][i+length] < least {
				least = costs[i] + b.below[phase][child][i+length]
			}
			b.via[phase][child][i] = least
			below[i] += least
		}
	}
}

// search finds the cheapest parent for the branch of one rank, allowing that every other edge may then take another slot.
type search struct {
	*booking
	part        *part
	phase, rank int
	parent      int
	least       float32
}

// try looks at a parent and its branches. above is the cost of all the rest of the part, by the slot in which that has the slice.
func (s *search) try(parent int, above *curve) {
	var room curve
	below, held := &s.below[s.phase][parent], float32(never)
	costs, length := s.quote(s.phase, parent, s.rank, &room)
	for i, cost := range costs {
		if above[i]+below[i] < held {
			held = above[i] + below[i]
		}
		if all := held + cost + s.below[s.phase][s.rank][i+length]; all < s.least {
			s.parent, s.least = parent, all
		}
	}
	for child := range s.ranks {
		if child == s.rank || !s.part.isChild(s.phase, child, parent) {
			continue
		}
		var next curve
		costs, length := s.quote(s.phase, parent, child, &room)
		for i := range length {
			next[i] = never
		}
		held = never
		for i, cost := range costs {
			if rest := above[i] + max(below[i]-s.via[s.phase][child][i], 0); rest < held && below[i] < never {
				held = rest
			}
			next[i+length] = held + cost
		}
		s.try(child, &next)
	}
}

// reparent gives a rank its cheapest parent. The other phase must have been gathered.
func (b *booking) reparent(p *part, phase, rank int) {
	b.gather(p, phase, p.root, rank)
	b.gather(p, phase, rank, -1)
	other := b.below[1-phase][p.root]
	slices.Reverse(other[:])
	s := search{b, p, phase, rank, int(p.parent[phase][rank]), never}
	s.try(p.root, &other)
	p.parent[phase][rank] = uint8(s.parent)
}

// improve gives each rank in turn its cheapest parents, and each edge its cheapest slot. It returns the part's cost, which is never or more if it does not fit.
func (b *booking) improve(p *part) (least float32) {
	first := b.random.IntN(phases)
	b.gather(p, 1-first, p.root, -1)
	for _, phase := range [...]int{first, 1 - first} {
		from := b.random.IntN(b.ranks)
		for i := range b.ranks {
			if rank := (from + i) % b.ranks; rank != p.root && !(b.starsUp && phase == summing) {
				b.reparent(p, phase, rank)
			}
		}
		b.gather(p, phase, p.root, -1)
	}
	least, summed := math.MaxFloat32, 0
	for i := range slots + 1 {
		if cost := b.below[summing][p.root][slots-i] + b.below[spreading][p.root][i]; cost < least {
			least, summed = cost, i
		}
	}
	b.place(p, summing, p.root, slots-summed)
	b.place(p, spreading, p.root, summed)
	return least
}

// place gives slots to the edges of a rank's branches, which have been gathered. It has the slice in an outward slot.
func (b *booking) place(p *part, phase, rank, held int) {
	for child := range b.ranks {
		if !p.isChild(phase, child, rank) {
			continue
		}
		via, last := &b.via[phase][child], max(slots-b.length[b.edgeOf(phase, rank, child)], 0)
		i := min(held, last)
		for i < last && via[i+1] == via[i] {
			i++
		}
		p.slot[phase][child] = uint8(i)
		if phase == summing {
			p.slot[phase][child] = uint8(last - i)
		}
		b.place(p, phase, child, i+slots-last)
	}
}

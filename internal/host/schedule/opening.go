package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// openingParts is how many trees an opening has at most, unless they are from a calendar. At six sites they fit one packet.
	openingParts = 64
	// openingLife is how long one is handed out for. It is a step old anyway when it is used.
	openingLife = time.Second
	// An opening's trees keep the links busy for so many times as long as the leader's word takes to reach the furthest member.
	openingCover = 1.25
	// hostRate is about what one host can code, seal and send, in bytes a second.
	hostRate = 1e9
	// hostBurst is the most that one host sends direct, and so gets at once. Its connection to a relay holds three times that.
	hostBurst = 8 << 20
)

// Opening is how a step begins, before its leader has been heard. It is never modified.
type Opening struct {
	// Direct is how many bytes each site may send straight to each other. An all-reduce then takes one delay, and not two.
	Direct int
	// The first Bytes of any other all-reduces take Trees, in equal parts and in that order.
	Bytes int
	Trees []*Trees
}

// Append encodes o for ReadOpening.
func (o *Opening) Append(b []byte) []byte {
	b = wire.AppendNumbers(b, uint64(o.Direct), uint64(o.Bytes))
	for _, t := range o.Trees {
		b = t.Append(b)
	}
	return b
}

// ReadOpening reads all that r has. It returns nil unless that is sound.
func ReadOpening(r *wire.Reader, ranks int) *Opening {
	o := &Opening{Direct: int(r.Number(math.MaxInt32)), Bytes: int(r.Number(math.MaxInt32))}
	for r.Len() > 0 && len(o.Trees) < calendarParts {
		o.Trees = append(o.Trees, ReadTrees(r, ranks))
	}
	if r.Err() != nil || len(o.Trees) == 0 {
		return nil
	}
	return o
}

// Opening returns one for all of a site's work, in bytes on the links. The smallest site has so many hosts. starsUp is as for Next.
// For a large step it has the plan's trees, which fill every link, and otherwise those that finish soonest.
func (s *Scheduler) Opening(now time.Time, hosts int, starsUp, large bool) *Opening {
	if s.opening != nil && s.openedLarge == large && now.Sub(s.opened) < openingLife {
		return s.opening
	}
	n, rate := len(s.sites), s.estimate(now).Rate
	t := newTimetable(s.Table(now), s.sites)
	var choice []*Trees
	var furthest float64
	twoHops := math.Inf(1)
	for rank := range n {
		choice = append(choice, Star(rank, n))
		furthest, twoHops = max(furthest, t.delay(0, rank)), min(twoHops, t.finish(choice[rank], 0, false))
	}
	for range openingParts {
		choice = append(choice, s.Next(now, starsUp))
	}
	// Whatever limits an all-reduce, in which a site sends nearly twice its input, limits this too.
	siteRate := min(2*rate*float64(n-1)/float64(n), hostRate*float64(hosts))
	direct := min(t.direct(twoHops, siteRate), float64(hostBurst*hosts/max(n-1, 1)))
	o := &Opening{Direct: bounded(direct), Bytes: bounded(rate * openingCover * furthest)}
	part := max(o.Bytes/openingParts+1, wire.ChunkSize)
	o.Trees = slices.Clone(choice[n:][:o.Bytes/part+1])
	if sharesHaul(s.access.Table, s.sites) { // a star would cross it once for each site
		choice = choice[n:]
	}
	for i := 0; i < len(o.Trees) && !large; i++ {
		o.Trees[i] = t.book(choice, float64(part))
	}
	s.opening, s.opened, s.openedLarge = o, now, large
	return o
}

func bounded(bytes float64) int {
	if bytes > 0 { // and not NaN
		return int(min(bytes, math.MaxInt32))
	}
	return 0
}

// timetable follows when each link will be free, as the first slices of a step are given trees. Its times are in seconds.
// The plan's trees are for the greatest rate, however deep. While the links are empty, a star ends sooner, and starts more of them.
type timetable struct {
	network
	// By pipe. Sums go before results, so they wait only for each other.
	summed, spread []float64
}

// hopTime is what a chunk loses at each host on its way, to queues and repairs.
const hopTime = 0.015

func newTimetable(table mesh.Table, sites []mesh.Site) *timetable {
	w := newNetwork(table, sites)
	return &timetable{w, make([]float64, len(w.pipes)), make([]float64, len(w.pipes))}
}

// delay is that from one rank to another, on empty links.
func (t *timetable) delay(from, to int) float64 {
	return hopTime + t.flight(from, to)
}

// direct returns the most bytes that each site can send to each other in some time, at no more than a rate in all.
func (t *timetable) direct(within, siteRate float64) float64 {
	users, most := make([]float64, len(t.pipes)), math.Inf(1)
	for _, e := range t.edges {
		for _, p := range e.pipes {
			users[p]++
		}
	}
	for i, e := range t.edges {
		for _, p := range e.pipes {
			perByte := max(t.pipes[p].seconds(users[p]), float64(t.ranks-1)/siteRate)
			most = min(most, (within-t.delay(i/t.ranks, i%t.ranks))/perByte)
		}
	}
	return most
}

// book gives some bytes whichever trees finish them soonest. Under prices it is the cheapest of those that are nearly as soon.
func (t *timetable) book(choice []*Trees, bytes float64) *Trees {
	best, soonest := choice[0], math.Inf(1)
	for _, trees := range choice {
		if at := t.finish(trees, bytes, false); at < soonest {
			best, soonest = trees, at
		}
	}
	for i := 0; i < len(choice) && t.priced; i++ {
		if t.priceOf(choice[i]) < t.priceOf(best) && t.finish(choice[i], bytes, false) <= soonest*(1+t.slowdown) {
			best = choice[i]
		}
	}
	t.finish(best, bytes, true)
	return best
}

// finish returns when the last rank would have the result of some bytes. With keep, they take up their links.
func (t *timetable) finish(trees *Trees, bytes float64, keep bool) (last float64) {
	cross := func(at float64, from, to int, free []float64) float64 {
		for _, p := range t.edge(from, to).pipes {
			at = max(at, t.summed[p], free[p]) + t.pipes[p].seconds(bytes)
			if keep {
				free[p] = at
			}
			at += t.pipes[p].rtt.Seconds() / 2
		}
		return at + hopTime
	}
	var ready [mesh.MaxSites]float64
	up, down := trees.fromRoot(trees.Reduce), trees.fromRoot(trees.Spread)
	for i := t.ranks - 1; i > 0; i-- {
		child, parent := int(up[i]), int(trees.Reduce[up[i]])
		ready[parent] = max(ready[parent], cross(ready[child], child, parent, t.summed))
	}
	for _, child := range down[1:t.ranks] {
		parent := int(trees.Spread[child])
		ready[child] = cross(ready[parent], parent, int(child), t.spread)
		last = max(last, ready[child])
	}
	return last
}

// fromRoot lists the ranks of one of the two trees, each after its parent.
func (t *Trees) fromRoot(parents []mesh.Site) (order [mesh.MaxSites]uint8) {
	order[0] = uint8(t.Root)
	listed, count := mesh.SetOf(mesh.Site(t.Root)), 1
	for count < len(parents) {
		for rank, parent := range parents {
			if listed.Has(parent) && !listed.Has(mesh.Site(rank)) {
				order[count], listed, count = uint8(rank), listed.With(mesh.Site(rank)), count+1
			}
		}
	}
	return order
}

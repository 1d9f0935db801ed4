package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// The plan's mix is for a step without ends. In one that takes the links no longer than a slice's own trip, there is nothing else:
// a link is of use early only to a leaf's sum, and late only to a result that goes no further. So such a step gets a calendar.
//
// Its time is cut into slots, and its bytes into equal parts. Each part has trees, and a slot for each of their edges. A pipe's price
// in a slot rises steeply with its use. Each part in turn takes the cheapest trees and slots that it can find (booking.go), and after
// each pass the slots are shortened or lengthened until the fullest are just full. Chunks then queue in the order of their slots.

const (
	slots = 20
	// With fewer parts, one is more than a thin link's slot holds.
	calendarParts = 256
	// A draft makes firstPasses over its parts, or laterPasses if it begins from the last calendar.
	firstPasses, laterPasses = 6, 2
	// partsAtOnce takes about as long as a few slices' tasks, among six sites.
	partsAtOnce = 4
	// Fewer slices would be a poor sample of the parts.
	leastCalendar = calendarParts / 2 * wire.ChunkSize
	// A step that takes the links longer than longestCalendar is better served by plans that follow them.
	longestCalendar = 400 * time.Millisecond
	// The work grows as the square of the sites.
	mostCalendarRanks = 16
	// So does the time for which a calendar is kept, which holds drafts to about a fiftieth of a processor.
	lifePerPair = 25 * time.Millisecond
	// A calendar is given up once one of its links would take so many times as long as the whole.
	outgrown = 1.5
	// slotGap is what a chunk is taken to lose at each hop, besides the rest of its slot.
	slotGap = 0.01
)

// calendar is the trees of a whole step. It is never modified.
type calendar struct {
	parts []part
	trees []*Trees  // by part; like trees are together
	trip  float64   // the seconds that it takes beyond the links' least
	needs []float64 // by pair of ranks: the bytes a second that it has of their link
	made  time.Time
}

// part is some of a step's bytes. Its lists are by phase, and then by the rank that is an edge's child.
type part struct {
	root         int
	parent, slot [phases][mostCalendarRanks]uint8
}

// Draft is a calendar in the making. Work and Done touch nothing else, so any one goroutine may call them.
type Draft struct {
	booking
	scheduler     *Scheduler
	parts         []part
	busy, trip    float64 // the links' least time for its bytes, and the rest
	booked, turns int     // parts that are, and those to improve in all
	turn          int
}

// WantsCalendar reports whether a step of so many bytes on the links, in all of a site, is better with one.
// Only the planner weighs prices.
func (s *Scheduler) WantsCalendar(now time.Time, bytes float64) bool {
	_, priced := s.access.Table.Slowdown()
	return len(s.sites) > 2 && len(s.sites) <= mostCalendarRanks && !priced &&
		bytes >= leastCalendar && bytes <= s.estimate(now).Rate*longestCalendar.Seconds()
}

// Draft begins a calendar for such a step, or goes on with one that was shelved. It returns nil if the last is recent, and holds. starsUp is as for Next.
func (s *Scheduler) Draft(now time.Time, bytes float64, starsUp bool) *Draft {
	if d := s.shelved; d != nil {
		s.shelved = nil
		return d
	}
	if n := time.Duration(len(s.sites)); s.calendarHolds(now) && now.Sub(s.calendar.made) < n*n*lifePerPair {
		return nil
	}
	k := s.estimate(now)
	d := &Draft{scheduler: s, booking: newBooking(newNetwork(s.Table(now), s.sites), bytes/calendarParts, starsUp),
		parts: make([]part, calendarParts), busy: bytes / k.Rate, trip: k.Latency.Seconds(), turns: firstPasses * calendarParts}
	d.random = rand.New(rand.NewPCG(uint64(now.UnixNano()), 0))
	if last := s.calendar; last != nil {
		d.booked, d.trip, d.turns = copy(d.parts, last.parts), last.trip, laterPasses*calendarParts
	}
	return d
}

// Done reports whether the draft needs no more work.
func (d *Draft) Done() bool { return d.turn >= d.turns }

// Work improves a few parts.
func (d *Draft) Work() {
	if d.turn%calendarParts == 0 {
		d.setSpan((d.busy + d.trip) / slots)
		for i := range d.booked {
			d.book(&d.parts[i], 1)
		}
	}
	for range partsAtOnce {
		d.rebook(d.turn % calendarParts)
		d.turn++
	}
	if d.turn%calendarParts == 0 {
		const gain, most = 0.7, 0.5
		d.trip = max(d.span*slots-d.busy+gain*max(d.busy, d.span*slots/3)*min(max(d.fullness()-1, -most), most), 0)
	}
}

// rebook gives a part the better of its own trees and some others, each at its best. Only the others can have a new root.
func (d *Draft) rebook(i int) {
	p, cost := &d.parts[i], float32(never)
	other := star(d.random.IntN(d.ranks))
	if d.booked > 0 && d.random.IntN(2) == 0 {
		other = d.parts[d.random.IntN(d.booked)]
	}
	if i < d.booked {
		d.book(p, -1)
		cost = d.improve(p)
	}
	if d.improve(&other) < cost || i == d.booked {
		*p = other
	}
	d.book(p, 1)
	d.booked = max(d.booked, i+1)
}

func star(root int) part {
	p := part{root: root}
	for rank := range mostCalendarRanks {
		p.parent[summing][rank], p.parent[spreading][rank] = uint8(root), uint8(root)
	}
	return p
}

// Shelve keeps a draft for the next step.
func (d *Draft) Shelve() { d.scheduler.shelved = d }

// Adopt makes a draft that is done its scheduler's calendar.
func (d *Draft) Adopt(now time.Time) {
	slices.SortFunc(d.parts, func(a, b part) int {
		return cmp.Or(a.root-b.root, slices.Compare(a.parent[summing][:], b.parent[summing][:]), slices.Compare(a.parent[spreading][:], b.parent[spreading][:]))
	})
	c := &calendar{parts: d.parts, trip: d.trip, needs: make([]float64, len(d.edges)), made: now}
	for _, p := range d.parts {
		t := Trees{Root: p.root}
		for rank := range d.ranks {
			t.Reduce, t.Spread = append(t.Reduce, mesh.Site(p.parent[summing][rank])), append(t.Spread, mesh.Site(p.parent[spreading][rank]))
			for phase, slot := range p.slot {
				if edge := d.edgeOf(phase, int(p.parent[phase][rank]), rank); d.edges[edge].hops == 1 && rank != p.root {
					c.needs[edge] += d.bytes / (d.span * slots)
				}
				t.due = append(t.due, uint8(min(float64(slot[rank])*d.span/dueUnit.Seconds(), 255)))
			}
		}
		c.trees = append(c.trees, t.WithAdders(nil))
	}
	d.scheduler.calendar = c
}

// calendarHolds reports whether there is one, and none of its links has since gone down or collapsed.
func (s *Scheduler) calendarHolds(now time.Time) bool {
	if s.calendar == nil {
		return false
	}
	table, n := s.Table(now), len(s.sites)
	for edge, need := range s.calendar.needs {
		if from, to := s.sites[edge/n], s.sites[edge%n]; need > 0 && (!table.Up(from, to) || need > outgrown*table[from].Links[to].CapacityOrAssumed()) {
			return false
		}
	}
	return true
}

// FromCalendar returns trees for so many slices, or fewer for runs of them, or nil if no calendar holds.
// The soonest come first. Successive calls take its parts in turn.
func (s *Scheduler) FromCalendar(now time.Time, count int) (trees []*Trees) {
	const stride = 159 // prime to the parts, and near their number over the golden ratio
	if !s.calendarHolds(now) {
		return nil
	}
	for range min(count, calendarParts) {
		s.dealt = (s.dealt + stride) % calendarParts
		trees = append(trees, s.calendar.trees[s.dealt])
	}
	slices.SortStableFunc(trees, func(a, b *Trees) int { return int(slices.Max(a.due)) - int(slices.Max(b.due)) })
	return trees
}

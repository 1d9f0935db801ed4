package reduce

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/schedule"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A leader counts the room that a member's siblings have offered (siblings.go) as that member's, when it fits trees. The trees then
// keep to the links that the plan chose. Afterwards it gives each slice that the member has no time for to the sibling that would finish soonest.

// lenders is a member and those of its siblings that have room, by their places after it. Rates are as in a column, and 0 for the rest.
type lenders struct {
	member mesh.Host
	rates  [1 + mostAdders]float64
	works  [1 + mostAdders]float64 // a sibling's own, for each byte of the member's
	spare  float64                 // of the siblings' rates
}

// lenders returns those of a rank, at a leader. ok is false if it has none.
func (j *Job) lenders(now time.Time, group uint32, rank int, c *column) (l lenders, ok bool) {
	l.member = j.placement.Host(group, rank)
	o, limited := j.siblings.offers[l.member], c.limited.Has(mesh.Site(rank))
	if rank == 0 {
		o = &j.siblings.own
	}
	if o == nil || j.rank != 0 || o.member.work == 0 || now.Sub(o.heard) >= capacityLife || !(o.busy || (limited && !c.leafBound)) {
		return l, false
	}
	n, scale := float64(len(j.sites)), j.scale(group, rank)
	l.rates[0] = max(o.member.rate*scale, 1)
	if limited {
		l.rates[0] = j.capacities[l.member].rate * scale
	} else if c.limited != 0 {
		l.rates[0] = max(l.rates[0], c.slowest)
	}
	pace := l.rates[0]
	if c.limited != 0 {
		pace = min(c.linkPace, c.slowest)
	}
	for i, r := range o.rooms {
		if j.host.access.Table.Lag(j.sibling(group, rank, uint8(i+1))).Wait > 0 { // the table shows that long before its next answer does
			continue
		}
		rate, work := r.rate*scale, r.work/o.member.work
		if !r.limited && r.rate > 0 { // it has only had less to do
			rate = max(rate, l.rates[0])
		}
		// The mean host passes a slice 2(n-1)/n times. It has longer than the pace says, since a member's results come most of a trip after its inputs leave.
		if spare := rate - 2*(n-1)/n*work*headroom*pace; spare > 0 {
			l.rates[i+1], l.works[i+1], l.spare = rate, work, l.spare+spare
		}
	}
	return l, l.spare > 0
}

// lendRoom adds to the rates of a leader's column, which come to all, what its members' siblings have to spare. It returns the sum of that.
func (j *Job) lendRoom(now time.Time, group uint32, c *column, all float64) (lent float64) {
	c.leafBound = c.slowest < min(c.linkPace, all/float64(2*(len(j.sites)-1)))
	for rank := range j.sites {
		if l, ok := j.lenders(now, group, rank, c); ok {
			c.rates[rank], lent = c.rates[rank]+l.spare, lent+l.spare
		}
	}
	return lent
}

// shares is the bytes that a member and its siblings have been given of that member's slices, by place and way.
type shares [1 + mostAdders][2]float64

// split is how a leader has divided each member's load between itself and its siblings. The zero value has none.
type split map[mesh.Host]*tally

// tally is one member's, since its siblings first had room.
type tally struct {
	bytes  float64 // of the slices
	shares shares
}

// nameAdders returns a slice's fitted trees, with an adder for each member that would finish late, and later than that adder.
func (o *Op) nameAdders(f *fitter, t *schedule.Trees, bytes float64) *schedule.Trees {
	j := o.attempt.job
	if j.siblings.offers == nil && j.siblings.own.heard.IsZero() && j.host.DrawAdder == nil {
		return t
	}
	adders := make([]uint8, len(j.sites))
	for rank := range adders {
		if j.host.DrawAdder != nil {
			adders[rank] = j.host.DrawAdder()
		} else if l, ok := j.lenders(o.attempt.now, o.name.Group, rank, &f.column); ok {
			sitePasses := max(f.sites[rank][inward], f.sites[rank][outward]) / f.bytes
			adders[rank] = f.split.of(l.member).give(&l, partIn(t, rank), bytes, cmp.Or(f.pace, l.rates[0]), sitePasses)
		}
	}
	if slices.Max(adders) == 0 {
		return t
	}
	return t.WithAdders(adders)
}

func (s *split) of(member mesh.Host) *tally {
	if *s == nil {
		*s = split{}
	}
	if (*s)[member] == nil {
		(*s)[member] = new(tally)
	}
	return (*s)[member]
}

// passing is how many times a host passes a slice, by way.
type passing [2]int

var asLeaf = passing{1, 1}

// part is what a slice's trees ask of a site: of its member alone, or of an adder beside a member that is a leaf.
type part struct{ alone, adder passing }

func partIn(t *schedule.Trees, rank int) part {
	up, down := t.Children(rank)
	adds, forwards, parent := min(up, 1), min(down, 1), 1
	if t.Root == rank {
		parent = 0
	}
	return part{passing{inward: up + parent, outward: down + parent},
		passing{inward: up + adds + forwards*parent, outward: down + forwards + adds*parent}}
}

// give counts a site's part in a slice, and returns its adder or 0. Its siblings are taken to pass their own work sitePasses times.
func (t *tally) give(l *lenders, p part, bytes, pace, sitePasses float64) (adder uint8) {
	t.bytes += bytes
	finish := func(place int, more passing) float64 {
		given := &t.shares[place]
		most := max(given[inward]+float64(more[inward])*bytes, given[outward]+float64(more[outward])*bytes)
		return (most + sitePasses*l.works[place]*t.bytes) / l.rates[place]
	}
	count := func(place uint8, more passing) {
		t.shares[place][inward] += float64(more[inward]) * bytes
		t.shares[place][outward] += float64(more[outward]) * bytes
	}
	if soonest := finish(0, p.alone) / headroom; p.alone != asLeaf && soonest > t.bytes/pace {
		for place := 1; place <= mostAdders; place++ {
			if l.rates[place] > 0 && finish(place, p.adder) < soonest {
				adder, soonest = uint8(place), finish(place, p.adder)
			}
		}
	}
	if adder == 0 {
		count(0, p.alone)
	} else {
		count(0, asLeaf)
		count(adder, p.adder)
	}
	return adder
}

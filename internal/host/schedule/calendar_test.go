package schedule

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// drafted returns a scheduler that has a calendar for a step that takes the links a tenth of a second.
func drafted(table mesh.Table, sites mesh.SiteSet, starsUp bool) (*Scheduler, *Draft) {
	s := New(&access.Client{Table: table}, sites.Sites(), true)
	return s, draftAt(s, time.Unix(1e9, 0), starsUp)
}

// draftAt is interrupted once, as by the end of a step.
func draftAt(s *Scheduler, now time.Time, starsUp bool) *Draft {
	d := s.Draft(now, s.estimate(now).Rate/10, starsUp)
	d.Work()
	d.Shelve()
	for d = s.Draft(now, 0, starsUp); !d.Done(); {
		d.Work()
	}
	d.Adopt(now)
	return d
}

func TestACalendarCanBeReadWhateverTheTableSays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for tried := 0; tried < 12; {
		table, sites := wildTable(random)
		if sites.Len() < 3 || sites.Len() > mostCalendarRanks {
			continue
		}
		tried++
		s, _ := drafted(table, sites, tried%2 == 0)
		sent := &Opening{Bytes: 1, Trees: s.calendar.trees}
		r := wire.NewReader(sent.Append(nil))
		if got := ReadOpening(&r, sites.Len()); !reflect.DeepEqual(got, sent) {
			t.Fatalf("%+v is read as %+v", sent, got)
		}
		for _, trees := range sent.Trees {
			if up, _ := trees.Children(trees.Root); tried%2 == 0 && up != sites.Len()-1 {
				t.Fatalf("a reproducible job's sums take %v", trees.Reduce)
			}
		}
	}
}

func TestACalendarKeepsToItsLinksAndSendsNothingBeforeItHasCome(t *testing.T) {
	table := evenTable(6, 100e6)
	table[0].Links[1].Capacity, table[2].Links[3].RTT, table[4].Uplink.In = 10e6, 300*time.Millisecond, 300e6
	s, _ := drafted(table, mesh.Below(6), false)
	draftAt(s, time.Unix(2e9, 0), false) // with no plan, the first begins from a poor guess
	d := draftAt(s, time.Unix(3e9, 0), false)
	whole, bytes := d.span*slots, map[[2]int]float64{}
	for _, trees := range s.FromCalendar(time.Unix(3e9, 0), calendarParts) {
		for rank := range 6 {
			if rank == trees.Root {
				continue
			}
			sum, result := trees.Due(rank)
			adder, holder := int(trees.Reduce[rank]), int(trees.Spread[rank])
			bytes[[2]int{rank, adder}] += d.bytes
			bytes[[2]int{holder, rank}] += d.bytes
			next, _ := trees.Due(adder)
			_, before := trees.Due(holder)
			switch {
			case adder != trees.Root && (next-sum).Seconds() < d.flight(rank, adder),
				holder != trees.Root && (result-before).Seconds() < d.flight(int(trees.Spread[holder]), holder),
				result <= sum, result.Seconds()+d.flight(holder, rank) > whole:
				t.Fatalf("rank %d cannot keep to %+v", rank, trees)
			}
		}
	}
	for link, sent := range bytes {
		if takes := sent / table[link[0]].Links[link[1]].Capacity; takes > whole {
			t.Errorf("link %v needs %.3f s of %.3f", link, takes, whole)
		}
	}
	if whole > d.busy+0.15 { // two hops of 0.025 s, and their slots
		t.Errorf("it takes %.3f s, where the links need %.3f", whole, d.busy)
	}
}

func TestACalendarIsGivenUpWithItsLinks(t *testing.T) {
	for name, spoil := range map[string]func(*mesh.Link){"down": func(l *mesh.Link) { l.Up = false }, "collapsed": func(l *mesh.Link) { l.Capacity /= 10 }} {
		table, now := evenTable(4, 100e6), time.Unix(1e9, 0)
		s, _ := drafted(table, mesh.Below(4), false)
		if len(s.FromCalendar(now, 9)) != 9 || s.Draft(now, 10e6, false) != nil {
			t.Fatal("a new calendar does not hold")
		}
		spoil(&table[1].Links[2])
		if s.FromCalendar(now, 9) != nil {
			t.Errorf("it holds with a link %s", name)
		}
		draftAt(s, now, false)
		if s.FromCalendar(now, 9) == nil {
			t.Errorf("with a link %s, the next does not hold", name)
		}
	}
}

// slowCost tries every slot for every edge of a rank's branches.
func slowCost(b *booking, p *part, phase, rank, held int) (sum float64) {
	for child := range b.ranks {
		if !p.isChild(phase, child, rank) {
			continue
		}
		costs, length := b.quote(phase, rank, child, new(curve))
		least := math.Inf(1)
		for i := held; i < len(costs); i++ {
			least = min(least, float64(costs[i])+slowCost(b, p, phase, child, i+length))
		}
		sum += least
	}
	return sum
}

func TestARankGetsItsCheapestParent(t *testing.T) {
	_, d := drafted(evenTable(4, 100e6), mesh.Below(4), false)
	cost := func(p part) float64 {
		least := math.Inf(1)
		for i := range slots + 1 {
			least = min(least, slowCost(&d.booking, &p, summing, p.root, slots-i)+slowCost(&d.booking, &p, spreading, p.root, i))
		}
		return least
	}
	for i := 0; i < calendarParts; i += 5 {
		p, phase := d.parts[i], i%phases
		rank := (p.root + 1 + i%3) % 4
		d.gather(&p, 1-phase, p.root, -1)
		d.reparent(&p, phase, rank)
		for parent := range uint8(4) {
			other := p
			other.parent[phase][rank] = parent
			var parents []mesh.Site
			for _, site := range other.parent[phase][:4] {
				parents = append(parents, mesh.Site(site))
			}
			if mesh.Spans(parents, mesh.Site(p.root), mesh.Below(4)) && cost(other) < 0.999*cost(p) {
				t.Fatalf("%v costs %g, and %v only %g", p, cost(p), other, cost(other))
			}
		}
	}
}

func BenchmarkCalendar(b *testing.B) {
	for name, sites := range map[string]int{"six sites": 6, "sixteen sites": 16} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				drafted(evenTable(sites, 100e6), mesh.Below(sites), false)
			}
		})
	}
}

package deal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

func siteOf(hosts, groups int) Site {
	s := Site{First: 5, Groups: groups, Sites: 6}
	for id := range hosts {
		s.Hosts = append(s.Hosts, mesh.Host{ID: uint16(id)})
	}
	s.Listed = s.Hosts
	return s
}

// bench is a site whose links need a second for its equal groups. A host's speed is 1 if it needs as long for an even share, passed once.
type bench struct {
	Site
	dealer *Dealer
	deal   Deal
	moved  int // groups, in all steps together
}

func newBench(hosts, groups int) *bench {
	s := siteOf(hosts, groups)
	return &bench{Site: s, dealer: NewDealer(s)}
}

// step returns how long one takes. Hosts that have no speed listed have 3.
func (b *bench) step(speeds map[int]float64) (seconds float64) {
	const work = 1e6
	places, reports := b.Places(b.deal), make([]Report, len(b.Hosts))
	for _, place := range places {
		reports[place].Dealt = append(reports[place].Dealt, work)
	}
	seconds = 1
	for place := range reports {
		r, speed := &reports[place], 3.0
		if listed, ok := speeds[place]; ok {
			speed = listed
		}
		rate, own := speed*work*float64(b.Groups)/float64(len(b.Hosts)), work*float64(len(r.Dealt))
		r.Rate, r.Limited = min(rate, 1.7*own), rate <= 1.7*own
		seconds = max(seconds, own/rate)
	}
	b.deal = b.dealer.Next(b.deal, reports, work*float64(b.Groups))
	for group, place := range b.Places(b.deal) {
		if place != places[group] {
			b.moved++
		}
	}
	return seconds
}

func TestNothingMovesUnlessThatWouldGain(t *testing.T) {
	for name, speeds := range map[string]map[int]float64{
		"no host is slow":           nil,
		"one only just keeps up":    {2: 1},
		"all are about as slow":     {0: 0.5, 1: 0.45, 2: 0.55, 3: 0.5},
		"its one group is too much": {0: 0.5, 1: 0.5, 2: 0.45, 3: 0.5},
	} {
		b := newBench(4, 40)
		if name == "its one group is too much" {
			b = newBench(4, 4)
		}
		for range 20 {
			b.step(speeds)
		}
		if b.moved > 0 {
			t.Errorf("%s: %d groups moved", name, b.moved)
		}
	}
}

func TestSlowHostsSoonHoldNobodyUpAndThenLittleMoves(t *testing.T) {
	for _, c := range []struct {
		hosts, groups, slowSteps int
		speeds                   map[int]float64
	}{
		{2, 512, 1, map[int]float64{1: 0.3}},
		{42, 504, 1, map[int]float64{0: 0.3, 7: 0.1, 8: 0.5, 40: 0.4}},
		{10, 80, 2, map[int]float64{3: 0.8}},
	} {
		b := newBench(c.hosts, c.groups)
		for range c.slowSteps {
			b.step(c.speeds)
		}
		first, total := b.moved, 0.0
		for range 200 {
			total += b.step(c.speeds)
		}
		if total > 200*1.02 || b.moved > 8*first {
			t.Errorf("%+v: 200 steps took %.1f s, and %d groups moved after the first %d", c, total, b.moved-first, first)
		}
		counts := make([]int, c.hosts)
		for _, place := range b.Places(b.deal) {
			counts[place]++
		}
		if well := c.hosts - len(c.speeds); slices.Max(counts) > c.groups/well+1 {
			t.Errorf("%+v: the groups have herded: %v", c, counts)
		}
		for range 200 {
			b.step(nil)
		}
		if len(b.deal.Moves) > 0 {
			t.Errorf("%+v: %d groups have not come home", c, len(b.deal.Moves))
		}
	}
}

func TestGroupsDoNotChaseASlowTenthThatKeepsChanging(t *testing.T) {
	for _, speed := range []float64{0.7, 0.3} {
		b, r := newBench(40, 480), rand.New(rand.NewPCG(1, 2))
		var total float64
		for range 300 {
			speeds := map[int]float64{}
			for _, place := range r.Perm(40)[:4] {
				speeds[place] = speed
			}
			total += b.step(speeds)
		}
		if pinned := 300 / speed; total > 1.06*pinned || b.moved > 300*480/40 {
			t.Errorf("at a speed of %v the steps took %.0f s, against %.0f pinned, and %d groups moved", speed, total, pinned, b.moved)
		}
	}
}

func TestAFullHostThatMissesItsLimitIsNotTakenForAFastOne(t *testing.T) {
	b, r := newBench(4, 400), rand.New(rand.NewPCG(3, 4))
	for range 100 {
		reports := make([]Report, 4)
		for place := range reports {
			reports[place] = Report{Dealt: slices.Repeat([]float64{1e6}, 100), Rate: 60e6 + 10e6*r.Float64(), Limited: r.IntN(4) > 0}
		}
		if next := b.dealer.Next(Deal{}, reports, 400e6); len(next.Moves) > 0 {
			t.Fatalf("%d groups move after %+v", len(next.Moves), b.dealer.hosts)
		}
	}
}

func TestAHostWithNoGroupLeftIsTriedAgainEverMoreRarely(t *testing.T) {
	b, slow := newBench(4, 4), 0
	for range 400 {
		if b.step(map[int]float64{1: 0.3}) > 1 {
			slow++
		}
	}
	if slow < 2 || slow > 10 {
		t.Errorf("%d of 400 steps waited for it", slow)
	}
}

func TestGroupsComeHomeThoughTheirMoveHasMadeTheStepsShort(t *testing.T) {
	const work, pace, slow = 1e6, 50e6, 1e6
	dealer := NewDealer(siteOf(2, 2))
	deal := dealer.Next(Deal{}, []Report{{Dealt: []float64{work}, Rate: pace}, {Dealt: []float64{work}, Rate: slow, Limited: true}}, pace)
	steps := func(count int, work float64) (moves int) {
		for range count {
			if len(deal.Moves) > 0 {
				deal = dealer.Next(deal, []Report{{Dealt: []float64{work, work}, Rate: pace}, {}}, pace)
			}
		}
		return len(deal.Moves)
	}
	if steps(100, work/10) != 1 {
		t.Fatal("much smaller steps say nothing of the slow host, and it has its group")
	}
	if steps(30, work) != 0 {
		t.Error("it is never tried again")
	}
}

func TestAllSitesDealsFitOneFrame(t *testing.T) {
	for _, sites := range []int{1, 6, mesh.MaxSites} {
		s := siteOf(300, MaxGroups)
		s.Sites = sites
		d := s.Drawn(Deal{}, func(place, hosts int) int { return hosts - 1 - place%2 })
		b := s.Append(nil, d)
		r := wire.NewReader(b)
		if again := s.Read(&r); r.Err() != nil || !again.Equal(d) || len(d.Moves) == 0 || sites*len(b) > wire.ChunkSize {
			t.Errorf("%d sites: %d moves take %d bytes, and are read with %v", sites, len(d.Moves), len(b), r.Err())
		}
	}
}

func FuzzDealsAndReports(f *testing.F) {
	s := siteOf(3, 7)
	f.Add(s.Append(nil, s.Drawn(Deal{}, func(int, int) int { return 1 })), Report{Dealt: []float64{1e9, 5, 7}, Rate: 9, Limited: true}.Append(nil))
	f.Fuzz(func(t *testing.T, dealBytes, reportBytes []byte) {
		r, other := wire.NewReader(dealBytes), wire.NewReader(reportBytes)
		d, report := s.Read(&r), ReadReport(&other)
		if r.Err() != nil || other.Err() != nil {
			return
		}
		next := NewDealer(s).Next(d, []Report{report, report, report}, 1e6)
		r = wire.NewReader(s.Append(nil, next))
		if again := s.Read(&r); r.Err() != nil || !again.Equal(next) {
			t.Errorf("%+v is read as %+v, with %v", next, again, r.Err())
		}
	})
}

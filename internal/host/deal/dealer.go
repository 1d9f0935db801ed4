package deal

import (
	"cmp"
	"slices"
)

// A dealer counts time in units of what the links need for its site's work. A host that passes its work as often as the mean host does,
// and takes no longer than that, holds nobody up. Only a host that has met its limit gives groups up.

const (
	// shortStep is in seconds. A step that takes less, on the links and at each host, says nothing of capacities and gains nothing by a move.
	shortStep = 0.1
	// A host gives up groups until it would take aim, but only if it takes over gain times as long as it then would.
	aim, gain = 0.8, 1.25
	// One that has met no limit is taken to have spare times the rate that an even share needs.
	spare = 1.5
	// A limit that a step has not met again is raised by recovery, so that a host gets its groups back by degrees, and never many too many.
	recovery = 1.15
)

// Dealer deals one site's groups.
type Dealer struct {
	site  Site
	hosts []standing // by place
	// wary says that the last limit to be met was gone by the next step. A move would have been for nothing, so a host must now meet one twice running.
	wary bool
}

// standing is what a dealer believes of a host.
type standing struct {
	limit float64 // bytes a second; 0 for none
	met   int     // the steps running in which it has met one
}

// NewDealer returns one that knows nothing of the hosts.
func NewDealer(site Site) *Dealer {
	return &Dealer{site: site, hosts: make([]standing, len(site.Hosts))}
}

// table is a deal in the making.
type table struct {
	places, homes []int     // by group
	works         []float64 // likewise
	pinned        []float64 // by place
	loads, rates  []float64 // likewise: all its work, and how much of that it passes in the links' time
	moves, most   int
}

// Next returns the deal to follow one under which the hosts made these reports, by place. The links sum pace bytes a second.
func (d *Dealer) Next(current Deal, reports []Report, pace float64) Deal {
	t, ok := d.lay(current, reports)
	if !ok || len(d.hosts) == 1 || pace <= 0 {
		return current
	}
	var work, longest float64
	for place, r := range reports {
		work += t.loads[place]
		if r.Limited {
			longest = max(longest, t.loads[place]/r.Rate)
		}
	}
	if max(work/pace, longest) < shortStep || slices.Max(t.works) == 0 {
		return current
	}
	sites := float64(d.site.Sites)
	passes := max(2*(sites-1)/sites, 1)
	for _, rate := range d.rates(reports, spare*passes*pace/float64(len(d.hosts))) {
		t.rates = append(t.rates, rate/passes*work/pace)
	}
	before := slices.Clone(t.places)
	t.bringHome(d.hosts)
	t.relieve(d.hosts)
	if slices.Equal(before, t.places) {
		return current
	}
	return d.site.Of(t.places, t.works, t.pinned)
}

// lay spreads the reports out. ok is false if they are not of the groups that the hosts had.
func (d *Dealer) lay(current Deal, reports []Report) (t *table, ok bool) {
	t = &table{places: d.site.Places(current), homes: d.site.Places(Deal{}), moves: len(current.Moves), most: d.site.mostMoves()}
	for _, r := range reports {
		t.pinned = append(t.pinned, r.Pinned)
	}
	t.loads = slices.Clone(t.pinned)
	taken := make([]int, len(reports))
	for _, place := range t.places {
		if taken[place] == len(reports[place].Dealt) {
			return nil, false
		}
		work := reports[place].Dealt[taken[place]]
		t.works, t.loads[place] = append(t.works, work), t.loads[place]+work
		taken[place]++
	}
	return t, true
}

// rates learns from a step's reports, and returns what each host is taken to carry. One that has met no limit carries at least ample.
func (d *Dealer) rates(reports []Report, ample float64) []float64 {
	for place, r := range reports {
		if h := &d.hosts[place]; h.met == 1 {
			d.wary = !r.Limited && (h.limit == 0 || r.Rate > gain*h.limit)
		}
	}
	for place, r := range reports {
		switch h := &d.hosts[place]; {
		case r.Limited && r.Rate > 0:
			h.met++
			if h.met > 1 || h.limit > 0 || !d.wary {
				h.limit = r.Rate
			}
			ample = max(ample, r.Rate) // the others have only had less to do
		case h.limit > 0:
			h.met, h.limit = 0, max(h.limit*recovery, r.Rate)
		default:
			h.met = 0
		}
	}
	rates := make([]float64, len(reports))
	for place, r := range reports {
		h := &d.hosts[place]
		if h.met == 0 && h.limit >= ample {
			h.limit = 0
		}
		rates[place] = cmp.Or(h.limit, max(ample, r.Rate))
		if r.Limited && r.Rate > 0 { // even one that is not yet believed is given no more
			rates[place] = r.Rate
		}
	}
	return rates
}

// takes returns how long a host would need with some more work.
func (t *table) takes(place int, more float64) float64 {
	return (t.loads[place] + more) / t.rates[place]
}

func (t *table) move(group, to int) {
	from := t.places[group]
	if from == t.homes[group] {
		t.moves++
	} else if to == t.homes[group] {
		t.moves--
	}
	t.loads[from] -= t.works[group]
	t.loads[to] += t.works[group]
	t.places[group] = to
}

// bringHome gives hosts their own groups back, as far as they have time for them.
func (t *table) bringHome(hosts []standing) {
	for group, home := range t.homes {
		if at := t.places[group]; at != home {
			free := hosts[home].limit == 0 && hosts[home].met == 0
			if free || t.takes(home, t.works[group]) <= max(aim, t.takes(at, 0)/gain) {
				t.move(group, home)
			}
		}
	}
}

// relieve takes groups from the hosts that would be late, the latest first.
func (t *table) relieve(hosts []standing) {
	var late []int
	for place, h := range hosts {
		if h.limit > 0 && t.takes(place, 0) > gain*aim {
			late = append(late, place)
		}
	}
	slices.SortStableFunc(late, func(a, b int) int { return cmp.Compare(t.takes(b, 0), t.takes(a, 0)) })
	for _, place := range late {
		trial := *t
		trial.places, trial.loads = slices.Clone(t.places), slices.Clone(t.loads)
		if gain*trial.shed(place) < t.takes(place, 0) {
			*t = trial
		}
	}
}

// shed gives a host's groups to whoever would finish them soonest, and returns how long it and they then take.
// It keeps its first groups. They are begun first, and so have the whole step to pass it.
func (t *table) shed(from int) (longest float64) {
	for group := len(t.places) - 1; group >= 0 && t.takes(from, 0) > aim; group-- {
		work := t.works[group]
		if t.places[group] != from || work == 0 || (t.moves >= t.most && from == t.homes[group]) {
			continue
		}
		to, soonest := from, t.takes(from, 0)
		for place := range t.loads {
			if at := t.takes(place, work); at < soonest {
				to, soonest = place, at
			}
		}
		if to != from {
			t.move(group, to)
			longest = max(longest, soonest)
		}
	}
	return max(longest, t.takes(from, 0))
}

package deal

import (
	"cmp"
	"math"
	"slices"
)

// A dealer counts time in units of what the links need for its site's work. A host that can pass its own work in that time holds nobody up,
// since leaders give its adding and forwarding to others. Only one that cannot gives groups up.
//
// A move is a bet that the host will be slow in the next step too. If another is instead, that one has more to do, and more peers.

const (
	// shortStep is in seconds. A step that takes less, on the links and at each host, says nothing of capacities and gains nothing by a move.
	shortStep = 0.1
	// A host gives up groups once it has been late in two steps running, or veryLate in one while no other's have moved.
	// Where most spells have lately been over by the next step, it takes fickleSteps.
	late, veryLate, fickleSteps = 1.1, 1.7, 4
	// Those are shares of the spells. One that was over so soon puts the share above seldomFickle, and three above mostlyFickle.
	seldomFickle, mostlyFickle = 0.2, 0.5
	// It keeps what it can pass in aim, as often as the mean host passes its own. Nothing moves either way for less than a factor of gain.
	aim, gain = 0.8, 1.25
	// One that has met no limit is taken to have spare times the rate that an even share needs.
	spare = 1.5
	// A limit that a step has not met again is raised by recovery, so that a host gets its groups back by degrees.
	// That is halved each time that the host has then met it after all, up to mostRelapses, and doubled once it has carried more than it could.
	recovery, mostRelapses = 0.25, 4
)

// Dealer deals one site's groups.
type Dealer struct {
	site   Site
	hosts  []standing // by place
	fickle float64    // how often a host that was late has not been in the next step, mostly of the last few

	movedFor float64 // the work of the last step after which a group moved
}

// standing is what a dealer believes of a host.
type standing struct {
	limit    float64 // bytes a second, since it has held the job up; otherwise 0
	met      float64 // the last that it has met
	ceiling  float64 // that, raised a little for each step since. A host that has not held the job up may be near it all the same
	limited  bool    // it met one in the last step
	lateFor  int     // the steps running in which it has been late
	relapses int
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
	var work, longest, fastest, limited, limits float64
	for place, r := range reports {
		work += t.loads[place]
		if r.Limited {
			longest, limited, limits = max(longest, t.loads[place]/r.Rate), limited+1, limits+r.Rate
		}
		fastest = max(fastest, r.Rate)
	}
	// A move may itself have made the steps short, and the groups must still come home.
	isShort := max(work/pace, longest) < shortStep && (t.moves == 0 || 2*work < d.movedFor)
	if isShort || slices.Max(t.works) == 0 {
		return current
	}
	sites := float64(d.site.Sites)
	passes := max(2*(sites-1)/sites, 1)
	// Hosts that have met no limit count alike. Any may only have had less to do, and by their own rates those that had more would get more.
	ample := spare * passes * pace / float64(len(d.hosts))
	if 2*limited > float64(len(d.hosts)) { // the rest are then likely to be much the same
		ample = limits / limited
	}
	ample = max(ample, fastest)
	relieved := make([]bool, len(d.hosts))
	for group, home := range t.homes {
		relieved[home] = relieved[home] || t.places[group] != home
	}
	for place, r := range reports {
		if !r.Limited && !relieved[place] { // it has passed all its own groups
			d.hosts[place].limit, d.hosts[place].relapses = 0, 0
		}
		rate := d.learn(&d.hosts[place], r, t.loads[place]/r.Rate*pace/work, ample, t.moves == 0)
		t.rates = append(t.rates, rate/passes*work/pace)
	}
	before := slices.Clone(t.places)
	t.bringHome(d.hosts)
	t.relieve(d.hosts)
	if slices.Equal(before, t.places) {
		return current
	}
	d.movedFor = work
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

// learn takes in a host's report, by which its own work took so long, and returns what it is taken to carry.
// One that has met no limit carries ample.
func (d *Dealer) learn(h *standing, r Report, took, ample float64, unmoved bool) (rate float64) {
	onTrial := h.lateFor > 0 && h.limit == 0
	h.lateFor++
	if !r.Limited || took <= late {
		h.lateFor = 0
	}
	if onTrial {
		d.fickle += (float64(1-min(h.lateFor, 1)) - d.fickle) / 4
	}
	needed := 2
	if d.fickle > mostlyFickle {
		needed = fickleSteps
	} else if took > veryLate && unmoved && d.fickle < seldomFickle {
		needed = 1
	}
	switch {
	case r.Limited && h.limit > 0:
		if !h.limited {
			h.relapses = min(h.relapses+1, mostRelapses)
		}
		h.limit = r.Rate
	case h.lateFor >= needed:
		h.limit = r.Rate
	case h.limit > 0:
		if r.Rate > gain*h.met {
			h.relapses = -1
		}
		h.limit = max(h.limit*(1+math.Ldexp(recovery, -h.relapses)), r.Rate)
	}
	h.limited = r.Limited
	if r.Limited {
		h.met, h.ceiling = r.Rate, r.Rate
		return r.Rate
	}
	if h.ceiling > 0 {
		h.ceiling = min(max(h.ceiling*(1+recovery/4), r.Rate), ample)
	}
	return cmp.Or(h.limit, h.ceiling, ample)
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
	had := slices.Clone(t.loads)
	for group, home := range t.homes {
		at := t.places[group]
		if at == home {
			continue
		}
		allowed := max(aim, t.takes(at, 0)/gain)
		idle := gain*had[home]/t.rates[home] <= allowed
		if hosts[at].limited { // the bet is lost, and a group needs no gain to go home
			allowed, idle = t.takes(at, -t.works[group]), true
		}
		if hosts[home].limit == 0 || (idle && t.takes(home, t.works[group]) <= allowed) {
			t.move(group, home)
		}
	}
}

// relieve takes groups from the hosts that would be late, the latest first.
func (t *table) relieve(hosts []standing) {
	var slow []int
	for place, h := range hosts {
		if h.limit > 0 && t.takes(place, 0) > gain*gain*aim {
			slow = append(slow, place)
		}
	}
	slices.SortStableFunc(slow, func(a, b int) int { return cmp.Compare(t.takes(b, 0), t.takes(a, 0)) })
	for _, place := range slow {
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

package ways

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A way can lose all that it is given while every relay on it says that it is well: the far
// one may be cut off from the peer, or damage frames. So the ends judge a way by what it delivers.
//
//  1. A scout follows now and then what is posted, and any flight that has failed.
//  2. If it goes unanswered, the host searches: it sends scouts by every way in turn.
//  3. A way is lost when the peer has missed its scout and answered one that left no earlier.
//     So a peer that is dead or paused costs no way its good name.
//  4. Nothing but scouts takes a lost way, until they are answered.
//  5. A way that passes scouts, and loses much else, is lost for a set time: see strike.go.
//
// Every scout also answers the last few from its peer. So when both directions
// have failed, each end finds its own, and the two need not be lucky at once.

const (
	// scoutEvery is how long a way that is in use goes unchecked.
	scoutEvery = 500 * time.Millisecond
	// Searches, and the checks of lost ways, send up to scoutBatch at once:
	// every eagerGap for the first eagerTime, and then every calmGap.
	scoutBatch = 8
	eagerGap   = 100 * time.Millisecond
	eagerTime  = 3 * time.Second
	calmGap    = time.Second
	// For each scout, its share of the path must have had time for scoutWorth bytes, which holds them to a fiftieth of it.
	scoutWorth   = 25e3
	slowestScout = 2500 * time.Millisecond
	// neededTime is how long after its last use the ways to a peer are still looked after.
	neededTime = 5 * time.Second
	// After so many scoutEvery, a search for a host that is running asks for ways that do not exist yet.
	// So, later, does one for any host, but that attaches to more relays only if it has no more than fewWays.
	despairAfter = 8
	fewWays      = 4

	// While another way works, a lost one must pass clearAfter scouts in a row. A relay that damages every frame may well spare one.
	clearAfter = 3

	maxSightings = 12
	// A scout's number ends with its trial's place in the list.
	trialBits = 10
	maxTrials = 1 << trialBits
)

// Way is all that a source can choose of a frame's journey.
type Way struct {
	Path  *Path
	Relay *access.Relay
	Turn  uint8 // see wire.Frame.Turn
}

// trial is what scouts have shown of one way.
type trial struct {
	Way
	place       int
	first, last uint64    // the numbers of the oldest scout that is unanswered, or 0; and of the newest
	since, sent time.Time // when those left
	lost        bool
	inRow       int // scouts that have been answered, with none missed
	conduct
}

// Record is what is known of the ways to one peer.
type Record struct {
	scouts *Scouts
	atlas  *Atlas
	host   mesh.Host

	trials []*trial
	byWay  map[Way]*trial
	lost   int
	count  uint64    // of all the scouts sent
	refuge Way       // the last that was proven
	proven time.Time // when the newest scout that has been answered left

	gaveUp time.Time // see Despair
	struck time.Time // the latest of any trial's

	listed    bool // in Scouts.listed
	needed    time.Time
	answered  time.Time
	searchAt  time.Time // unless an answer comes first; zero if none is awaited
	found     time.Time // when the last search ended
	batchAt   time.Time
	cursor    int       // scouts of this search
	running   time.Time // when the table last gave reason to think that the peer is
	despaired time.Time // when it last asked for new ways

	// The other direction.
	sender    uint64 // the incarnation that sent them
	sightings []uint64
}

// AnyLost reports whether some way is.
func (s *Record) AnyLost() bool { return s.lost > 0 }

// Answered returns when a scout last was.
func (s *Record) Answered() time.Time { return s.answered }

// IsLost reports whether nothing but scouts should take a way.
func (s *Record) IsLost(w Way) bool { return s.lost > 0 && s.byWay[w] != nil && s.byWay[w].lost }

// OnlyLate reports whether all that is against a way may be a slow link's queue.
func (s *Record) OnlyLate(now time.Time, w Way) bool {
	const longestQueue = 15 * time.Second
	tr := s.byWay[w]
	return tr == nil || (!now.Before(tr.suspendedUntil) && (tr.first == 0 || now.Sub(tr.since) < longestQueue))
}

func (s *Record) setLost(tr *trial, lost bool) {
	switch {
	case lost && !tr.lost:
		s.lost++
	case tr.lost && !lost:
		s.lost--
	}
	tr.lost = lost
}

func (s *Record) trial(w Way) *trial {
	if tr := s.byWay[w]; tr != nil {
		return tr
	}
	if s.byWay == nil || len(s.trials) == maxTrials {
		s.trials, s.byWay, s.lost = nil, make(map[Way]*trial), 0
	}
	tr := &trial{Way: w, place: len(s.trials)}
	s.trials, s.byWay[w] = append(s.trials, tr), tr
	return tr
}

// scoutTime returns the least time between two scouts along a path.
func (p *Path) scoutTime() time.Duration {
	return max(min(Seconds(scoutWorth/p.Share), slowestScout), Seconds(LeastWorth/p.Share))
}

func (p *Path) scoutEvery() time.Duration { return max(scoutEvery, 2*p.scoutTime()) }

// Posted checks the way that something has taken which nobody acknowledges.
func (s *Record) Posted(now time.Time, w Way) {
	s.need(now)
	if s.searchAt.IsZero() && now.Sub(s.answered) >= w.Path.scoutEvery() {
		s.check(now, w)
	}
}

// Failed checks the way of a flight that has bounced or timed out.
func (s *Record) Failed(now time.Time, w Way) {
	s.need(now)
	if tr := s.byWay[w]; tr == nil || now.Sub(tr.sent) >= w.Path.scoutEvery() {
		s.check(now, w)
	}
}

func (s *Record) need(now time.Time) {
	s.needed = now
	if !s.listed {
		s.listed = true
		s.scouts.listed = append(s.scouts.listed, s)
	}
}

func (s *Record) check(now time.Time, w Way) {
	s.scout(now, w, 0)
	if s.searchAt.IsZero() {
		s.searchAt, s.cursor = now.Add(w.Path.Timeout(wire.Control, 0)), 0
		s.despaired = s.searchAt
		s.scouts.carrier.TickBy(s.searchAt)
	}
}

func (s *Record) scout(now time.Time, w Way, flags wire.Flags) {
	tr := s.trial(w)
	s.count++
	tr.last, tr.sent = s.count<<trialBits|uint64(tr.place), now
	if tr.first == 0 {
		tr.first, tr.since = tr.last, now
	}
	s.sendSightings(now, w, flags, tr.last)
}

// sendSightings sends a scout, or with the number 0 only an answer.
func (s *Record) sendSightings(now time.Time, w Way, flags wire.Flags, number uint64) {
	s.scouts.carrier.SendScout(now, s.host, w, flags, Scout{number, s.sender, s.sightings})
}

// Take hears a scout from one of the peer's incarnations.
// It needs no session, since hellos need a way too. An old process's scout can only waste an answer,
// and a forged one mislead the choice of ways, as a forged table can.
func (s *Record) Take(now time.Time, from uint64, scout Scout) {
	if scout.To == s.scouts.incarnation {
		for _, number := range scout.Sightings {
			s.sighted(now, number)
		}
		s.judge(now)
	}
	if scout.Number == 0 {
		return
	}
	if from != s.sender {
		s.sender, s.sightings = from, s.sightings[:0]
	}
	s.sightings = append(slices.Delete(s.sightings, 0, max(len(s.sightings)+1-maxSightings, 0)), scout.Number)
	if w := s.ToPost(now); w.Relay != nil {
		s.sendSightings(now, w, 0, 0)
		s.Posted(now, w)
	}
}

// sighted hears that the peer has seen a scout.
func (s *Record) sighted(now time.Time, number uint64) {
	place := int(number % maxTrials)
	if place >= len(s.trials) {
		return
	}
	tr := s.trials[place]
	if tr.first == 0 || number < tr.first || number > tr.last {
		return
	}
	left := tr.since
	if number == tr.last {
		left = tr.sent
	}
	if left.After(s.proven) {
		s.proven = left
	}
	if s.cursor > 0 {
		s.found, s.batchAt = now, now
	}
	tr.arrived++
	tr.inRow++
	if number != tr.first {
		tr.inRow = 1
		s.strike(now, tr)
	}
	searched := s.cursor > 0
	tr.first, s.answered, s.searchAt, s.cursor = 0, now, time.Time{}, 0
	if now.Before(tr.suspendedUntil) {
		return
	}
	if tr.lost && !searched && tr.inRow < clearAfter {
		s.scout(now, tr.Way, 0)
		return
	}
	// Of several that work, the first to answer is likely the shortest.
	if searched || s.refuge.Relay == nil || s.IsLost(s.refuge) || !s.atlas.exists(s.refuge) {
		s.refuge = tr.Way
	}
	if tr.lost {
		s.scouts.carrier.WayCleared()
	}
	s.setLost(tr, false)
}

// judge finds the ways that are lost, and sends again what has gone by them.
func (s *Record) judge(now time.Time) {
	for _, tr := range s.trials {
		missed := !tr.lost && tr.first != 0 && !tr.since.After(s.proven)
		if missed && now.Sub(tr.since) >= tr.Path.Timeout(wire.Control, 0) {
			s.setLost(tr, true)
			s.scouts.carrier.WayLost()
		}
	}
}

// exists reports whether the relays say that a way works.
func (a *Atlas) exists(w Way) bool {
	sites := w.Path.Sites
	return w.Relay.Alive() && (len(sites) == 1 || w.Relay.Lane(sites[1]).Up) &&
		(w.Path == a.routes[sites[len(sites)-1]].Shortest || a.Working(sites))
}

// Tick does what is due. While excused, as after a pause, no silence is held against a way.
func (c *Scouts) Tick(now time.Time, excused bool) {
	c.listed = slices.DeleteFunc(c.listed, func(s *Record) bool {
		if now.Sub(s.needed) > neededTime {
			s.listed, s.searchAt, s.cursor = false, time.Time{}, 0
			return true
		}
		if excused {
			return false
		}
		s.judge(now)
		switch {
		case !s.searchAt.IsZero() && !now.Before(s.searchAt):
			s.search(now)
		case !s.searchAt.IsZero():
			s.scouts.carrier.TickBy(s.searchAt)
		case s.lost > 0:
			s.recheck(now)
		}
		return false
	})
}

// batch returns how many scouts may go now, in a series that began at the given time.
func (s *Record) batch(now time.Time, began time.Time) (count int) {
	shortest := s.atlas.Route(now, s.host.Site).Shortest
	if shortest == nil {
		return 0
	}
	if !now.Before(s.batchAt) {
		gap, each := calmGap, max(shortest.scoutTime(), 1)
		if now.Sub(began) < eagerTime {
			gap = eagerGap
		}
		gap = max(gap, each)
		s.batchAt, count = now.Add(gap), int(min(gap/each, scoutBatch))
	}
	s.scouts.carrier.TickBy(s.batchAt)
	return count
}

// search sends scouts by the next few of all the ways.
func (s *Record) search(now time.Time) {
	if row := s.atlas.access.Table[s.host.Site]; row.Age >= mesh.RowLife || row.Hosts.Has(s.host.ID) || s.atlas.mayBeSplit(now, s.host.Site) {
		if now.Sub(s.running) >= neededTime { // it may have only just started
			s.despaired = now
		}
		s.running = now
	}
	count, running := s.batch(now, s.searchAt), now.Sub(s.running) < access.HostLife
	if count == 0 {
		return
	}
	if !running && now.Sub(s.searchAt) >= eagerTime {
		count = min(count, 2)
	}
	ways := s.atlas.everyWay(now, s.host.Site)
	for range min(count, len(ways)) {
		place, round := s.cursor%len(ways), s.cursor/len(ways)
		w := ways[place]
		if round > 0 && len(w.Path.Sites) > 2 {
			w.Turn = uint8((round + place) % wire.Turns)
		}
		var flags wire.Flags
		every := despairAfter * w.Path.scoutEvery()
		if !running { // unless its site has split, and the table has the row of the other part
			every *= 4
		}
		if now.Sub(s.despaired) >= every {
			// The peer may be doing the same, and would undo each lucky change if it kept in step.
			flags, s.despaired = wire.Elsewhere, now.Add(time.Duration(s.scouts.rand.Int64N(int64(every/2))))
			if running || len(ways) <= fewWays {
				s.atlas.access.Doubt(now)
			}
		}
		s.cursor++
		s.scout(now, w, flags)
	}
}

// mayBeSplit reports whether a site's row may be that of one part, while this host has too few lanes to be sure of one to each.
func (a *Atlas) mayBeSplit(now time.Time, to mesh.Site) bool {
	r := a.Route(now, to)
	return r.Shortest != nil && len(a.access.Table[to].Relays) < r.mostRelays && 4*len(a.access.Firsts(r.Shortest.Sites)) <= 3*r.mostRelays
}

// everyWay lists the ways to a site, those that would be used sooner first.
func (a *Atlas) everyWay(now time.Time, to mesh.Site) (ways []Way) {
	r := a.Route(now, to)
	paths := slices.Concat([]*Path{r.Shortest}, r.Detours)
	for i, sites := 1, r.Shortest.Sites; i < len(sites); i++ {
		others := func(x, y mesh.Site) bool { return (x != sites[i-1] || y != sites[i]) && a.access.LinkUp(x, y) }
		if round := a.access.Table.Shortest(sites[0], to, others); round != nil {
			paths = append(paths, a.pathOf(r, round))
		}
	}
	for i, p := range paths {
		if slices.Contains(paths[:i], p) {
			continue
		}
		for _, relay := range a.access.Firsts(p.Sites) {
			ways = append(ways, Way{Path: p, Relay: relay})
		}
	}
	return ways
}

// recheck scouts the lost ways: all of them soon after a search, which may have
// ended only because an outage did, and then those that have waited longest.
func (s *Record) recheck(now time.Time) {
	count := s.batch(now, s.found)
	if count == 0 {
		return
	}
	due := slices.DeleteFunc(slices.Clone(s.trials), func(tr *trial) bool {
		fresh := !tr.sent.Before(s.found) && now.Sub(tr.sent) < calmGap
		return !tr.lost || tr.Turn != 0 || fresh || now.Before(tr.suspendedUntil) || !s.atlas.exists(tr.Way)
	})
	slices.SortStableFunc(due, func(a, b *trial) int { return a.sent.Compare(b.sent) })
	for _, tr := range due[:min(count, len(due))] {
		s.scout(now, tr.Way, 0)
	}
}

// Open returns the relay that should take a frame for a peer along a path, and whether it has
// room; nil if all are lost or among those to avoid.
func (s *Record) Open(along *Path, class wire.Class, avoid []*access.Relay) (*access.Relay, bool) {
	if s.lost == 0 && len(avoid) == 0 {
		return s.atlas.access.First(along.Sites, class, nil)
	}
	return s.atlas.access.First(along.Sites, class, func(r *access.Relay) bool {
		return slices.Contains(avoid, r) || s.IsLost(Way{Path: along, Relay: r})
	})
}

// Surest returns the way to a peer that is likeliest to deliver, and whether its relay has room. r must have a shortest path.
func (s *Record) Surest(r *Route, class wire.Class) (Way, bool) {
	if relay, room := s.Open(r.Shortest, class, nil); relay != nil {
		return Way{Path: r.Shortest, Relay: relay}, room
	}
	w := s.refuge
	if w.Relay == nil || s.IsLost(w) || !s.atlas.exists(w) {
		relay, room := s.atlas.access.First(r.Shortest.Sites, class, nil)
		return Way{Path: r.Shortest, Relay: relay}, room
	}
	w.Path = s.atlas.pathOf(r, w.Path.Sites) // the route may have forgotten it
	relay, room := s.atlas.access.First(w.Path.Sites, class, func(other *access.Relay) bool { return other != w.Relay })
	w.Relay = relay
	return w, room
}

// ToPost has a nil relay if there is none.
func (s *Record) ToPost(now time.Time) (w Way) {
	if r := s.atlas.Route(now, s.host.Site); r.Shortest != nil {
		w, _ = s.Surest(r, wire.Control)
	}
	return w
}

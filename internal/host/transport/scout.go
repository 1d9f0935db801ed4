package transport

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

// way is all that a source can choose of a frame's journey.
type way struct {
	path  *path
	relay *access.Relay
	turn  uint8 // see wire.Frame.Turn
}

// trial is what scouts have shown of one way.
type trial struct {
	way
	place       int
	first, last uint64    // the numbers of the oldest scout that is unanswered, or 0; and of the newest
	since, sent time.Time // when those left
	lost        bool
	inRow       int // scouts that have been answered, with none missed
	conduct
}

// scouting is what is known of the ways to one peer.
type scouting struct {
	trials []*trial
	byWay  map[way]*trial
	lost   int
	count  uint64    // of all the scouts sent
	refuge way       // the last that was proven
	proven time.Time // when the newest scout that has been answered left

	gaveUp time.Time // see despairOf
	struck time.Time // the latest of any trial's

	listed    bool // in Transport.scouted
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

func (s *scouting) isLost(w way) bool { return s.lost > 0 && s.byWay[w] != nil && s.byWay[w].lost }

// onlyLate reports whether all that is against a way may be a slow link's queue.
func (s *scouting) onlyLate(now time.Time, w way) bool {
	const longestQueue = 15 * time.Second
	tr := s.byWay[w]
	return tr == nil || (!now.Before(tr.suspendedUntil) && (tr.first == 0 || now.Sub(tr.since) < longestQueue))
}

func (s *scouting) setLost(tr *trial, lost bool) {
	switch {
	case lost && !tr.lost:
		s.lost++
	case tr.lost && !lost:
		s.lost--
	}
	tr.lost = lost
}

func (s *scouting) trial(w way) *trial {
	if tr := s.byWay[w]; tr != nil {
		return tr
	}
	if s.byWay == nil || len(s.trials) == maxTrials {
		s.trials, s.byWay, s.lost = nil, make(map[way]*trial), 0
	}
	tr := &trial{way: w, place: len(s.trials)}
	s.trials, s.byWay[w] = append(s.trials, tr), tr
	return tr
}

// scoutTime returns the least time between two scouts along a path.
func (p *path) scoutTime() time.Duration {
	return max(min(seconds(scoutWorth/p.share), slowestScout), seconds(leastWorth/p.share))
}

func (p *path) scoutEvery() time.Duration { return max(scoutEvery, 2*p.scoutTime()) }

// posted checks the way that something has taken which nobody acknowledges.
func (t *Transport) posted(now time.Time, p *peer, w way) {
	t.need(now, p)
	if p.ways.searchAt.IsZero() && now.Sub(p.ways.answered) >= w.path.scoutEvery() {
		t.check(now, p, w)
	}
}

// failed checks the way of a flight that has bounced or timed out.
func (t *Transport) failed(now time.Time, f *flight) {
	p := f.message.peer
	t.need(now, p)
	if tr := p.ways.byWay[f.way]; tr == nil || now.Sub(tr.sent) >= f.path.scoutEvery() {
		t.check(now, p, f.way)
	}
}

func (t *Transport) need(now time.Time, p *peer) {
	p.ways.needed = now
	if !p.ways.listed {
		p.ways.listed = true
		t.scouted = append(t.scouted, p)
	}
}

func (t *Transport) check(now time.Time, p *peer, w way) {
	t.scout(now, p, w, 0)
	if s := &p.ways; s.searchAt.IsZero() {
		s.searchAt, s.cursor = now.Add(w.path.timeout(wire.Control, 0)), 0
		s.despaired = s.searchAt
		t.TickBy(s.searchAt)
	}
}

func (t *Transport) scout(now time.Time, p *peer, w way, flags wire.Flags) {
	tr := p.ways.trial(w)
	p.ways.count++
	tr.last, tr.sent = p.ways.count<<trialBits|uint64(tr.place), now
	if tr.first == 0 {
		tr.first, tr.since = tr.last, now
	}
	t.sendSightings(now, p, w, flags, tr.last)
}

// sendSightings sends a scout, or with the number 0 only an answer.
func (t *Transport) sendSightings(now time.Time, p *peer, w way, flags wire.Flags, number uint64) {
	w.relay.Send(now, wire.Clear(
		wire.Header{Flags: flags | wire.Turn(w.turn), Source: t.cfg.Self.ID, Dest: p.host.ID, Route: w.path.sites},
		wire.Packet{From: t.incarnation, To: p.ways.sender, Number: number, Type: uint8(typeScout),
			Payload: wire.Append(nil, p.protocol, p.ways.sightings)}))
}

// takeScout needs no session, since hellos need a way too. An old process's scout can only waste an answer,
// and a forged one mislead the choice of ways, as a forged table can.
func (t *Transport) takeScout(now time.Time, p *peer, pkt wire.Packet) Verdict {
	sightings, err := wire.Decode[[]uint64](pkt.Payload)
	if err != nil {
		return Invalid
	}
	s := &p.ways
	if pkt.To == t.incarnation {
		for _, number := range sightings {
			t.sighted(now, p, number)
		}
		t.judge(now, s)
	}
	if pkt.Number == 0 {
		return Used
	}
	if pkt.From != s.sender {
		s.sender, s.sightings = pkt.From, s.sightings[:0]
	}
	s.sightings = append(slices.Delete(s.sightings, 0, max(len(s.sightings)+1-maxSightings, 0)), pkt.Number)
	if w := t.wayToPost(now, p); w.relay != nil {
		t.sendSightings(now, p, w, 0, 0)
		t.posted(now, p, w)
	}
	return Used
}

// sighted hears that the peer has seen a scout.
func (t *Transport) sighted(now time.Time, p *peer, number uint64) {
	s, place := &p.ways, int(number%maxTrials)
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
		t.strike(now, p, tr)
	}
	searched := s.cursor > 0
	tr.first, s.answered, s.searchAt, s.cursor = 0, now, time.Time{}, 0
	if now.Before(tr.suspendedUntil) {
		return
	}
	if tr.lost && !searched && tr.inRow < clearAfter {
		t.scout(now, p, tr.way, 0)
		return
	}
	// Of several that work, the first to answer is likely the shortest.
	if searched || s.refuge.relay == nil || s.isLost(s.refuge) || !t.exists(s.refuge) {
		s.refuge = tr.way
	}
	t.dirty = t.dirty || tr.lost
	s.setLost(tr, false)
}

// judge finds the ways that are lost, and sends again what has gone by them.
func (t *Transport) judge(now time.Time, s *scouting) {
	for _, tr := range s.trials {
		missed := !tr.lost && tr.first != 0 && !tr.since.After(s.proven)
		if missed && now.Sub(tr.since) >= tr.path.timeout(wire.Control, 0) {
			s.setLost(tr, true)
			t.stale = true
		}
	}
}

// exists reports whether the relays say that a way works.
func (t *Transport) exists(w way) bool {
	sites := w.path.sites
	return w.relay.Alive() && (len(sites) == 1 || w.relay.Lane(sites[1]).Up) &&
		(w.path == t.routes[sites[len(sites)-1]].shortest || t.working(sites))
}

func (t *Transport) tickScouts(now time.Time) {
	t.scouted = slices.DeleteFunc(t.scouted, func(p *peer) bool {
		s := &p.ways
		if now.Sub(s.needed) > neededTime {
			s.listed, s.searchAt, s.cursor = false, time.Time{}, 0
			return true
		}
		if now.Before(t.graceUntil) {
			return false
		}
		t.judge(now, s)
		switch {
		case !s.searchAt.IsZero() && !now.Before(s.searchAt):
			t.search(now, p)
		case !s.searchAt.IsZero():
			t.TickBy(s.searchAt)
		case s.lost > 0:
			t.recheck(now, p)
		}
		return false
	})
}

// batch returns how many scouts may go now, in a series that began at the given time.
func (t *Transport) batch(now time.Time, p *peer, began time.Time) (count int) {
	s, shortest := &p.ways, t.route(now, p.host.Site).shortest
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
	t.TickBy(s.batchAt)
	return count
}

// search sends scouts by the next few of all the ways.
func (t *Transport) search(now time.Time, p *peer) {
	s := &p.ways
	if row := t.Access.Table[p.host.Site]; row.Age >= mesh.RowLife || row.Hosts.Has(p.host.ID) || t.mayBeSplit(now, p.host.Site) {
		if now.Sub(s.running) >= neededTime { // it may have only just started
			s.despaired = now
		}
		s.running = now
	}
	count, running := t.batch(now, p, s.searchAt), now.Sub(s.running) < access.HostLife
	if count == 0 {
		return
	}
	if !running && now.Sub(s.searchAt) >= eagerTime {
		count = min(count, 2)
	}
	ways := t.everyWay(now, p.host.Site)
	for range min(count, len(ways)) {
		place, round := s.cursor%len(ways), s.cursor/len(ways)
		w := ways[place]
		if round > 0 && len(w.path.sites) > 2 {
			w.turn = uint8((round + place) % wire.Turns)
		}
		var flags wire.Flags
		every := despairAfter * w.path.scoutEvery()
		if !running { // unless its site has split, and the table has the row of the other part
			every *= 4
		}
		if now.Sub(s.despaired) >= every {
			// The peer may be doing the same, and would undo each lucky change if it kept in step.
			flags, s.despaired = wire.Elsewhere, now.Add(time.Duration(t.cfg.Rand.Int64N(int64(every/2))))
			if running || len(ways) <= fewWays {
				t.Access.Doubt(now)
			}
		}
		s.cursor++
		t.scout(now, p, w, flags)
	}
}

// mayBeSplit reports whether a site's row may be that of one part, while this host has too few lanes to be sure of one to each.
func (t *Transport) mayBeSplit(now time.Time, to mesh.Site) bool {
	r := t.route(now, to)
	return r.shortest != nil && len(t.Access.Table[to].Relays) < r.mostRelays && 4*len(t.Access.Firsts(r.shortest.sites)) <= 3*r.mostRelays
}

// everyWay lists the ways to a site, those that would be used sooner first.
func (t *Transport) everyWay(now time.Time, to mesh.Site) (ways []way) {
	r := t.route(now, to)
	paths := slices.Concat([]*path{r.shortest}, r.detours)
	for i, sites := 1, r.shortest.sites; i < len(sites); i++ {
		others := func(a, b mesh.Site) bool { return (a != sites[i-1] || b != sites[i]) && t.Access.LinkUp(a, b) }
		if round := t.Access.Table.Shortest(sites[0], to, others); round != nil {
			paths = append(paths, t.path(r, round))
		}
	}
	for i, p := range paths {
		if slices.Contains(paths[:i], p) {
			continue
		}
		for _, relay := range t.Access.Firsts(p.sites) {
			ways = append(ways, way{path: p, relay: relay})
		}
	}
	return ways
}

// recheck scouts the lost ways: all of them soon after a search, which may have
// ended only because an outage did, and then those that have waited longest.
func (t *Transport) recheck(now time.Time, p *peer) {
	s := &p.ways
	count := t.batch(now, p, s.found)
	if count == 0 {
		return
	}
	due := slices.DeleteFunc(slices.Clone(s.trials), func(tr *trial) bool {
		fresh := !tr.sent.Before(s.found) && now.Sub(tr.sent) < calmGap
		return !tr.lost || tr.turn != 0 || fresh || now.Before(tr.suspendedUntil) || !t.exists(tr.way)
	})
	slices.SortStableFunc(due, func(a, b *trial) int { return a.sent.Compare(b.sent) })
	for _, tr := range due[:min(count, len(due))] {
		t.scout(now, p, tr.way, 0)
	}
}

// open returns the relay that should take a frame for a peer along a path, and whether it has
// room; nil if all are lost or among those to avoid.
func (t *Transport) open(p *peer, along *path, class wire.Class, avoid []*access.Relay) (*access.Relay, bool) {
	if p.ways.lost == 0 && len(avoid) == 0 {
		return t.Access.First(along.sites, class, nil)
	}
	return t.Access.First(along.sites, class, func(r *access.Relay) bool {
		return slices.Contains(avoid, r) || p.ways.isLost(way{path: along, relay: r})
	})
}

// surest returns the way to a peer that is likeliest to deliver, and whether its relay has room. r must have a shortest path.
func (t *Transport) surest(p *peer, r *route, class wire.Class) (way, bool) {
	if relay, room := t.open(p, r.shortest, class, nil); relay != nil {
		return way{path: r.shortest, relay: relay}, room
	}
	w := p.ways.refuge
	if w.relay == nil || p.ways.isLost(w) || !t.exists(w) {
		relay, room := t.Access.First(r.shortest.sites, class, nil)
		return way{path: r.shortest, relay: relay}, room
	}
	w.path = t.path(r, w.path.sites) // the route may have forgotten it
	relay, room := t.Access.First(w.path.sites, class, func(other *access.Relay) bool { return other != w.relay })
	w.relay = relay
	return w, room
}

// wayToPost has a nil relay if there is none.
func (t *Transport) wayToPost(now time.Time, p *peer) (w way) {
	if r := t.route(now, p.host.Site); r.shortest != nil {
		w, _ = t.surest(p, r, wire.Control)
	}
	return w
}

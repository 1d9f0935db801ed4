package transport

import (
	"time"

	"github.com/braid-net/braid/internal/proto/wire"
)

// Scouts are small, and a few answers clear a way. One that loses only long frames, or only most frames, gets strikes
// instead: for what it loses while the peer is answering. Enough of them suspend it, whatever scouts then find.

const (
	// A way gets at most one strike in each scoutEvery, so that an outage or a pause gives it only a few.
	maxStrikes = 5
	// They are forgotten after strikeLife times that.
	strikeLife = 20
	// They suspend it only if it has lost one in poorShare of what it was given meanwhile.
	poorShare = 5
	// Each suspension is twice as long as the last, if the way has had strikes ever since.
	firstSuspension = 10 * time.Second
	mostSuspension  = 160 * time.Second
)

// conduct is a way's record of strikes.
type conduct struct {
	strikes         int
	struck          time.Time
	missed, arrived int // since the first
	suspension      time.Duration
	suspendedUntil  time.Time
}

func (c *conduct) poor() bool { return poorShare*c.missed >= c.missed+c.arrived }

// strike notes that a way has lost something.
func (t *Transport) strike(now time.Time, p *peer, tr *trial) {
	every := tr.path.scoutEvery()
	if now.Before(tr.suspendedUntil) {
		return
	}
	if now.Sub(tr.struck) > strikeLife*every {
		tr.conduct = conduct{}
	}
	tr.missed++
	if now.Sub(tr.struck) < every {
		return
	}
	tr.strikes, tr.struck, p.ways.struck = tr.strikes+1, now, now
	if tr.strikes < maxStrikes {
		if p.ways.failsAtEveryTurn(now, tr.way) {
			t.despair(now, p, tr.way)
		}
		return
	}
	if !tr.poor() {
		tr.conduct = conduct{}
		return
	}
	length := min(max(2*tr.suspension, firstSuspension), mostSuspension)
	tr.conduct = conduct{strikes: maxStrikes / 2, struck: now.Add(length), suspension: length, suspendedUntil: now.Add(length)}
	p.ways.struck = tr.struck
	p.ways.setLost(tr, true)
	t.stale = true
	t.findRefuge(now, p, tr)
}

// failsAtEveryTurn reports whether the ways that differ from w only in their turn have enough strikes between them.
// The fault is then in what they share, and each would take long to be suspended by its own.
func (s *scouting) failsAtEveryTurn(now time.Time, w way) bool {
	const leastTurns = 3
	turns, strikes := 0, 0
	for w.turn = 0; w.turn < wire.Turns; w.turn++ {
		if tr := s.byWay[w]; tr != nil && tr.strikes > 0 && tr.poor() && now.Sub(tr.struck) <= strikeLife*w.path.scoutEvery() {
			turns, strikes = turns+1, strikes+tr.strikes
		}
	}
	return turns >= leastTurns && strikes >= maxStrikes
}

// arrived notes a flight's acknowledgement. A late one shows that it was not lost after all.
func (s *scouting) arrived(now time.Time, f *flight) {
	if now.Sub(s.struck) > strikeLife*f.path.scoutEvery() {
		return
	}
	if tr := s.byWay[f.way]; tr != nil {
		tr.arrived++
		if f.struck {
			tr.missed--
		}
	}
}

// findRefuge follows a suspension, which may have left no relay for the shortest path. The fault may be at
// a third site or at a lane's far end, and nothing tells which, so the remedy is drawn by lot.
func (t *Transport) findRefuge(now time.Time, p *peer, suspended *trial) {
	s, r := &p.ways, t.route(now, p.host.Site)
	if r.shortest == nil {
		return
	}
	if relay, _ := t.open(p, r.shortest, wire.Control, nil); relay != nil {
		return
	}
	var others []way
	for _, w := range t.everyWay(now, r.to) {
		for ; w.turn == 0 || (len(w.path.sites) > 2 && w.turn < wire.Turns); w.turn++ {
			if !s.isLost(w) {
				others = append(others, w)
			}
		}
	}
	if len(others) > 0 && t.cfg.Rand.IntN(2) == 0 {
		s.refuge = others[t.cfg.Rand.IntN(len(others))]
		return
	}
	t.scout(now, p, suspended.way, wire.Elsewhere)
	t.Access.Doubt(now)
	for _, tr := range s.trials { // some now lead to other relays
		if now.Before(tr.suspendedUntil) {
			tr.conduct = conduct{}
			s.setLost(tr, false)
		}
	}
}

// despairOf asks for new ways if a message has failed by many, each too seldom to be suspended.
func (t *Transport) despairOf(now time.Time, f *flight) {
	const hopelessAfter = 2 * desperateAfter
	if f.message.failures >= hopelessAfter {
		t.despair(now, f.message.peer, f.way)
	}
}

func (t *Transport) despair(now time.Time, p *peer, w way) {
	if now.Sub(p.ways.gaveUp) >= despairAfter*w.path.scoutEvery() {
		p.ways.gaveUp = now
		t.scout(now, p, w, wire.Elsewhere)
		t.Access.Doubt(now)
	}
}

package ways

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
func (s *Record) strike(now time.Time, tr *trial) {
	every := tr.Path.scoutEvery()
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
	tr.strikes, tr.struck, s.struck = tr.strikes+1, now, now
	if tr.strikes < maxStrikes {
		if s.failsAtEveryTurn(now, tr.Way) {
			s.Despair(now, tr.Way)
		}
		return
	}
	if !tr.poor() {
		tr.conduct = conduct{}
		return
	}
	length := min(max(2*tr.suspension, firstSuspension), mostSuspension)
	tr.conduct = conduct{strikes: maxStrikes / 2, struck: now.Add(length), suspension: length, suspendedUntil: now.Add(length)}
	s.struck = tr.struck
	s.setLost(tr, true)
	s.scouts.carrier.WayLost()
	s.findRefuge(now, tr)
}

// failsAtEveryTurn reports whether the ways that differ from w only in their turn have enough strikes between them.
// The fault is then in what they share, and each would take long to be suspended by its own.
func (s *Record) failsAtEveryTurn(now time.Time, w Way) bool {
	const leastTurns = 3
	turns, strikes := 0, 0
	for w.Turn = 0; w.Turn < wire.Turns; w.Turn++ {
		if tr := s.byWay[w]; tr != nil && tr.strikes > 0 && tr.poor() && now.Sub(tr.struck) <= strikeLife*w.Path.scoutEvery() {
			turns, strikes = turns+1, strikes+tr.strikes
		}
	}
	return turns >= leastTurns && strikes >= maxStrikes
}

// Arrived notes a flight's acknowledgement. If the flight was held against its way, it was not lost after all.
func (s *Record) Arrived(now time.Time, w Way, struck bool) {
	if now.Sub(s.struck) > strikeLife*w.Path.scoutEvery() {
		return
	}
	if tr := s.byWay[w]; tr != nil {
		tr.arrived++
		if struck {
			tr.missed--
		}
	}
}

// Missed holds a flight against its way.
func (s *Record) Missed(now time.Time, w Way) { s.strike(now, s.trial(w)) }

// findRefuge follows a suspension, which may have left no relay for the shortest path. The fault may be at
// a third site or at a lane's far end, and nothing tells which, so the remedy is drawn by lot.
func (s *Record) findRefuge(now time.Time, suspended *trial) {
	r := s.atlas.Route(now, s.host.Site)
	if r.Shortest == nil {
		return
	}
	if relay, _ := s.Open(r.Shortest, wire.Control, nil); relay != nil {
		return
	}
	var others []Way
	for _, w := range s.atlas.everyWay(now, r.To) {
		for ; w.Turn == 0 || (len(w.Path.Sites) > 2 && w.Turn < wire.Turns); w.Turn++ {
			if !s.IsLost(w) {
				others = append(others, w)
			}
		}
	}
	if len(others) > 0 && s.scouts.rand.IntN(2) == 0 {
		s.refuge = others[s.scouts.rand.IntN(len(others))]
		return
	}
	s.scout(now, suspended.Way, wire.Elsewhere)
	s.atlas.access.Doubt(now)
	for _, tr := range s.trials { // some now lead to other relays
		if now.Before(tr.suspendedUntil) {
			tr.conduct = conduct{}
			s.setLost(tr, false)
		}
	}
}

// Despair asks for new ways, unless it has lately.
func (s *Record) Despair(now time.Time, w Way) {
	if now.Sub(s.gaveUp) >= despairAfter*w.Path.scoutEvery() {
		s.gaveUp = now
		s.scout(now, w, wire.Elsewhere)
		s.atlas.access.Doubt(now)
	}
}

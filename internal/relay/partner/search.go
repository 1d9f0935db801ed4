// Package partner finds the far end of a relay's lane to one site, and finds
// another when that one fails. Every relay has its own partner, so that lanes
// spread evenly; any other is a stand-in, kept until the own partner answers.
//
// It has no sockets, goroutines or clock: package node and the simulator both run it.
package partner

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

const (
	// The first candidate has headStart to answer before the others are
	// called too, each stagger after the last.
	headStart = time.Second
	stagger   = 150 * time.Millisecond
	// StartDelay lets relays that are started together all listen before any calls.
	// Otherwise half would pair with stand-ins, and change partners during the first steps.
	StartDelay = 100 * time.Millisecond
	// A partner is given up when its lane has been down for giveUpTime.
	// That outlasts the queues of a collapsed link, whose late answers are worth having.
	giveUpTime = 6 * time.Second
	// ReturnEvery is how often a relay tries to leave a stand-in, or a partner that is alone.
	ReturnEvery = 2 * time.Second
	// Once all have proved to be alone, each has a longTurn.
	longTurn = 20 * time.Second
	// A change of partner sends again all that is in flight, so a stand-in is left only
	// between steps, unless there has been no such lull for lullPatience. A lane that crawls has more to lose, and nothing to gain.
	lullPatience = 30 * time.Second
	// CheckEvery is how often one end looks at its lane, and the other at whether it is alone.
	CheckEvery = 500 * time.Millisecond
)

// Site is the far site, whose relays are named by R. Neither its methods nor a
// Call's may call the Search before they return.
type Site[R comparable] interface {
	// Candidates lists the relays, in the order that OwnFirst gives.
	Candidates() []R
	// Sick reports whether the far site says that one is ill, or a lane to it has lately failed to deliver.
	Sick(R) bool
	// Promising reports whether one seems likelier than others not to be alone.
	Promising(R) bool
	// Sought reports whether one may reach a host that others do not. Those come before the own partner.
	Sought(R) bool
	// Busy reports whether any site has work.
	Busy() bool
	// Crawls reports whether a chunk takes the lane seconds.
	Crawls() bool
	// Unhurried reports whether to call one relay at a time.
	Unhurried() bool
	// Call starts calling one. Search.Heard or Search.Ended must follow in bounded time.
	Call(R) Call
}

// Call is a connection to a far relay, from the first attempt on. It must be comparable.
type Call interface {
	// OpenLane starts a lane to a relay that has answered.
	OpenLane()
	// Grace returns how much longer than usual that lane may need to come up.
	Grace() time.Duration
	// LaneUp reports whether that lane works.
	LaneUp() bool
	// HangUp comes once for every call. Its lane must have stopped when it returns.
	HangUp()
}

// GraceAfter returns the Grace of a call whose handshake took so long. A TCP lane needs two more, one after the other, and may have to try them again.
func GraceAfter(handshake time.Duration) time.Duration {
	return min(max(6*handshake-giveUpTime, 0), time.Minute)
}

// OwnFirst turns a far site's relays so that they begin with a relay's own partner:
// the one as far down that list as the relay, at place among own, is down its site's.
func OwnFirst[R any](far []R, place, own int) []R {
	first := place * len(far) / max(own, 1)
	return slices.Concat(far[first:], far[:first])
}

// Search keeps at most one lane open. It is for one goroutine at a time.
type Search[R comparable] struct {
	site    Site[R]
	partner *partner[R] // nil between lanes
	round   *round[R]   // nil between rounds

	callAt  time.Time     // when the round's next call, or the next round, is due
	checkAt time.Time     // when the lane is next looked at
	turns   int           // how often in a row it has changed to a partner that is alone
	backoff time.Duration // after the next round that leaves it with no partner
}

type partner[R comparable] struct {
	relay        R
	call         Call
	alone        bool
	quick        bool // its lane came up without its grace, as UDP does, and may yet need that to change to TCP
	since, wasUp time.Time
}

// round calls some relays one after another, and takes the first to answer.
type round[R comparable] struct {
	relays   []R
	calls    []Call // to the first of relays; nil where one has failed
	aloneToo bool
}

// NewSearch returns a search that begins at the given time.
func NewSearch[R comparable](site Site[R], now time.Time) *Search[R] {
	return &Search[R]{site: site, callAt: now, checkAt: now, backoff: stagger}
}

// Deadline returns when Tick is next due.
func (s *Search[R]) Deadline() time.Time {
	if s.callsLeft() && s.callAt.Before(s.checkAt) {
		return s.callAt
	}
	return s.checkAt
}

func (s *Search[R]) callsLeft() bool {
	return s.round == nil || len(s.round.calls) < len(s.round.relays)
}

// Tick does what is due.
func (s *Search[R]) Tick(now time.Time) {
	if !now.Before(s.checkAt) {
		s.checkAt = drive.NextBeat(now, CheckEvery)
		switch p := s.partner; {
		case p == nil:
		case p.call.LaneUp(): // first, so that a relay that has slept keeps its partners
			p.quick = p.quick || now.Sub(p.since) < giveUpTime
			if !p.quick || now.After(p.wasUp) {
				p.wasUp = now
			}
		case now.Sub(p.wasUp) >= giveUpTime:
			s.startOver(now)
		}
	}
	switch {
	case now.Before(s.callAt):
	case s.round == nil:
		s.beginRound(now)
	case s.callsLeft() && s.site.Unhurried(): // the next is called when the last has failed
		s.callAt = now.Add(CheckEvery)
	case s.callsLeft():
		s.callNext(now)
	}
}

// Heard takes a far relay's greeting, or its later news. See relay.Relay.Alone.
func (s *Search[R]) Heard(now time.Time, call Call, alone bool) {
	switch i := s.round.index(call); {
	case s.isPartner(call):
		s.partner.alone = alone
	case i < 0: // already hung up
	case alone && !s.round.aloneToo, s.awaitsLull(now): // a step may have begun since the call
		s.Ended(now, call)
	default:
		chosen := &partner[R]{relay: s.round.relays[i], call: call, alone: alone, since: now, wasUp: now.Add(call.Grace())}
		s.round.calls[i] = nil
		s.turns++
		if !alone || s.partner == nil {
			s.turns = 0
		}
		s.Close()
		s.backoff, s.checkAt = stagger, now.Add(CheckEvery)
		s.partner, s.callAt = chosen, now.Add(ReturnEvery)
		if s.turns > 2*len(s.site.Candidates()) {
			s.callAt = now.Add(longTurn)
		}
		call.OpenLane()
	}
}

// Ended takes the news that a call was not answered, or that its connection has closed.
func (s *Search[R]) Ended(now time.Time, call Call) {
	switch r, i := s.round, s.round.index(call); {
	case s.isPartner(call):
		s.startOver(now)
	case i >= 0:
		call.HangUp()
		r.calls[i] = nil
		if s.callsLeft() && i == len(r.calls)-1 {
			s.callNext(now)
		} else if !s.callsLeft() && !slices.ContainsFunc(r.calls, func(c Call) bool { return c != nil }) {
			s.roundFailed(now)
		}
	}
}

// Close hangs up every call.
func (s *Search[R]) Close() {
	if s.round != nil {
		for _, call := range s.round.calls {
			if call != nil {
				call.HangUp()
			}
		}
	}
	if s.partner != nil {
		s.partner.call.HangUp()
	}
	s.round, s.partner = nil, nil
}

func (s *Search[R]) isPartner(call Call) bool { return s.partner != nil && s.partner.call == call }

func (r *round[R]) index(call Call) int {
	if r == nil {
		return -1
	}
	return slices.Index(r.calls, call)
}

func (s *Search[R]) startOver(now time.Time) {
	s.Close()
	s.beginRound(now)
}

func (s *Search[R]) beginRound(now time.Time) {
	s.round = new(round[R])
	s.round.relays, s.round.aloneToo = s.worthCalling(now)
	if s.callsLeft() {
		s.callNext(now)
	} else {
		s.roundFailed(now)
	}
}

// worthCalling returns the relays that would be better than what it has. A partner
// that is alone is left for the next that answers; should all be alone, each gets its turn.
// A sick one is left for any that is well, and is itself called last.
func (s *Search[R]) worthCalling(now time.Time) (relays []R, aloneToo bool) {
	candidates := s.site.Candidates()
	well := slices.DeleteFunc(slices.Clone(candidates), s.site.Sick)
	others := slices.DeleteFunc(slices.Clone(well), s.site.Sought)
	sought := without(well, others)
	well = slices.Concat(sought, others)
	all := slices.Concat(well, without(candidates, well))
	if s.partner == nil {
		return all, true
	}
	switch i := slices.Index(all, s.partner.relay); {
	case i >= 0 && s.partner.alone:
		return s.others(all, i), true
	case i >= len(well):
		return well, false
	case s.awaitsLull(now):
	case i >= 0 && i < len(sought) && all[0] != candidates[0]: // as good as any but its own partner
	case len(sought) > 0 && (i < 0 || i >= len(sought)):
		return sought, false
	case i != 0 && len(all) > 0:
		return all[:1], false
	}
	return nil, false
}

func without[R comparable](all, some []R) []R {
	return slices.DeleteFunc(slices.Clone(all), func(r R) bool { return slices.Contains(some, r) })
}

// others returns the relays to call in place of the i'th, which is alone.
func (s *Search[R]) others(all []R, i int) []R {
	rest := slices.Concat(all[i+1:], all[:i])
	promising := slices.DeleteFunc(slices.Clone(rest), func(r R) bool { return !s.site.Promising(r) })
	if len(promising) == 0 || s.site.Promising(all[i]) || s.turns%2 == 1 { // the advice may be wrong
		return rest
	}
	// The callers of a whole rack would otherwise all end at the first relay beyond it.
	half := len(promising) / 2
	return slices.Concat(promising[half:], promising[:half], slices.DeleteFunc(rest, s.site.Promising))
}

// awaitsLull reports whether the partner is a sound stand-in that has work just now.
func (s *Search[R]) awaitsLull(now time.Time) bool {
	p := s.partner
	return p != nil && (now.Sub(p.since) < lullPatience || s.site.Crawls()) && s.site.Busy() && p.call.LaneUp() &&
		!p.alone && !s.site.Sick(p.relay) && slices.Contains(s.site.Candidates(), p.relay) &&
		(s.site.Sought(p.relay) || !slices.ContainsFunc(s.site.Candidates(), s.site.Sought))
}

func (s *Search[R]) callNext(now time.Time) {
	r := s.round
	s.callAt = now.Add(stagger)
	if len(r.calls) == 0 {
		s.callAt = now.Add(headStart)
	}
	r.calls = append(r.calls, s.site.Call(r.relays[len(r.calls)]))
}

func (s *Search[R]) roundFailed(now time.Time) {
	s.round = nil
	if s.partner != nil {
		s.callAt = now.Add(ReturnEvery)
		return
	}
	s.callAt, s.backoff = now.Add(s.backoff), min(2*s.backoff, headStart)
}

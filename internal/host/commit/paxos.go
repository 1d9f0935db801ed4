package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// One decree of Paxos among the delegates, for both kinds of job. A job of fixed members
// chooses a step's Fault (fixed/round.go), and an elastic one a ruling (elastic/agenda.go). Neither changes a seat.

// Stagger is how long each delegate leaves a ballot to the one before it. It
// covers the two round trips of a ballot on the longest links, and is stretched
// by each ballot that fails, so that proposers do not keep overtaking each other.
const Stagger = time.Second

// maxStretch bounds that stretching, so that a long bad spell does not slow the recovery.
const maxStretch = 8

// Ballot numbers an attempt to decide. Zero is none.
type Ballot uint64

// Fast is the first ballot. Nobody leads it, and it can only carry a plain commit.
const Fast Ballot = 1

func (b Ballot) attempt() int64    { return int64(b / mesh.MaxSites) }
func (b Ballot) Leader() mesh.Site { return mesh.Site(b % mesh.MaxSites) }

// Valid implements wire.Limited.
func (b Ballot) Valid() bool { return b <= MaxCounter }

// after returns the given leader's first ballot of a later attempt.
func (b Ballot) after(leader mesh.Site) Ballot {
	return (b/mesh.MaxSites+1)*mesh.MaxSites + Ballot(leader)
}

// Acceptor is a delegate's Paxos state. Gossiping it does the work of all four
// Paxos messages: a leader's promise is its prepare, and its acceptance is its
// request that others accept.
type Acceptor[V any] struct {
	Promised, Accepted Ballot
	Value              V
}

// Led reports whether the fast ballot has been shut.
func (a *Acceptor[V]) Led() bool { return a.Promised > Fast }

// Voters are the delegates that decide, as one of them sees them. An elastic job
// numbers them by site, and one of fixed members by position.
type Voters struct {
	Self    mesh.Site
	All     mesh.SiteSet
	Audible mesh.SiteSet // heard lately, this one included
}

// Quorum reports whether these may decide.
func (v Voters) Quorum(set mesh.SiteSet) bool { return 2*set.Len() > v.All.Len() }

// Motion is what a delegate would have a decree choose.
type Motion[V any] struct {
	Unanimous bool // the step may commit, and then
	Commit    V    // this is the same at every delegate
	// NeedsLeader means that the fast ballot will not do.
	NeedsLeader bool
	// Value is asked once a quorum has promised this delegate's ballot. Until it has an answer, the ballot waits.
	Value func(Ballot) (v V, ok bool)
}

// Proposer is what a delegate remembers of a decree, besides its acceptor.
type Proposer struct {
	stirred time.Time // when a ballot became needed, or the last one began
	LedAt   time.Time // when this delegate began its own
	TurnAt  time.Time // when it will, if it is waiting for its turn
}

// Decree is all that a delegate knows of one at a moment.
type Decree[V any] struct {
	Voters
	*Proposer
	Acceptors [mesh.MaxSites]*Acceptor[V] // of all the voters; only this delegate's is modified
}

// Agree plays this delegate's roles, and returns the value once it is chosen.
func (d *Decree[V]) Agree(now time.Time, m Motion[V]) (value V, chosen bool) {
	d.accept(m)
	d.prepare(now, m)
	d.propose(m)
	for _, a := range d.Acceptors {
		if a != nil && a.Accepted != 0 && d.Quorum(d.where(func(b *Acceptor[V]) bool { return b.Accepted == a.Accepted })) {
			return a.Value, true
		}
	}
	return value, false
}

func (d *Decree[V]) where(match func(*Acceptor[V]) bool) mesh.SiteSet {
	var set mesh.SiteSet
	for i, a := range d.Acceptors {
		if a != nil && match(a) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// accept takes up whatever ballots the others have begun or accepted.
func (d *Decree[V]) accept(m Motion[V]) {
	own := d.Acceptors[d.Self]
	before := own.Promised
	if own.Promised == 0 && m.Unanimous {
		*own = Acceptor[V]{Fast, Fast, m.Commit}
	}
	for _, a := range d.Acceptors {
		if a != nil && a.Accepted > own.Accepted && a.Accepted >= own.Promised {
			*own = Acceptor[V]{a.Accepted, a.Accepted, a.Value}
		}
	}
	for _, a := range d.Acceptors {
		if a != nil {
			own.Promised = max(own.Promised, a.Promised)
		}
	}
	if own.Promised != before {
		d.stirred = time.Time{}
	}
}

// prepare begins a ballot if one is needed and it is this delegate's turn. Turns go
// in order among those that are heard, so no site's loss leaves the rest waiting for it.
func (d *Decree[V]) prepare(now time.Time, m Motion[V]) {
	own := d.Acceptors[d.Self]
	d.TurnAt = time.Time{}
	if own.Led() && own.Promised.Leader() == d.Self {
		return
	}
	// Once a led ballot has shut the fast one, even a plain commit needs a leader.
	begun := d.where(func(a *Acceptor[V]) bool { return a.Accepted != 0 }) != 0
	needed := m.NeedsLeader || (own.Led() && (m.Unanimous || begun))
	if !needed || !d.Quorum(d.Audible) {
		d.stirred = time.Time{}
		return
	}
	if d.stirred.IsZero() {
		d.stirred = now
	}
	turn := (d.Audible & (1<<d.Self - 1)).Len()
	if own.Led() && d.Audible.Has(own.Promised.Leader()) {
		turn++
	}
	stretch := min(max(own.Promised.attempt(), 1), maxStretch)
	if at := d.stirred.Add(Stagger * time.Duration(int64(turn)*stretch)); now.Before(at) {
		d.TurnAt = at
		return
	}
	own.Promised, d.LedAt = own.Promised.after(d.Self), now
}

// propose gives this delegate's ballot its value, once a quorum has promised:
// the latest that any of them has accepted, or else the motion's.
func (d *Decree[V]) propose(m Motion[V]) {
	own := d.Acceptors[d.Self]
	b := own.Promised
	if !own.Led() || b.Leader() != d.Self || own.Accepted == b {
		return
	}
	promisers := d.where(func(a *Acceptor[V]) bool { return a.Promised == b })
	if !d.Quorum(promisers) {
		return
	}
	latest := own
	for _, i := range promisers.Sites() {
		if a := d.Acceptors[i]; a.Accepted > latest.Accepted {
			latest = a
		}
	}
	value, ok := latest.Value, latest.Accepted != 0
	if !ok {
		value, ok = m.Value(b)
	}
	if ok {
		*own = Acceptor[V]{b, b, value}
	}
}

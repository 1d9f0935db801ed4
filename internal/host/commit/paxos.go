package commit

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// One decree of Paxos among the delegates, for both kinds of job. A job of fixed members
// chooses a step's Fault (round.go), and an elastic one a ruling (agenda.go). Neither changes a seat.

// stagger is how long each delegate leaves a ballot to the one before it. It
// covers the two round trips of a ballot on the longest links, and is stretched
// by each ballot that fails, so that proposers do not keep overtaking each other.
const stagger = time.Second

// maxStretch bounds that stretching, so that a long bad spell does not slow the recovery.
const maxStretch = 8

// ballot numbers an attempt to decide. Zero is none.
type ballot uint64

// fast is the first ballot. Nobody leads it, and it can only carry a plain commit.
const fast ballot = 1

func (b ballot) attempt() int64    { return int64(b / mesh.MaxSites) }
func (b ballot) leader() mesh.Site { return mesh.Site(b % mesh.MaxSites) }

// Valid implements wire.Limited.
func (b ballot) Valid() bool { return b <= maxCounter }

// after returns the given leader's first ballot of a later attempt.
func (b ballot) after(leader mesh.Site) ballot {
	return (b/mesh.MaxSites+1)*mesh.MaxSites + ballot(leader)
}

// acceptor is a delegate's Paxos state. Gossiping it does the work of all four
// Paxos messages: a leader's promise is its prepare, and its acceptance is its
// request that others accept.
type acceptor[V any] struct {
	promised, accepted ballot
	value              V
}

// led reports whether the fast ballot has been shut.
func (a *acceptor[V]) led() bool { return a.promised > fast }

// voters are the delegates that decide, as one of them sees them. An elastic job
// numbers them by site, and one of fixed members by position.
type voters struct {
	self    mesh.Site
	all     mesh.SiteSet
	audible mesh.SiteSet // heard lately, this one included
}

// quorum reports whether these may decide.
func (v voters) quorum(set mesh.SiteSet) bool { return 2*set.Len() > v.all.Len() }

// motion is what a delegate would have a decree choose.
type motion[V any] struct {
	unanimous bool // the step may commit, and then
	commit    V    // this is the same at every delegate
	// needsLeader means that the fast ballot will not do.
	needsLeader bool
	// value is asked once a quorum has promised this delegate's ballot. Until it has an answer, the ballot waits.
	value func(ballot) (v V, ok bool)
}

// proposer is what a delegate remembers of a decree, besides its acceptor.
type proposer struct {
	stirred time.Time // when a ballot became needed, or the last one began
	ledAt   time.Time // when this delegate began its own
	turnAt  time.Time // when it will, if it is waiting for its turn
}

// decree is all that a delegate knows of one at a moment.
type decree[V any] struct {
	voters
	*proposer
	acceptors [mesh.MaxSites]*acceptor[V] // of all the voters; only this delegate's is modified
}

// agree plays this delegate's roles, and returns the value once it is chosen.
func (d *decree[V]) agree(now time.Time, m motion[V]) (value V, chosen bool) {
	d.accept(m)
	d.prepare(now, m)
	d.propose(m)
	for _, a := range d.acceptors {
		if a != nil && a.accepted != 0 && d.quorum(d.where(func(b *acceptor[V]) bool { return b.accepted == a.accepted })) {
			return a.value, true
		}
	}
	return value, false
}

func (d *decree[V]) where(match func(*acceptor[V]) bool) mesh.SiteSet {
	var set mesh.SiteSet
	for i, a := range d.acceptors {
		if a != nil && match(a) {
			set = set.With(mesh.Site(i))
		}
	}
	return set
}

// accept takes up whatever ballots the others have begun or accepted.
func (d *decree[V]) accept(m motion[V]) {
	own := d.acceptors[d.self]
	before := own.promised
	if own.promised == 0 && m.unanimous {
		*own = acceptor[V]{fast, fast, m.commit}
	}
	for _, a := range d.acceptors {
		if a != nil && a.accepted > own.accepted && a.accepted >= own.promised {
			*own = acceptor[V]{a.accepted, a.accepted, a.value}
		}
	}
	for _, a := range d.acceptors {
		if a != nil {
			own.promised = max(own.promised, a.promised)
		}
	}
	if own.promised != before {
		d.stirred = time.Time{}
	}
}

// prepare begins a ballot if one is needed and it is this delegate's turn. Turns go
// in order among those that are heard, so no site's loss leaves the rest waiting for it.
func (d *decree[V]) prepare(now time.Time, m motion[V]) {
	own := d.acceptors[d.self]
	d.turnAt = time.Time{}
	if own.led() && own.promised.leader() == d.self {
		return
	}
	// Once a led ballot has shut the fast one, even a plain commit needs a leader.
	begun := d.where(func(a *acceptor[V]) bool { return a.accepted != 0 }) != 0
	needed := m.needsLeader || (own.led() && (m.unanimous || begun))
	if !needed || !d.quorum(d.audible) {
		d.stirred = time.Time{}
		return
	}
	if d.stirred.IsZero() {
		d.stirred = now
	}
	turn := (d.audible & (1<<d.self - 1)).Len()
	if own.led() && d.audible.Has(own.promised.leader()) {
		turn++
	}
	stretch := min(max(own.promised.attempt(), 1), maxStretch)
	if at := d.stirred.Add(stagger * time.Duration(int64(turn)*stretch)); now.Before(at) {
		d.turnAt = at
		return
	}
	own.promised, d.ledAt = own.promised.after(d.self), now
}

// propose gives this delegate's ballot its value, once a quorum has promised:
// the latest that any of them has accepted, or else the motion's.
func (d *decree[V]) propose(m motion[V]) {
	own := d.acceptors[d.self]
	b := own.promised
	if !own.led() || b.leader() != d.self || own.accepted == b {
		return
	}
	promisers := d.where(func(a *acceptor[V]) bool { return a.promised == b })
	if !d.quorum(promisers) {
		return
	}
	latest := own
	for _, i := range promisers.Sites() {
		if a := d.acceptors[i]; a.accepted > latest.accepted {
			latest = a
		}
	}
	value, ok := latest.value, latest.accepted != 0
	if !ok {
		value, ok = m.value(b)
	}
	if ok {
		*own = acceptor[V]{b, b, value}
	}
}

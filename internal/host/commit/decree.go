package commit

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/plant"
)

// recordAcceptor is an acceptor whose value is the next record.
type recordAcceptor struct {
	promised, accepted ballot
	value              record
}

// follows reports whether a is a possible state in the round of r.
func (a *recordAcceptor) follows(r *record) bool {
	if a.accepted == 0 {
		return !a.value.exists()
	}
	return a.accepted <= a.promised && r.exists() && a.value.job == r.job && a.value.round == r.round+1
}

// decree is one delegate's part in choosing the next record, by Paxos among the present
// members. As in round.go, the fast ballot has no leader and carries only a plain commit.
type decree struct {
	own     recordAcceptor
	stirred time.Time // when a ballot became needed, or the last one began
}

// agree plays this delegate's roles, and returns the next record once it is chosen.
func (d *decree) agree(a *assembly, plan agenda) (next record, chosen bool) {
	d.accept(a)
	d.prepare(a, plan)
	if d.own.promised == 0 && a.unanimous() {
		d.own = recordAcceptor{fast, fast, a.record.committed()}
	}
	d.propose(a, plan)
	for _, m := range a.members {
		candidate := d.of(a, m)
		acceptors := a.where(func(m attendee) bool { return d.of(a, m).accepted == candidate.accepted })
		if candidate.accepted != 0 && a.quorum(acceptors) {
			return candidate.value, true
		}
	}
	// The planted bug needs no majority to leave sites out, so both sides of a partition go on.
	if plant.On(plant.TwoMemberships) && a.opened() {
		unheard := a.members[slices.Index(a.sites.Sites(), a.self)].unheard
		if unheard != 0 {
			return a.record.undecided().reseated(unheard, nil), true
		}
	}
	return record{}, false
}

// of returns a member's acceptor. This delegate's is newer here than in the assembly.
func (d *decree) of(a *assembly, m attendee) *recordAcceptor {
	if m.seat.Site() == a.self {
		return &d.own
	}
	return &m.acceptor
}

// accept takes up whatever ballots the others have begun or accepted.
func (d *decree) accept(a *assembly) {
	before := d.own.promised
	for _, m := range a.members {
		if other := m.acceptor; other.accepted > d.own.accepted && other.accepted >= d.own.promised {
			d.own = recordAcceptor{other.accepted, other.accepted, other.value}
		}
	}
	for _, m := range a.members {
		d.own.promised = max(d.own.promised, m.acceptor.promised)
	}
	if d.own.promised != before {
		d.stirred = time.Time{}
	}
}

// prepare begins a ballot if one is needed and it is this delegate's turn. Turns go
// by site among those that are heard, so no site's loss leaves the rest waiting for it.
func (d *decree) prepare(a *assembly, plan agenda) {
	led, leader := d.own.promised > fast, mesh.Site(d.own.promised.leader())
	if led && leader == a.self {
		return
	}
	// Once a led ballot has shut the fast one, even a plain commit needs a leader.
	begun := a.where(func(m attendee) bool { return m.acceptor.accepted != 0 }) != 0
	needed := plan.special
	if led {
		needed = plan.next.exists() || begun
	}
	if !needed || !a.quorum(a.audible) {
		d.stirred = time.Time{}
		return
	}
	if d.stirred.IsZero() {
		d.stirred = a.now
	}
	turn := (a.audible & (1<<a.self - 1)).Len()
	if led && a.audible.Has(leader) {
		turn++
	}
	stretch := min(max(d.own.promised.attempt(), 1), maxStretch)
	if a.now.Sub(d.stirred) >= stagger*time.Duration(int64(turn)*stretch) {
		d.own.promised = d.own.promised.after(int(a.self))
	}
}

// propose gives this delegate's ballot its value, once a quorum has promised and there is one.
func (d *decree) propose(a *assembly, plan agenda) {
	b := d.own.promised
	if b <= fast || mesh.Site(b.leader()) != a.self || d.own.accepted == b {
		return
	}
	if !a.quorum(a.where(func(m attendee) bool { return d.of(a, m).promised == b })) {
		return
	}
	latest := recordAcceptor{value: plan.next}
	for _, m := range a.members {
		if other := d.of(a, m); other.promised == b && other.accepted > latest.accepted {
			latest = *other
		}
	}
	if latest.value.exists() {
		d.own = recordAcceptor{b, b, latest.value}
	}
}

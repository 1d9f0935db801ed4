package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// A process that was only unreachable may speak again after another has been started as its host. It is not
// believed, but told so, and then falls silent for good. A peer knows it either as one that it has seen replaced,
// or, if the peer has itself restarted since, as one that has been running for longer than its successor.

const (
	// maxFormer is how many of a host's replaced incarnations are remembered. Earlier ones are known by their age.
	maxFormer = 8
	// ageMargin allows for the delay of the hello from which the believed process's age is known.
	ageMargin = 10 * time.Second
)

// lifetime is how long a process has been running, as its hellos say.
type lifetime struct {
	age   time.Duration
	awake time.Duration // without its pauses, which it cannot tell from leaps of its clock
}

// OnReplaced has a function called if a peer says that another process has taken this one's place. It must not call back.
func (t *Transport) OnReplaced(do func(now time.Time)) { t.onReplaced = append(t.onReplaced, do) }

// Replaced reports whether that has happened.
func (t *Transport) Replaced() bool { return t.replaced }

func (t *Transport) stepDown(now time.Time) {
	t.replaced = true
	for _, do := range t.onReplaced {
		do(now)
	}
}

func (p *peer) isFormer(incarnation uint64) bool { return slices.Contains(p.former, incarnation) }

// rebuff answers a packet that is not from the believed process to this one.
func (t *Transport) rebuff(now time.Time, p *peer, from uint64) {
	if p.isFormer(from) {
		p.dismissed = from
	}
	t.greet(now, p)
}

// weigh finds which is the former, if it can: the believed process, or another that has just shown itself alive.
func (p *peer) weigh(now time.Time, other uint64, its lifetime) {
	var former uint64
	switch age := now.Sub(p.born); {
	case p.incarnation == 0:
		return
	case its.awake > age+ageMargin:
		former = other
	case its.age < age:
		former = p.incarnation
	default:
		return
	}
	p.former = append(p.former[max(len(p.former)+1-maxFormer, 0):], former)
}

// Attached reports whether any relay answers this host.
func (t *Transport) Attached() bool {
	return slices.ContainsFunc(t.Access.Relays(), (*access.Relay).Alive)
}

// Reaches reports whether a path to a site is known.
func (t *Transport) Reaches(to mesh.Site) bool { return t.Access.PathTo(to) != nil }

package transport

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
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

// lifetime bounds how long a process has been running: it cannot tell its pauses from leaps of its clock.
type lifetime struct{ most, least time.Duration }

func (t *Transport) lifetime(now time.Time) lifetime { return lifetime{now.Sub(t.born), t.awake} }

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
	switch {
	case !p.isFormer(from):
		t.greet(now, p)
	case now.Sub(p.rebuffed) >= helloEvery:
		p.rebuffed = now
		t.postTo(now, p, wire.Everyone, typeHello, t.writeHello(now, p, 0, false, from), nil)
	}
}

// weigh finds which is the former, if it can: the believed process, or another. A hello that was
// delayed makes its sender seem young, so that counts only if it has just shown itself alive.
func (p *peer) weigh(own lifetime, other uint64, its lifetime, alive bool) {
	var former uint64
	switch {
	case p.incarnation == 0:
		return
	case its.least > own.most+p.older.most+ageMargin:
		former = other
	case alive && its.most < own.least+p.older.least:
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

package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A process that was only unreachable may speak again after another has been started as its host. It is not
// believed, but told so, and then falls silent for good. A peer knows it either as one that it has seen replaced,
// or as the older of two that both show themselves alive. So that both can, a hello that is not for the believed
// process goes to every process that is attached as the host.
//
// The site's lead relay says which is the older (birth.go). Only if it cannot are their own ages compared.

const (
	// maxFormer is how many of a host's replaced incarnations are remembered. Earlier ones are known by their age.
	maxFormer = 8
	// usualDelay is how much younger than it is a process may seem, because its hello has taken time to come.
	usualDelay = 500 * time.Millisecond
	// contestTime is how long the believed process has to show itself alive, when another speaks that may be the older.
	contestTime = 2 * time.Second
	// maxRenewals is how many fresh challenges a rival gets that seems the younger, but answers too late to prove it.
	maxRenewals = 8
)

// contest is between the believed process and one that is not plainly its successor.
type contest struct {
	rival    uint64
	began    time.Time
	asked    time.Time // when the present challenge was made
	renewals int
	answered time.Time // when the rival last was
	defended bool      // the believed one has answered a challenge that was made since
	// By how much each has seemed older than this host at most, which is by its quickest hello.
	rivalOlder, believedOlder time.Duration
}

// lifetime bounds how long a process has been running: it cannot always tell its pauses from leaps of its clock.
type lifetime struct{ most, least time.Duration }

func (d *Directory) lifetime(now time.Time) lifetime {
	return lifetime{now.Sub(d.born) - d.leaps.total, d.awake}
}

// Paused returns for how long this process has been, in all.
func (d *Directory) Paused(now time.Time) time.Duration {
	own := d.lifetime(now)
	return own.most - own.least
}

// OnReplaced has a function called if a peer says that another process has taken this one's place. It must not call back.
func (d *Directory) OnReplaced(do func(now time.Time)) { d.onReplaced = append(d.onReplaced, do) }

// Replaced reports whether that has happened.
func (d *Directory) Replaced() bool { return d.replaced }

func (d *Directory) stepDown(now time.Time) {
	d.replaced = true
	for _, do := range d.onReplaced {
		do(now)
	}
}

func (p *Peer) isFormer(incarnation uint64) bool { return slices.Contains(p.former, incarnation) }

// mayCallAll allows a few answers to all of a host's processes in each HelloEvery. Among three or more, each would bring several, without end.
func (p *Peer) mayCallAll(now time.Time) bool {
	const most = 8
	if earliest := now.Add(-HelloEvery); p.calledAll.Before(earliest) {
		p.calledAll = earliest
	}
	if !p.calledAll.Before(now) {
		return false
	}
	p.calledAll = p.calledAll.Add(HelloEvery / most)
	return true
}

// Rebuff answers a packet that is not from the believed process to this one.
func (d *Directory) Rebuff(now time.Time, p *Peer, from uint64) {
	switch {
	case !p.isFormer(from):
		d.Greet(now, p)
	case now.Sub(p.rebuffed) >= HelloEvery:
		p.rebuffed = now
		d.carrier.PostSigned(now, p, wire.Everyone, d.writeHello(now, p, 0, false, from))
	}
}

// prevails reports whether a process that has answered the challenge is to be believed in place of the present one.
//
// What is known of the present one's age may be too little: its hello may have been delayed, or this machine
// suspended since. So nobody is dismissed in its favour until it has answered again.
func (d *Directory) prevails(now time.Time, p *Peer, other uint64, its lifetime, born birth) bool {
	own := d.lifetime(now)
	present := lifetime{own.most + p.older.most, own.least + p.older.least}
	// Time in which the present one was not awake counts, since one that is frozen is the likeliest to be replaced; but not a leap that this host has seen its clock make.
	age := max(present.least, min(present.most, own.most+p.olderAtFirst))
	if p.contest.rival == other {
		p.contest.rivalOlder = max(p.contest.rivalOlder, its.most-own.most)
	}
	dated := born.comparable(p.birth)
	switch {
	case p.incarnation == 0:
		return true
	case dated && cmp.Or(born.compare(p.birth), cmp.Compare(other, p.incarnation)) > 0:
	case !dated && its.most+usualDelay < present.least:
	case p.contest.rival != other:
		p.contest, p.challenge = contest{rival: other, began: now, asked: now, rivalOlder: its.most - own.most, believedOlder: p.older.most}, d.rand.Uint64()|1
		return false
	case !p.contest.defended:
		return now.Sub(p.contest.began) >= contestTime
	case dated:
		p.dismiss(other)
		return false
	case (its.most > present.most) != (its.least > present.least) && now.Sub(p.contest.began) < contestTime: // a pause may yet prove a leap: see clockSteady
		return false
	case (p.contest.rivalOlder - p.contest.believedOlder).Abs() < usualDelay: // one hello of each cannot tell, and every peer must choose alike
		if now.Sub(p.contest.began) < contestTime {
			return false
		}
		if p.contest.rivalOlder >= p.contest.believedOlder {
			p.dismiss(other)
			return false
		}
	case its.most+now.Sub(p.contest.asked) >= age: // its hello may be that old
		if c := &p.contest; c.rivalOlder < c.believedOlder && c.renewals < maxRenewals { // another peer may have dismissed the present one
			c.asked, c.answered, c.renewals, p.challenge = now, time.Time{}, c.renewals+1, d.rand.Uint64()|1
		} else {
			p.dismiss(other)
		}
		return false
	}
	p.dismiss(p.incarnation)
	return true
}

func (p *Peer) dismiss(incarnation uint64) {
	p.former = append(p.former[max(len(p.former)+1-maxFormer, 0):], incarnation)
}

// Attached reports whether any of its site's relays is in touch with this host.
func (d *Directory) Attached() bool { return d.access.Nth(0) != nil }

// Reaches reports whether a path to a site is known.
func (d *Directory) Reaches(to mesh.Site) bool { return d.access.PathTo(to) != nil }

// Lists reports whether a host's relays have lately said that it is running.
func (d *Directory) Lists(h mesh.Host) bool {
	table := d.access.Table
	return int(h.Site) < len(table) && table[h.Site].Age < mesh.RowLife && table[h.Site].Hosts.Has(h.ID)
}

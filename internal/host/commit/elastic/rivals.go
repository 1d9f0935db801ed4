package elastic

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// Nobody can tell a dead host from one that is cut off, so a host that has been replaced may speak
// again. (A process that another has replaced as the same host is fenced by the transport.)
//
// It has no say in any later round, and stops when it learns of one that seats its site without it.
// Until then, two processes that want one place call each other, and the one with the weaker claim stops.
// None of this has a part in safety: a wrong guess only decides which of the two gets an error.

// steadyTime is how long a host must run, and be in touch with a relay, without a break to be sure of hearing an answer.
const steadyTime = 2 * commit.IdleRepeat

// presence follows whether this host can be reached from within its site.
type presence struct {
	began, last time.Time // of the spell in which it has been, whenever it looked
	steady      time.Time // when one had last gone on for steadyTime
	back        time.Time // since when it has had no absence
	absences    uint64
}

// note takes in that it can be reached now.
func (p *presence) note(now time.Time) {
	if now.Sub(p.last) >= steadyTime {
		p.began = now
	}
	switch {
	case p.last.IsZero():
		p.back, p.steady = now, now
	case now.Sub(p.steady) >= commit.AwayTime:
		p.back, p.steady = now, now
		p.absences++
	case now.Sub(p.began) >= steadyTime:
		p.steady = now
	}
	p.last = now
}

// lasted returns how much time this host has had, since then, in which to hear an answer. Short breaks count, once they are over.
func (p *presence) lasted(then time.Time) time.Duration {
	if p.back.IsZero() {
		return 0
	}
	return p.steady.Sub(commit.Later(p.back, then))
}

func (p *post) meetRival(h mesh.Host) *contact {
	if find(p.rivals, h) == nil {
		p.rivals = append(p.rivals, &contact{host: h, heard: p.now})
	}
	return find(p.rivals, h)
}

// mayTakeOver reports whether a host is to be given the place of a contact at this site.
func (p *post) mayTakeOver(holder *contact, from mesh.Host, n *notice) bool {
	foreign := p.record.exists() && n.record.exists() && n.record.job != p.record.job
	if (foreign && (n.place != 0 || p.leftOver(n))) || n.leaving || n.failure != commit.Healthy || p.record.displaces(from, n.seated) || p.fences(from, n) {
		return false
	}
	return !p.hears(holder) || holder.latest.failure == commit.Replaced
}

// leftOver reports whether a notice of another founding is from a process that was a member of an earlier one than this.
func (p *post) leftOver(n *notice) bool { return n.seated != 0 && n.age > p.age() }

// fences reports whether a notice is from a process of this site that was in the job before a spare was given its place.
func (p *post) fences(from mesh.Host, n *notice) bool {
	// A first host that is mended learns of the job from other sites, and any other only once it has its place.
	old := n.seated != 0 || (n.place != 0 && n.record.exists())
	if from.Site != p.cfg.Self.Site || !old || n.place >= len(p.locals) || p.locals[n.place] == nil {
		return false
	}
	holder := p.locals[n.place]
	return holder.host != from && slices.Contains(holder.replaces, from.ID)
}

// contender is one of two processes that want the same place.
type contender struct {
	host     mesh.Host
	replaces []uint16
	job      uint64
	claim
}

// names reports whether c was told to replace the other, and is not just left over from an earlier founding.
func (c contender) names(other contender) bool {
	leftOver := c.job != 0 && other.job != 0 && c.job != other.job && c.age > other.age && !c.established
	return slices.Contains(c.replaces, other.host.ID) && !leftOver
}

// outranks is never true both ways round.
func (c contender) outranks(other contender) bool {
	if c.names(other) != other.names(c) {
		return c.names(other)
	}
	return c.established && !other.established
}

// meetContender stops this host if a rival has the better claim.
func (e *Member) meetContender(from mesh.Host, n *notice) {
	p := e.post
	own, rival := contender{e.cfg.Self, p.replaces, e.record.job, p.claim}, contender{from, n.replaces, n.record.job, n.claim}
	own.age = p.age()
	displaced := rival.job == own.job && e.record.displaces(from, n.seated)
	if n.failure == commit.Healthy && !n.leaving && !displaced && rival.outranks(own) {
		e.Dismiss()
	}
}

// callRivals tells them of this host, and finds whether it has succeeded the one that has its site's seat.
func (e *Member) callRivals() {
	p := e.post
	p.claim.succeeds = 0
	seat, ok := e.record.seatOf(e.cfg.Self.Site)
	if ok && p.place < len(seat.Hosts) && !slices.Contains(seat.Hosts, e.cfg.Self) && e.failure == commit.Healthy && !p.leaving {
		c := p.meetRival(seat.Hosts[p.place])
		// One that has been dismissed goes on answering, and other sites take its word at once: see noteEnded.
		if dismissed := c.last != nil && c.last.failure == commit.Replaced; dismissed || p.presence.lasted(c.heard) >= askTime {
			p.claim.succeeds = seat.id
		}
	}
	if len(p.rivals) > 0 {
		n := e.news()
		p.tell(&p.rival, p.rivals, &n, false, address{contests: true})
	}
}

// outlived reports whether a seat's delegate has restarted, has left the cluster file, or has fallen silent and has a successor.
func (p *post) outlived(seat Seat) bool {
	old := p.remote(seat.Hosts[0])
	if old == nil {
		return seat.Hosts[0] == p.cfg.Self || p.claim.succeeds == seat.id
	}
	return old.ended == seat.id || p.delisted(old) || (p.outwaited(old, time.Time{}) && slices.ContainsFunc(p.remotes, func(c *contact) bool {
		return c.host.Site == seat.Site() && p.hears(c) && c.latest.succeeds == seat.id
	}))
}

// delisted reports whether a host that this one has heard has since left the cluster file. Any other may just be missing from an old one.
func (p *post) delisted(c *contact) bool {
	hosts := p.cfg.Cluster.Hosts()
	return c.last != nil && int(c.host.Site) < len(hosts) && int(c.host.ID) >= hosts[c.host.Site]
}

// noteEnded takes in a notice that may show a member's delegate to have ended. Another incarnation
// at its host may be one from before the seat, unless it has heard of that.
func (p *post) noteEnded(from mesh.Host, n *notice) {
	seat, ok := p.record.seatOf(from.Site)
	c := p.remote(from)
	switch {
	case !ok || c == nil || seat.Hosts[0] != from:
	case n.incarnation == seat.delegate:
		if n.vacant || n.failure == commit.Replaced {
			c.ended = seat.id
		}
	case n.read == p.token(), n.record.job == p.record.job && n.record.round >= seat.round:
		c.ended = seat.id
	}
}

package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

// A host that reaches its peer by no way asks each lane on the way to find another partner (wire.Elsewhere).
// If the peer's site has split, its row is that of one part. The peer is then among the relays that
// the row lists if it lists the peer, and among the rest if not, so the lane need not try them one by one.

const (
	// A new partner is kept for trialTime, in which the hosts' scouts can try it.
	trialTime = 3 * time.Second
	// Where the link crawls, that may be the last partner's doing, and hosts fail until its rate has recovered.
	// So a lane that loses less than soundLoss keeps its new one for crawlTrialTime.
	crawlTrialTime = 25 * time.Second
	soundLoss      = 0.05
	// One that the row has led to is not blamed for ledTrialTime: the lane back must find its way too, and begins only now.
	ledTrialTime = 20 * time.Second
	// A host is alive if any part's row has listed it in the last two periods of seenPeriod.
	seenPeriod = 4 * time.Second
	// A lane that has served a live host within inUseTime is some other pair's way, so it leaves the moving to idle ones for firstPlea.
	// A peer that is not seen may be dead, and each time waits pleaGrowth times as long.
	inUseTime  = 3 * time.Second
	firstPlea  = 10 * time.Second
	pleaGrowth = 4
	mostPlea   = 5 * time.Minute
)

// part is one side of a split site: the relays of a row, or all but those.
type part struct {
	relays []uint8
	listed bool
}

func (p part) has(relay uint8) bool { return slices.Contains(p.relays, relay) == p.listed }

// quest is a lane's search for a host of the far site.
type quest struct {
	sought  part
	until   time.Time
	leading bool // the partner was on the wrong side, and has yet to be left
	untried bool // the partner is new, and its lane has yet to report

	keptUntil, ledUntil time.Time
	soundUntil          time.Time // it is kept until then too, while it loses little
	usedAt              time.Time
	pleas               map[uint16]plea

	seen   [2]mesh.HostSet // in this period and the last
	seenAt time.Time
}

func (q *quest) alive(host uint16) bool { return q.seen[0].Has(host) || q.seen[1].Has(host) }

// plea is the requests, for one host, that a lane in use has had.
type plea struct {
	since, last time.Time
	wait        time.Duration
}

// partOf returns the part of the far site that a host is in, to go by its row.
func (o *Outlet) partOf(host uint16) part {
	row := &o.fw.rows[o.to]
	return part{row.Relays, row.Hosts.Has(host)}
}

// noteRow takes each new table.
func (o *Outlet) noteRow(now time.Time) {
	q := &o.quest
	if now.Sub(q.seenAt) >= seenPeriod {
		q.seen, q.seenAt = [2]mesh.HostSet{nil, q.seen[0]}, now
	}
	if now.Sub(o.fw.written[o.to]) >= mesh.RowLife {
		return
	}
	row := &o.fw.rows[o.to]
	q.seen[0].AddAll(row.Hosts)
	beyond := func(far uint8) bool { return !q.sought.has(far) }
	if now.Before(q.until) && slices.ContainsFunc(row.Relays, q.sought.has) && slices.ContainsFunc(row.Relays, beyond) {
		q.until = now // the site is whole again
	}
}

// noteUse takes each frame that is given to the lane.
func (o *Outlet) noteUse(now time.Time, f *wire.Frame) {
	switch q, peer := &o.quest, f.Dest(); {
	case (f.Class() == wire.Control && f.Has(wire.Elsewhere)):
		o.seek(now, f)
	case f.Kind() != wire.KindPacket || now.Sub(q.usedAt) < inUseTime/4:
	case peer.Site != o.to || (q.alive(peer.ID) && o.partOf(peer.ID).has(o.partner)):
		q.usedAt = now
	}
}

// seek takes a frame that asks for another partner.
func (o *Outlet) seek(now time.Time, f *wire.Frame) {
	q, peer := &o.quest, f.Dest()
	if now.Before(q.keptUntil) || (now.Before(q.soundUntil) && o.state.Loss < soundLoss) {
		return
	}
	missed := f.Kind() == wire.KindPacket && o.fw.misses(now, peer)
	if f.Kind() != wire.KindPacket || peer.Site != o.to {
		if !missed {
			o.blamePartner(now)
		}
		return
	}
	side := o.partOf(peer.ID)
	astray := !side.has(o.partner)
	if (!astray && now.Before(q.ledUntil)) || ((astray || !q.alive(peer.ID)) && !q.yields(now, peer.ID)) {
		return
	}
	q.sought, q.until, q.leading = part{slices.Clone(side.relays), side.listed}, now.Add(blameTime), astray
	if astray {
		maps.DeleteFunc(o.record.blamed, func(far uint8, _ time.Time) bool { return side.has(far) })
	}
	if !astray || !missed { // a peer that may only be dead is no reason to leave for any but the unlisted relays
		o.blamePartner(now)
	}
}

// yields reports whether the lane is to give up what it may be doing for others, for the sake of one host.
func (q *quest) yields(now time.Time, host uint16) bool {
	if now.Sub(q.usedAt) > inUseTime {
		return true
	}
	if q.pleas == nil {
		q.pleas = make(map[uint16]plea)
	}
	p := q.pleas[host]
	if p.since.IsZero() || now.Sub(p.last) > mostPlea {
		p.since = now
	}
	p.last = now
	if p.wait == 0 || q.alive(host) {
		p.wait = firstPlea
	}
	yields := now.Sub(p.since) >= p.wait
	if yields {
		p.since, p.wait = time.Time{}, min(pleaGrowth*p.wait, mostPlea)
	}
	q.pleas[host] = p
	return yields
}

// beginTrial is called at each of the lane's reports.
func (o *Outlet) beginTrial(now time.Time) {
	q := &o.quest
	if !q.untried {
		return
	}
	q.keptUntil, q.ledUntil, q.soundUntil = now.Add(trialTime), now, now
	if o.Crawls() {
		q.soundUntil = now.Add(crawlTrialTime)
	}
	if q.leading && o.Sought(now, o.partner) {
		q.ledUntil = now.Add(ledTrialTime)
	}
	q.leading, q.untried = false, false
}

// Sought reports whether a far relay is likely to reach a host that the lane was asked to find.
func (o *Outlet) Sought(now time.Time, far uint8) bool {
	return now.Before(o.quest.until) && o.quest.sought.has(far)
}

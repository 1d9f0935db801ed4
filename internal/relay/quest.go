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
	// One that the row has led to is kept for longer: the lane back must find its way too, and begins only now.
	ledTrialTime = 20 * time.Second
)

// quest is a lane's search for a host of the far site.
type quest struct {
	host      uint16
	until     time.Time
	leading   bool      // the partner was on the wrong side, and has yet to be left
	untried   bool      // the partner is new, and its lane has yet to report
	keptUntil time.Time // no request is heeded before this
}

// seek takes a frame that asks for another partner.
func (o *Outlet) seek(now time.Time, f *wire.Frame) {
	q := &o.quest
	if now.Before(q.keptUntil) {
		return
	}
	if f.Kind() != wire.KindPacket {
		o.blamePartner(now)
		return
	}
	peer, last := f.Dest(), f.Dest().Site == o.to
	astray := last && !o.beside(o.partner, peer.ID)
	if astray {
		q.host, q.until, q.leading = peer.ID, now.Add(blameTime), true
		maps.DeleteFunc(o.record.blamed, func(far uint8, _ time.Time) bool { return o.beside(far, q.host) })
	}
	// A peer that its row does not list may only be dead, which is no reason to leave for any but the unlisted relays.
	if (last && !astray) || !o.relay.misses(now, peer) {
		o.blamePartner(now)
	}
}

// misses reports whether a host's site has lately written a row without it.
func (r *Relay) misses(now time.Time, h mesh.Host) bool {
	return int(h.Site) < len(r.site.rows) && now.Sub(r.site.written[h.Site]) < mesh.RowLife && !r.site.rows[h.Site].Hosts.Has(h.ID)
}

// beside reports whether a far relay and a host are in the same part of their site, to go by its row.
func (o *Outlet) beside(far uint8, host uint16) bool {
	row := o.relay.site.rows[o.to]
	return slices.Contains(row.Relays, far) == row.Hosts.Has(host)
}

// beginTrial is called at each of the lane's reports.
func (o *Outlet) beginTrial(now time.Time) {
	q := &o.quest
	if !q.untried {
		return
	}
	q.keptUntil = now.Add(trialTime)
	if q.leading && o.Sought(now, o.partner) {
		q.keptUntil = now.Add(ledTrialTime)
	}
	q.leading, q.untried = false, false
}

// Sought reports whether a far relay is likely to reach a host that the lane was asked to find.
func (o *Outlet) Sought(now time.Time, far uint8) bool {
	return now.Before(o.quest.until) && o.beside(far, o.quest.host)
}

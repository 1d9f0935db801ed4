package relay

import (
	"cmp"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay/checkup"
	"github.com/braid-net/braid/internal/relay/lane"
)

// A lane is ailing if its far end is sick, or it does worse than its siblings. Either
// way only that lane is avoided, and the relay at this end keeps its good name.

// sickLife is how long a far relay counts as sick after its site last said so. A
// sick lead's last rows come late, and would otherwise clear its name for a moment.
const sickLife = time.Second

// Paired records which far relay the lane now leads to.
func (o *Outlet) Paired(far uint8) {
	if far != o.partner {
		o.record = record{blamed: o.record.blamed, failingUntil: o.record.failingUntil} // the fault may be at this end
		o.partner, o.partnerSickAt = far, time.Time{}
		o.quest.untried = true
	}
	o.record.mute, o.record.muteSince = true, time.Time{}
}

// checkAiling decides whether the lane is ailing.
func (o *Outlet) checkAiling(now time.Time) {
	fw := o.fw
	if o.to != fw.cfg.Site && fw.FarSick(now, o.to, o.partner) {
		o.partnerSickAt = now
	}
	ailing := now.Sub(o.partnerSickAt) < sickLife || o.comparison.Ailing() || now.Before(o.record.failingUntil)
	if ailing == o.ailing {
		return
	}
	o.ailing = ailing
	fw.siblings.SetOwnLane(o.to, ailing)
	fw.lanesChanged(now)
}

// carrying reports whether the lane has enough traffic for its loss to be up to date.
func (o *Outlet) carrying() bool {
	return o.active && o.delivered.rate > o.Capacity()/4
}

// trip returns the round trip to compare with siblings'. Other tenants' queue is in all of them alike.
func (o *Outlet) trip() time.Duration { return cmp.Or(o.state.Trip, o.state.RTT) }

// understudy returns the sibling whose lane would take this one's traffic, or nil.
func (o *Outlet) understudy() *access.Relay {
	for _, sibling := range o.fw.siblings.Trunk(o.to, func(s *access.Relay) bool { return s.Alive() && s.Lane(o.to).Up }) {
		return sibling
	}
	return nil
}

// compareLanes names this relay if most of its lanes are worse than its siblings'.
// It takes two, since one may be the fault of the far end.
func (h *health) compareLanes(now time.Time) {
	working, worse, complaint := 0, 0, ""
	for _, o := range h.fw.outlets {
		other := o.understudy()
		switch {
		case other == nil, now.Sub(o.partnerSickAt) < sickLife:
			o.comparison = checkup.Lane{}
		case o.ends.Queue > mesh.NoRelayQueue: // what it loses in a full relay is for weights to mend
		case o.Capacity() < lane.Slow && o.state.Queued(): // the lane that is used meets a queue that an idle one may miss
		case o.state.Up: // a bad lane goes down now and then, and comes back no better
			theirs := other.Lane(o.to)
			own := o.trip() - o.state.Spread // a queue that comes and goes is the link's, whichever lane happened to meet it
			o.comparison.Compare(now, checkup.LaneReading{RTT: own, Loss: o.state.Loss, Carrying: o.carrying()},
				checkup.LaneReading{RTT: theirs.RTT, Loss: theirs.Loss, Carrying: theirs.Carrying, Ailing: theirs.Ailing})
			working++
		}
		if text := o.comparison.Complaint(); text != "" {
			worse, complaint = worse+1, text
		}
		o.checkAiling(now)
	}
	if worse >= 2 && 2*worse > working && !h.Sick() {
		h.Findings.Raise(now, mesh.Diagnosis{Code: diagnosis.RelaySick, Subject: mesh.RelaySubject(h.cfg.Site, h.cfg.ID), Detail: complaint})
	}
}

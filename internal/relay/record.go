package relay

import (
	"time"

	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/partner"
)

// One answered ping brings a lane up, so one that loses nearly everything is never down for long.
// It is judged by what it delivers instead. Either end may be to blame, so hosts
// are sent to other lanes if any are better, and this one is given another partner.

const (
	// A lane is failing if it loses failingLoss of its packets in two periods in a row, or keeps going down.
	failingLoss   = 0.55
	failingPeriod = 2 * time.Second
	failingBytes  = 8 << 10 // in a period, or that says nothing
	// It is given failingRest, and then another try. The partner is called last for blameTime.
	failingRest = 20 * time.Second
	blameTime   = 2 * time.Minute
	// A partner that takes the call, and then answers no ping for muteTime, is blamed too.
	muteTime = 5 * time.Second
	// A lane that has found no better partner in searchTime has none that is not blamed.
	searchTime = 2 * partner.ReturnEvery
)

// record is how a lane has done with its present partner.
type record struct {
	since        time.Time
	sent, lost   float64 // since then
	lossy        bool    // in the period before
	falls        lane.Falls
	failingUntil time.Time
	mute         bool          // the lane has not been up since it was paired
	muteSince    time.Time     // its first report
	grace        time.Duration // added to muteTime

	blamed map[uint8]time.Time // when each far relay last was
}

// judge takes a lane's report, before that becomes its state.
func (o *Outlet) judge(now time.Time, s lane.State) {
	c := &o.record
	failing := c.falls.Note(now, s) >= lane.ManyFalls
	for _, slot := range s.Feedback.Slots {
		c.sent, c.lost = c.sent+slot.Sent, c.lost+slot.Lost
	}
	if now.Sub(c.since) >= failingPeriod {
		lossy := c.sent >= failingBytes && c.lost > failingLoss*c.sent && !s.Queued()
		failing = failing || (lossy && c.lossy)
		c.since, c.sent, c.lost, c.lossy = now, 0, 0, lossy
	}
	if c.muteSince.IsZero() {
		c.muteSince = now
	}
	c.mute = c.mute && !s.Up
	if c.mute && now.Sub(c.muteSince) >= muteTime+c.grace { // it would be given up, and then be called first again
		c.mute = false
		o.blamePartner(now)
	}
	if failing {
		c.failingUntil, c.falls, c.lossy = now.Add(failingRest), lane.Falls{}, false
		o.blamePartner(now)
	}
}

// Allow gives the lane that has just been paired more time to come up. See partner.Call.
func (o *Outlet) Allow(grace time.Duration) { o.record.grace = grace }

// blamePartner has the lane look for another.
func (o *Outlet) blamePartner(now time.Time) {
	switch since := now.Sub(o.record.blamed[o.partner]); {
	case since < searchTime: // many may ask at once
		return
	case since < blameTime, o.record.blamed == nil: // it has been kept because all the others were blamed too, and they get another turn
		o.record.blamed = make(map[uint8]time.Time)
	}
	o.record.blamed[o.partner] = now
}

// Shuns reports whether a far relay is to be the lane's partner only if no other will do.
func (o *Outlet) Shuns(now time.Time, far uint8) bool {
	return o.fw.FarSick(now, o.to, far) || now.Sub(o.record.blamed[far]) < blameTime
}

// Unhurried reports whether the link works by some lane, and is so slow that handshakes with many far relays at once could fill it.
// They would all run out of time together, again and again, and take that lane down too.
func (o *Outlet) Unhurried() bool {
	const longTrip = 500 * time.Millisecond
	link := o.fw.rows[o.fw.cfg.Site].Links[o.to]
	return link.Up && (o.Crawls() || link.RTT >= longTrip)
}

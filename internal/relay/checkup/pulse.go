package checkup

import (
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// One long pause counts as no more than longestStall, so it takes two late timers in a row to be starved.
	longestStall = 100 * time.Millisecond
	stallWeight  = 6
	// Loss is taken over the last lossPackets, or lossLife if that is shorter. It is
	// believed from leastResent packets, until none has been resent for lossStale.
	lossPackets = 8000
	lossLife    = 4 * time.Second
	leastResent = 2
	lossStale   = 2 * time.Second
	// mendTime is the longest that TCP waits to resend, before a LAN connection is given up.
	mendTime = 4 * time.Second
	// overflowTime is enough for TCP to resend what a full queue has dropped.
	overflowTime = 500 * time.Millisecond
	// sampleEvery is long enough for a rate to mean something.
	sampleEvery = 100 * time.Millisecond
)

// Pulse measures a relay's own vitals. The zero value is ready.
type Pulse struct {
	vitals            wire.Vitals
	sampled, resentAt time.Time
	mendedAt          time.Time
	peers             []peerTally
}

// Vitals returns the last measurements, of loss and timers.
func (p *Pulse) Vitals() wire.Vitals { return p.vitals }

// Woke records how late a timer was.
func (p *Pulse) Woke(late time.Duration) {
	p.vitals.Stall += (min(max(late, 0), longestStall) - p.vitals.Stall) / stallWeight
}

// Resending reports whether any packet has been lost lately.
func (p *Pulse) Resending(now time.Time) bool { return now.Sub(p.resentAt) < lossStale }

// Lossy reports whether the relay loses packets to several peers. That chokes a connection, whatever its far end is like.
func (p *Pulse) Lossy() bool { return p.vitals.Loss > accusedLoss }

// Due reports whether it is time for a Sample.
func (p *Pulse) Due(now time.Time) bool { return now.Sub(p.sampled) >= sampleEvery }

// peerTally is the packets lately sent to one node of the site.
type peerTally struct {
	peer              mesh.Subject
	delivered, resent float64
	fresh             float64 // delivered since the last sample
}

// CutOff says that the relay hears nobody. What it resends for that, now and as its
// connections come back one by one, is no sign of a lossy network.
func (p *Pulse) CutOff(now time.Time) { p.peers, p.mendedAt = p.peers[:0], now.Add(mendTime) }

// Overflow says that the relay is near all that it can carry. What it resends for that is no sign either.
func (p *Pulse) Overflow(now time.Time) {
	if until := now.Add(overflowTime); until.After(p.mendedAt) {
		p.mendedAt = until
	}
}

// Count takes what became of the packets sent on one connection since the last Sample.
func (p *Pulse) Count(now time.Time, peer mesh.Subject, delivered, resent int) {
	if delivered == 0 || now.Before(p.mendedAt) {
		return // an outage has packets resent, and none delivered
	}
	i := slices.IndexFunc(p.peers, func(t peerTally) bool { return t.peer == peer })
	if i < 0 {
		i, p.peers = len(p.peers), append(p.peers, peerTally{peer: peer})
	}
	t := &p.peers[i]
	t.delivered += float64(delivered)
	t.fresh += float64(delivered)
	t.resent += float64(min(resent, delivered/2))
	if resent > 0 {
		p.resentAt = now
	}
}

// Sample brings the loss up to date.
func (p *Pulse) Sample(now time.Time) {
	elapsed := now.Sub(p.sampled).Seconds()
	p.sampled = now

	var all, worst peerTally
	for _, t := range p.peers {
		all.delivered, all.resent, all.fresh = all.delivered+t.delivered, all.resent+t.resent, all.fresh+t.fresh
		if t.resent > worst.resent {
			worst = t
		}
	}
	// The worst peer is left out. If its network is slow, everyone's packets overflow its queue.
	p.vitals.Loss = 0
	if resent := all.resent - worst.resent; resent >= leastResent && p.Resending(now) {
		p.vitals.Loss = resent / (all.delivered - worst.delivered + resent)
	}

	kept := math.Exp(-elapsed/lossLife.Seconds() - all.fresh/lossPackets)
	for i, t := range p.peers {
		p.peers[i] = peerTally{peer: t.peer, delivered: t.delivered * kept, resent: t.resent * kept}
	}
	p.peers = slices.DeleteFunc(p.peers, func(t peerTally) bool { return t.delivered < 0.1 })
}

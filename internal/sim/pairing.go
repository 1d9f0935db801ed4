package sim

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lane"
	"github.com/braid-net/braid/internal/mesh"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/wire"
)

// This file imitates package node's way of finding a partner.

// carrier is the sending end of a lane of either kind.
type carrier interface {
	// wake must not call the source.
	wake()
	// stop reports the lane as down, and returns what it holds.
	stop()
}

// pairing keeps a relay's lane to one site going. It is the lane's source.
type pairing struct {
	*process
	*relay.Outlet
	to      mesh.Site
	wait    time.Duration
	partner *process // nil between lanes
	lane    carrier
	wasUp   time.Duration
}

var _ lane.Source = (*pairing)(nil)

// candidates lists the far site's relays, this relay's own partner first.
func (p *pairing) candidates() []*machine {
	far := p.world.relayAt[p.to]
	first := p.id * len(far) / p.world.relays[p.site]
	return slices.Concat(far[first:], far[:first])
}

func (p *pairing) search() {
	p.find(p.candidates(), true, func(far *process) {
		if far != nil {
			p.use(far)
			return
		}
		p.after(p.wait, p.search)
		p.wait = min(2*p.wait, lane.HeadStart)
	})
}

// find gives done the first of the candidates to answer, or nil if none does.
func (p *pairing) find(candidates []*machine, secludedToo bool, done func(*process)) {
	started, failed, found := 0, 0, false
	var start func(i int)
	start = func(i int) {
		if found || i != started || i == len(candidates) {
			return
		}
		started++
		p.dial(candidates[i], func(far *process) {
			switch {
			case found:
			case far != nil && !far.relay.draining && (secludedToo || !far.secluded()):
				found = true
				done(far)
			default:
				if failed++; failed == len(candidates) {
					done(nil)
				}
				start(i + 1)
			}
		})
		stagger := lane.DialStagger
		if i == 0 {
			stagger = lane.HeadStart
		}
		p.after(stagger, func() { start(i + 1) })
	}
	start(0)
}

// use runs a lane to a partner until it fails, or a better one answers.
func (p *pairing) use(far *process) {
	w := p.world
	var l carrier
	if w.coarse {
		l = newCoarseLane(p, far)
	} else {
		l = newPacketLane(p, far)
	}
	p.partner, p.lane, p.wait, p.wasUp = far, l, lane.DialStagger, w.now
	p.OnReady(l.wake)
	leave := func(better *process) {
		if p.lane != l {
			return
		}
		p.partner, p.lane = nil, nil
		if l.stop(); better != nil {
			p.use(better)
		} else {
			p.search()
		}
	}
	closed := func() {
		if w.passes(far.machine, p.machine) {
			p.after(w.links[far.site][p.site].delay, func() { leave(nil) })
		}
	}
	far.relay.onDrain = append(far.relay.onDrain, closed)
	far.onKill = append(far.onKill, closed)

	var check, improve func()
	check = func() {
		if w.now-p.wasUp >= lane.GiveUpTime {
			leave(nil)
		}
		if p.lane == l {
			if p.State().Up {
				p.wasUp = w.now
			}
			p.after(lane.CheckEvery, check)
		}
	}
	improved := func(better *process) {
		if better != nil {
			leave(better)
		} else {
			p.after(lane.ReturnEvery, improve)
		}
	}
	improve = func() {
		all := p.candidates()
		switch i := slices.Index(all, far.machine); {
		case p.lane != l:
		case far.secluded() && w.passes(far.machine, p.machine):
			p.find(slices.Concat(all[i+1:], all[:i]), true, improved)
		case i != 0:
			p.find(all[:1], false, improved)
		default:
			improved(nil)
		}
	}
	p.after(lane.CheckEvery, check)
	p.after(lane.ReturnEvery, improve)
}

func (p *process) secluded() bool { return !p.dead && !p.paused && p.relay.core.Secluded(p.now()) }

// fromLane gives a relay a frame that has crossed a link. No lane's checks can see what happens to it here.
func (p *process) fromLane(from mesh.Site, f *wire.Frame) {
	if p.world.chance(p.tamper) {
		p.world.flip(f.B)
	}
	p.relay.core.FromLane(p.now(), from, f)
}

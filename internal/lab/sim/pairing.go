package sim

import (
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/relay/lane"
	"github.com/braid-net/braid/internal/relay/partner"
)

// carrier is the sending end of a lane of either kind.
type carrier interface {
	// wake must not call the source.
	wake()
	// stop reports the lane as down, and returns what it holds.
	stop()
}

// pairing runs the production partner.Search for one far site. It is the lane's source.
type pairing struct {
	*process
	*relay.Outlet
	to      mesh.Site
	search  *partner.Search[*machine]
	partner *process // nil between lanes
}

var _ lane.Source = (*pairing)(nil)

func newPairing(p *process, to mesh.Site) *pairing {
	pair := &pairing{process: p, Outlet: p.relay.core.Outlet(to), to: to}
	pair.search = partner.NewSearch(pair, p.now().Add(partner.StartDelay))
	p.drive(pair.search)
	return pair
}

func (p *pairing) Candidates() []*machine {
	return partner.OwnFirst(p.world.relayAt[p.to], p.id, p.world.relays[p.site])
}

func (p *pairing) Sick(far *machine) bool { return p.Shuns(p.now(), uint8(far.id)) }

func (p *pairing) Promising(far *machine) bool { return p.Outlet.Promising(uint8(far.id)) }

func (p *pairing) Sought(far *machine) bool { return p.Outlet.Sought(p.now(), uint8(far.id)) }

func (p *pairing) Busy() bool { return p.relay.core.Table(p.now()).Busy() }

func (p *pairing) Call(to *machine) partner.Call {
	c := &laneCall{pairing: p}
	p.dial(to, func(far *process) {
		c.far = far
		if far == nil || far.relay.draining {
			p.search.Ended(p.now(), c)
			return
		}
		alone := far.alone()
		c.greeter.Update(alone)
		p.search.Heard(p.now(), c, alone)
	})
	return c
}

// laneCall is both ends of the connection that pairs two relays.
type laneCall struct {
	*pairing
	far     *process
	greeter partner.Greeter
	lane    carrier // nil unless open
}

func (c *laneCall) OpenLane() {
	if c.world.coarse {
		c.lane = newCoarseLane(c.pairing, c.far)
	} else {
		c.lane = newPacketLane(c.pairing, c.far)
	}
	c.partner = c.far
	c.Paired(uint8(c.far.id))
	c.OnReady(c.lane.wake)
	closed := func() {
		if c.world.passes(c.far.machine, c.machine) {
			c.fromFar(func() { c.search.Ended(c.now(), c) })
		}
	}
	c.far.relay.onDrain = append(c.far.relay.onDrain, closed)
	c.far.onKill = append(c.far.onKill, closed)
	c.far.after(partner.CheckEvery, c.tellIfAlone)
}

// tellIfAlone runs at the far end. News waits while it cannot pass, as it would in TCP.
func (c *laneCall) tellIfAlone() {
	if c.lane == nil || c.dead {
		return
	}
	if alone := c.far.alone(); c.world.passes(c.far.machine, c.machine) && c.greeter.Update(alone) {
		c.fromFar(func() { c.search.Heard(c.now(), c, alone) })
	}
	c.far.after(partner.CheckEvery, c.tellIfAlone)
}

func (c *laneCall) fromFar(arrived func()) { c.after(c.world.links[c.to][c.site].delay, arrived) }

func (*laneCall) Grace() time.Duration { return 0 } // its lanes need no handshake

func (c *laneCall) LaneUp() bool { return c.State().Up }

func (c *laneCall) HangUp() {
	if l := c.lane; l != nil {
		c.partner, c.lane = nil, nil
		l.stop()
	}
}

func (p *process) alone() bool { return !p.dead && !p.paused && p.relay.core.Alone(p.now()) }

// fromLane gives a relay a frame that has crossed a link. No lane's checks can see what happens to it here.
func (p *process) fromLane(from mesh.Site, f *wire.Frame) {
	if len(f.B) > p.tamperOver && p.world.chance(p.tamper) {
		p.world.flip(f.B)
	}
	if p.world.hooks.toRelay != nil {
		p.world.hooks.toRelay(p, f)
	}
	p.relay.core.FromLane(p.now(), from, f)
}

package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
	"github.com/braid-net/braid/internal/proto/wire"
)

// Drop is a reason for not forwarding a frame.
type Drop int

// The reasons. For all but the first three, a chunk's source is told.
const (
	Malformed Drop = iota
	Damaged        // a table, plan or report failed its end-to-end check
	Forbidden      // its sender may not send such a frame
	NoHost
	HostFull
	NoLane
	Congested
	Drops
)

func (d Drop) String() string {
	return [...]string{"malformed", "damaged", "forbidden", "no_host", "host_full", "no_lane", "congested"}[d]
}

// Stats are a relay's counters.
type Stats struct {
	Dropped     [Drops]uint64
	Sent        []uint64  // bytes handed to each site's lane
	Link        mesh.Sent // bytes that all its lanes gave to their links
	Spent       float64   // what those bytes cost, at the prices of their time
	Delivered   uint64    // bytes handed to hosts
	Accusations uint64    // times that it has found a sibling ill
	Queued      int       // bytes waiting for lanes
}

// control is the rest of a relay, as its Forwarder sees it. No chunk goes through it.
type control interface {
	// takeRouted keeps a frame that has reached this site and is for a relay: gossip, a plan, a pull or a question.
	takeRouted(now time.Time, f *wire.Frame)
	// takeLocal borrows a client's frame for this relay: a checkup, work or a report.
	takeLocal(now time.Time, c *Client, f *wire.Frame) error
	// hurry has the lead told soon, and reportNow at once.
	hurry(now time.Time)
	reportNow(now time.Time)
}

// Forwarder moves frames between a relay's clients and its lanes. It only reads the table.
type Forwarder struct {
	*view
	control control

	outlets  []*Outlet
	clients  []*Client // in order of arrival
	hosts    map[uint16]*Client
	roll     uint32      // counts changes to hosts
	status   wire.Status // scratch
	stats    Stats
	taken    uint64 // bytes of the frames that have come, from clients and lanes
	Trace    *trace.Recorder
	draining bool
	scatter  uint32 // a pseudo-random sequence
}

func newForwarder(v *view, c control) *Forwarder {
	return &Forwarder{view: v, control: c, hosts: make(map[uint16]*Client), Trace: trace.NewRecorder(v.deadline)}
}

func (fw *Forwarder) widen(sites int) {
	for to := len(fw.outlets); to < sites; to++ {
		fw.outlets = append(fw.outlets, &Outlet{fw: fw, to: mesh.Site(to), wake: func() {}, width: 1})
	}
	fw.status, fw.stats.Sent = mesh.Pad(fw.status, sites), mesh.Pad(fw.stats.Sent, sites)
	for _, c := range fw.clients {
		c.accounts = mesh.Pad(c.accounts, sites)
	}
}

// follow takes each new table, and the paces that came with it.
func (fw *Forwarder) follow(now time.Time, paces []mesh.Pace) {
	own := fw.rows[fw.cfg.Site]
	fw.siblings.SetWidths(own)
	for far, o := range fw.outlets {
		o.checkAiling(now)
		o.noteRow(now)
		o.back = fw.rows[far].Links[fw.cfg.Site]
		o.ends = fw.endsOf(now, fw.cfg.ID, o.to, o.partner)
		o.follow(int(own.Links[far].Width), paces[far].Times(o.ends.Weight))
	}
}

// Outlet returns the queue for the lane to a site.
func (fw *Forwarder) Outlet(to mesh.Site) *Outlet { return fw.outlets[to] }

// Stats returns the counters. Sent is the relay's own list.
func (fw *Forwarder) Stats() Stats { return fw.stats }

// Drain makes the site's other nodes stop choosing this relay's lanes.
func (fw *Forwarder) Drain(now time.Time) {
	fw.draining = true
	fw.lanesChanged(now)
}

// FromLane takes a frame that a relay of another site sent.
func (fw *Forwarder) FromLane(now time.Time, from mesh.Site, f *wire.Frame) {
	fw.taken += uint64(len(f.B))
	if f.Validate() != nil {
		fw.drop(now, f, Malformed)
		return
	}
	if f.Sites() == 0 || f.Arrived() || f.Site(f.Hop()) != from || f.Site(f.Hop()+1) != fw.cfg.Site {
		fw.drop(now, f, Forbidden)
		return
	}
	f.Advance()
	fw.forward(now, f)
}

// forward takes a routed frame that is at this site and that no client chose a lane for.
func (fw *Forwarder) forward(now time.Time, f *wire.Frame) {
	if f.Arrived() {
		fw.deliver(now, f)
		return
	}
	if int(f.Site(f.Hop()+1)) >= len(fw.outlets) { // a site that is new to this relay
		fw.drop(now, f, NoLane)
		return
	}
	own := fw.outlets[f.Site(f.Hop()+1)]
	if turn := f.Turn(); turn > 0 && !f.Has(wire.Passed) {
		if lanes := fw.lanesTo(own.to); len(lanes) > 0 {
			if f.Kind() == wire.KindQuestion || f.Kind() == wire.KindAnswer { // a scout must try every way, but these need only one
				lanes = access.Fittest(lanes, own.shuns)
			}
			fw.sendBy(now, lanes[(int(fw.cfg.ID)+(turn-1)*max(len(lanes)/(wire.Turns-1), 1))%len(lanes)], f)
			return
		}
	}
	if !f.Has(wire.Passed) {
		if sibling, _ := fw.siblings.Pick(own.to, f.Class(), nil); sibling != nil && !own.beats(sibling, f.Class()) {
			fw.pass(now, sibling, f)
			return
		}
	}
	switch {
	case own.state.Up:
		own.push(now, f, nil)
	case !fw.stray(now, own.to, f):
		fw.drop(now, f, NoLane)
	}
}

// stray gives a frame to any sibling, if the table says that the site has a lane
// for it, and this relay cannot hear every one that might have that lane.
func (fw *Forwarder) stray(now time.Time, to mesh.Site, f *wire.Frame) bool {
	unheard := func(s *access.Relay) bool { return !fw.hears(s.ID) }
	if f.Has(wire.Passed|wire.Strayed) || !fw.rows[fw.cfg.Site].Links[to].Up || !slices.ContainsFunc(fw.siblings.Relays(), unheard) {
		return false
	}
	sibling := fw.siblings.Nth(fw.scattered())
	if sibling == nil {
		return false
	}
	f.Set(wire.Strayed)
	if !sibling.Send(now, f) {
		fw.stats.Dropped[Congested]++
	}
	return true
}

// scattered returns the next of a sequence with no pattern.
func (fw *Forwarder) scattered() int {
	fw.scatter = fw.scatter*1664525 + 1013904223
	return int(fw.scatter >> 16)
}

func (fw *Forwarder) pass(now time.Time, sibling *access.Relay, f *wire.Frame) {
	f.Set(wire.Passed)
	if !sibling.Send(now, f) {
		fw.stats.Dropped[Congested]++
	}
}

func (fw *Forwarder) deliver(now time.Time, f *wire.Frame) {
	switch f.Kind() {
	case wire.KindGossip, wire.KindPlan, wire.KindPull, wire.KindQuestion:
		fw.control.takeRouted(now, f)
		return
	case wire.KindEcho:
		fw.echo(now, f)
		return
	case wire.KindTraceAnswer:
		fw.tellWatchers(f)
		f.Release()
		return
	case wire.KindTraceQuestion:
		if fw.takeTraceQuestion(now, f) {
			return
		}
	}
	host, size := fw.hosts[f.Dest().ID], len(f.B)
	if f.ForEveryone() || f.Kind() == wire.KindAnswer { // the process that asked may not have the newest connection
		fw.tellTwins(host, f)
	}
	switch {
	case host != nil && host.port.Send(f):
		fw.stats.Delivered += uint64(size)
	case host != nil:
		fw.drop(now, f, HostFull)
	default:
		// This relay is not in the host's circle, or has only just started. A sibling may
		// not know yet that it has lost the host, so they are tried in no fixed pattern.
		if sibling := fw.siblings.NthWith(fw.scattered(), f.Dest().ID); sibling != nil && !f.Has(wire.Passed) {
			fw.pass(now, sibling, f)
		} else {
			fw.drop(now, f, NoHost)
		}
	}
}

// drop gives up on a frame, and tells a chunk's source so that it need not time out.
func (fw *Forwarder) drop(now time.Time, f *wire.Frame, why Drop) {
	fw.stats.Dropped[why]++
	if why > Forbidden {
		if notice := f.Bounce(); notice != nil {
			fw.forward(now, notice)
		}
	}
	f.Release()
}

// lanesTo returns the relays, this one among them, whose lanes to a site are up.
func (fw *Forwarder) lanesTo(to mesh.Site) []*access.Relay {
	return slices.DeleteFunc(slices.Clone(fw.siblings.Relays()), func(s *access.Relay) bool {
		if s.ID == fw.cfg.ID {
			return !fw.outlets[to].status().Up
		}
		return !s.Alive() || !s.Lane(to).Up
	})
}

// sendBy sends a frame on the lane of one of those.
func (fw *Forwarder) sendBy(now time.Time, relay *access.Relay, f *wire.Frame) {
	if relay.ID == fw.cfg.ID {
		fw.outlets[f.Site(f.Hop()+1)].push(now, f, nil)
	} else {
		fw.pass(now, relay, f)
	}
}

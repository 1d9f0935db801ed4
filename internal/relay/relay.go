// Package relay is a site's gateway, as a state machine. It never waits for its
// disk, and is not safe for concurrent use.
//
// A frame comes from a client on the LAN (clients.go) or from a lane, and is
// delivered to a host or queued for the lane to its next site (outlet.go).
// Clients are held back by credit. Frames from other sites cannot be, so one
// that would wait too long is bounced to its source. No queue ever waits on
// another, so no cycle of relays can deadlock.
//
// Relays also keep the table of links. Each reports to its site's lead, the
// lowest one alive (site.go), which gossips with other sites' leads (lead.go)
// and decides when idle links are measured (probe.go). They examine each
// other, and avoid one that is ill (health.go). They keep the records of jobs' runs (runs.go).
package relay

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	busyTick = 10 * time.Millisecond
	idleTick = 250 * time.Millisecond
)

// Config is what a relay is told. Of it, Reconfigure can change Relays, Policies and Uplink, and Widen Sites.
type Config struct {
	Site     mesh.Site
	ID       uint8
	Sites    int
	Relays   []uint8       // of this site, this one included
	LaneRate float64       // bytes a second that one lane should carry before its trunk widens
	Policies []mesh.Policy // by far site; may be nil
	Uplink   mesh.Uplink   // as the cluster file states it, with headers
	Desk     *panel.Desk   // before its disk; the caller runs its batches
}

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
	Delivered   uint64    // bytes handed to hosts
	Accusations uint64    // times that it has found a sibling ill
	Queued      int       // bytes waiting for lanes
}

// Relay is one relay.
type Relay struct {
	// Findings go out with every report.
	Findings mesh.Findings
	Revision uint32 // of the cluster file; likewise

	cfg      Config
	outlets  []*Outlet
	clients  []*Client // in order of arrival
	hosts    map[uint16]*Client
	roll     uint32      // counts changes to hosts
	siblings *access.Set // its own entry stands for its own lanes, and is never alive
	status   wire.Status // scratch
	stats    Stats
	draining bool
	scatter  uint32 // a pseudo-random sequence
	deadline time.Time
	lateness lateness

	site   siteState
	lead   leadState
	health healthState
}

// New returns a relay with no connections.
func New(cfg Config, now time.Time) *Relay {
	r := &Relay{cfg: cfg, hosts: make(map[uint16]*Client), siblings: access.New(cfg.Site, cfg.Sites, cfg.Relays), deadline: now}
	r.site.started, r.site.heard = now, now
	r.siblings.SetSelf(cfg.ID)
	r.Widen(cfg.Sites)
	cfg.Desk.KeepWills(nil, r.copyWills)
	return r
}

// Reconfigure changes the site's relays, the links' policies and the stated uplink.
func (r *Relay) Reconfigure(relays []uint8, policies []mesh.Policy, uplink mesh.Uplink) {
	r.cfg.Relays, r.cfg.Policies, r.cfg.Uplink = relays, policies, uplink
	r.siblings.SetRelays(relays)
}

// Outlet returns the queue for the lane to a site.
func (r *Relay) Outlet(to mesh.Site) *Outlet { return r.outlets[to] }

// Stats returns the counters. Sent is the relay's own list.
func (r *Relay) Stats() Stats { return r.stats }

// Drain makes the site's other nodes stop choosing this relay's lanes.
func (r *Relay) Drain(now time.Time) {
	r.draining = true
	r.lanesChanged(now)
}

// FromLane takes a frame that a relay of another site sent.
func (r *Relay) FromLane(now time.Time, from mesh.Site, f *wire.Frame) {
	if f.Validate() != nil {
		r.drop(now, f, Malformed)
		return
	}
	if f.Sites() == 0 || f.Arrived() || f.Site(f.Hop()) != from || f.Site(f.Hop()+1) != r.cfg.Site {
		r.drop(now, f, Forbidden)
		return
	}
	f.Advance()
	r.forward(now, f)
}

// forward takes a routed frame that is at this site and that no client chose a lane for.
func (r *Relay) forward(now time.Time, f *wire.Frame) {
	if f.Arrived() {
		r.deliver(now, f)
		return
	}
	if int(f.Site(f.Hop()+1)) >= len(r.outlets) { // a site that is new to this relay
		r.drop(now, f, NoLane)
		return
	}
	own := r.outlets[f.Site(f.Hop()+1)]
	if turn := f.Turn(); turn > 0 && !f.Has(wire.Passed) {
		if lanes := r.lanesTo(own.to); len(lanes) > 0 {
			if f.Kind() == wire.KindQuestion || f.Kind() == wire.KindAnswer { // a scout must try every way, but these need only one
				lanes = access.Fittest(lanes, own.shuns)
			}
			r.sendBy(now, lanes[(int(r.cfg.ID)+(turn-1)*max(len(lanes)/(wire.Turns-1), 1))%len(lanes)], f)
			return
		}
	}
	if !f.Has(wire.Passed) {
		if sibling, _ := r.siblings.Pick(own.to, f.Class(), nil); sibling != nil && !own.beats(sibling, f.Class()) {
			r.pass(now, sibling, f)
			return
		}
	}
	switch {
	case own.state.Up:
		own.push(now, f, nil)
	case !r.stray(now, own.to, f):
		r.drop(now, f, NoLane)
	}
}

// stray gives a frame to any sibling, if the table says that the site has a lane
// for it, and this relay cannot hear every one that might have that lane.
func (r *Relay) stray(now time.Time, to mesh.Site, f *wire.Frame) bool {
	unheard := func(s *access.Relay) bool { return !r.hears(s.ID) }
	if f.Has(wire.Passed|wire.Strayed) || !r.site.rows[r.cfg.Site].Links[to].Up || !slices.ContainsFunc(r.siblings.Relays(), unheard) {
		return false
	}
	sibling := r.siblings.Nth(r.scattered())
	if sibling == nil {
		return false
	}
	f.Set(wire.Strayed)
	if !sibling.Send(now, f) {
		r.stats.Dropped[Congested]++
	}
	return true
}

func (r *Relay) hears(id uint8) bool {
	sibling := r.siblings.Relay(id)
	return id == r.cfg.ID || (sibling != nil && sibling.Alive())
}

// scattered returns the next of a sequence with no pattern.
func (r *Relay) scattered() int {
	r.scatter = r.scatter*1664525 + 1013904223
	return int(r.scatter >> 16)
}

func (r *Relay) pass(now time.Time, sibling *access.Relay, f *wire.Frame) {
	f.Set(wire.Passed)
	if !sibling.Send(now, f) {
		r.stats.Dropped[Congested]++
	}
}

func (r *Relay) deliver(now time.Time, f *wire.Frame) {
	if f.Kind() == wire.KindGossip || f.Kind() == wire.KindPlan {
		r.toLead(now, f)
		return
	}
	if f.Kind() == wire.KindEcho {
		r.echo(now, f)
		return
	}
	if f.Kind() == wire.KindPull {
		r.takePull(now, f)
		return
	}
	if f.Kind() == wire.KindQuestion {
		r.absorbed(now, f, r.takeQuestion(now, f))
		return
	}
	host, size := r.hosts[f.Dest().ID], len(f.B)
	if f.ForEveryone() || f.Kind() == wire.KindAnswer { // the process that asked may not have the newest connection
		r.tellTwins(host, f)
	}
	switch {
	case host != nil && host.port.Send(f):
		r.stats.Delivered += uint64(size)
	case host != nil:
		r.drop(now, f, HostFull)
	default:
		// This relay is not in the host's circle, or has only just started. A sibling may
		// not know yet that it has lost the host, so they are tried in no fixed pattern.
		if sibling := r.siblings.NthWith(r.scattered(), f.Dest().ID); sibling != nil && !f.Has(wire.Passed) {
			r.pass(now, sibling, f)
		} else {
			r.drop(now, f, NoHost)
		}
	}
}

// drop gives up on a frame, and tells a chunk's source so that it need not time out.
func (r *Relay) drop(now time.Time, f *wire.Frame, why Drop) {
	r.stats.Dropped[why]++
	if why > Forbidden {
		if notice := f.Bounce(); notice != nil {
			r.forward(now, notice)
		}
	}
	f.Release()
}

// Deadline returns when Tick is next due.
func (r *Relay) Deadline() time.Time { return r.deadline }

func (r *Relay) tickBy(t time.Time) {
	if t.Before(r.deadline) {
		r.deadline = t
	}
}

// Tick does all that is due.
func (r *Relay) Tick(now time.Time) {
	r.health.pulse.Woke(now.Sub(r.deadline))
	r.lateness.note(now.Sub(r.deadline))
	r.deadline = now.Add(idleTick)
	r.siblings.Tick(now)
	for _, o := range r.outlets {
		o.tick(now)
	}
	r.tickHealth(now)
	r.tickSite(now)
	r.tickClients(now)
	r.cfg.Desk.Tick(now, r.cfg.Sites, peers{Relay: r})
	if r.stats.Queued > 0 || r.site.busy {
		r.tickBy(now.Add(busyTick))
	}
	if due := r.site.reportDue(); due.After(now) {
		r.tickBy(due)
	}
}

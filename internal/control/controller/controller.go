// Package controller publishes plans. It is a client of its own site's relays,
// from which it gets the table and through which it reaches every other site.
// It remembers nothing that matters, and is a state machine that is not safe
// for concurrent use. Package planner does the thinking.
package controller

import (
	"slices"
	"time"

	"github.com/braid-net/braid/internal/control/planner"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/wire"
)

const (
	// Period is the longest between two plans.
	Period = 250 * time.Millisecond
	// busyPeriod applies while there is work, when a step has only a few plans in which to adapt.
	busyPeriod = 100 * time.Millisecond
)

// Config is what a controller is told.
type Config struct {
	Site   mesh.Site
	Hosts  []int // how many each site has
	Relays []uint8
}

// Controller is one controller.
type Controller struct {
	Access *access.Client

	cfg      Config
	planner  *planner.Planner
	plan     mesh.HeldPlan
	deadline time.Time
	rejected uint64
}

// New returns a controller that knows nothing.
func New(cfg Config, now time.Time) *Controller {
	return &Controller{
		Access: access.NewClient(cfg.Site, len(cfg.Hosts), cfg.Relays, 0),
		cfg:    cfg,
		planner: planner.New(planner.Config{Sites: len(cfg.Hosts), JobSites: sitesWith(cfg.Hosts),
			Controller: uint64(now.UnixNano())}),
		deadline: now,
	}
}

func sitesWith(hosts []int) (sites mesh.SiteSet) {
	for site, count := range hosts {
		if count > 0 {
			sites = sites.With(mesh.Site(site))
		}
	}
	return sites
}

// SetHosts changes how many hosts each site has, and may add sites.
func (c *Controller) SetHosts(hosts []int) {
	c.cfg.Hosts = hosts
	c.Access.Widen(len(hosts))
}

// Plan returns the last plan published.
func (c *Controller) Plan() mesh.HeldPlan { return c.plan }

// Rejected returns how many frames were malformed.
func (c *Controller) Rejected() uint64 { return c.rejected }

// FromRelay takes a frame from one of the site's relays.
func (c *Controller) FromRelay(now time.Time, relay uint8, f *wire.Frame) {
	old := c.Access.Table
	if c.Access.Receive(now, relay, f) != nil {
		c.rejected++
	} else if f.Kind() == wire.KindBulletin && !slices.EqualFunc(c.Access.Table, old, func(row, old mesh.Row) bool { return !row.Moved(old) }) {
		// A probe has found something, so a step may be about to begin.
		c.deadline = now.Add(min(c.deadline.Sub(now), max(c.plan.Published.Add(busyPeriod).Sub(now), 0)))
	}
	f.Release()
}

// Deadline returns when Tick is next due.
func (c *Controller) Deadline() time.Time { return c.deadline }

// Tick publishes a plan, unless the controller has lost sight of the network.
func (c *Controller) Tick(now time.Time) {
	up := c.Access
	up.Tick(now)
	up.Report(now, false, func() mesh.Work { return mesh.NewWork(len(c.cfg.Hosts)) })
	c.deadline = now.Add(Period)
	if up.Table.Busy() {
		c.deadline = now.Add(busyPeriod)
	}
	if now.Sub(up.TableAt) > mesh.PlanLife {
		return
	}
	c.planner.SetSites(len(up.Table), sitesWith(c.cfg.Hosts))
	c.plan = mesh.HeldPlan{Plan: c.planner.Plan(now, up.Table), Published: now}
	copies := newCopies(c.plan.Plan, c.cfg.Site)
	// A slow link takes only the first few copies, so each site has its turn at being first.
	first := int(c.plan.Version * 0x9e3779b9 >> 16 % uint64(len(up.Table)))
	for i := range len(up.Table) {
		site := mesh.Site((first + i) % len(up.Table))
		route := up.PathTo(site)
		if route == nil {
			continue
		}
		relay, turn := c.wayFor(route)
		if f := wire.With(wire.Header{Kind: wire.KindPlan, Flags: wire.Turn(turn), Route: route}, copies.to(site)); relay != nil && f != nil {
			relay.Send(now, f)
		}
	}
}

// wayFor returns the relay that takes the present plan along a route, and its turn at third sites. Nothing
// says whether plans arrive, so on a link with room to spare one in otherEvery takes the other ways in turn.
func (c *Controller) wayFor(route []mesh.Site) (*access.Relay, uint8) {
	const otherEvery, roomy = 3, 200e3
	up := c.Access
	if c.plan.Version%otherEvery == 0 && len(route) > 1 && up.Table[route[0]].Links[route[1]].Capacity >= roomy {
		others := slices.DeleteFunc(up.Firsts(route), (*access.Relay).Suspect)
		if n := c.plan.Version / otherEvery; len(others) > 0 {
			return others[n%uint64(len(others))], uint8(n % (wire.Turns - 1))
		}
	}
	relay, _ := up.First(route, wire.Control, nil)
	return relay, 0
}

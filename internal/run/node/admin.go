package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/control/controller"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/relay"
	"github.com/braid-net/braid/internal/sys/admin"
)

// health does not depend on other nodes: a relay that a scheduler took out of
// service because of a far site's fault could not carry the detour around it.
func (r *Relay) health() (h admin.Health) {
	c := r.cluster.Load()
	if r.draining.Err() != nil {
		h.Unready = "draining"
	}
	r.Inspect(func(now time.Time, core *relay.Relay) {
		h.Problems = diagnosis.Explain(core.Diagnoses(now), c.SiteName)
		if slices.ContainsFunc(core.Findings.Standing(now), r.isShutOut) {
			h.Unready = "its cluster file differs from its peers'"
		}
		if c.Controller != nil && !core.Plan().Live(now) {
			h.Warnings = append(h.Warnings, admin.NoController)
		}
		for _, site := range r.farSites() {
			if !core.Outlet(site.to).State().Up {
				h.Warnings = append(h.Warnings, fmt.Sprintf("no lane to %s", site.name))
			}
		}
	})
	return h
}

func (r *Relay) isShutOut(d mesh.Diagnosis) bool {
	return d.Code == diagnosis.FileDiffers && d.Subject == r.book.Subject(r.node.Identity)
}

func (r *Relay) metrics(m *admin.Metrics) {
	m.Counter("relay_refused", "Connections and packets that came from strangers, or made no sense.", float64(r.Refused()))
	r.Inspect(func(now time.Time, core *relay.Relay) {
		stats := core.Stats()
		m.Flag("plan_live", "Whether a live controller's plan is in force.", core.Plan().Live(now))
		m.Flag("relay_shunned", "Whether traffic avoids the relay as sick, confirmed or not.", core.Sick())
		m.Counter("relay_accusations", "Times that the relay has found a sibling ill.", float64(stats.Accusations))
		m.Gauge("relay_lan_loss_ratio", "The share of what it sends inside its site that it must send again.", core.Vitals().Loss)
		m.Gauge("relay_timer_lateness_seconds", "How late its timers are, on average.", core.Vitals().Stall.Seconds())
		load := core.Load()
		m.Gauge("relay_capacity_bytes_per_second", "What it carried when it was last full; 0 if it has not been.", load.Capacity)
		m.Gauge("relay_machine_queue_seconds", "What its card, kernel and processors add to a round trip under load.", load.Queue.Seconds())
		m.Gauge("relay_weight_ratio", "Its share of each trunk, beside 1 for its fittest siblings.", load.Weight())
		m.Gauge("relay_hosts", "Hosts attached.", float64(core.Hosts()))
		m.Gauge("relay_runs_bytes", "What the relay keeps on disk for jobs.", float64(r.runs.desk.Health(now).Size))
		unheard := slices.ContainsFunc(r.farSites(), func(site farSite) bool { return !r.runs.desk.HasPulled(site.to) })
		m.Flag("relay_catching_up", "Whether it has yet to pull the runs of jobs from some site.", unheard || r.runs.desk.CatchingUp(now))
		m.Gauge("relay_queued_bytes", "Bytes waiting for lanes.", float64(stats.Queued))
		m.Counter("relay_delivered_bytes", "Bytes handed to hosts.", float64(stats.Delivered))
		m.Counter("relay_cost", "What the bytes given to the links have cost, at the cluster file's prices.", stats.Spent)
		for purpose, n := range stats.Link {
			m.Counter("relay_sent_bytes", "Bytes given to the links.", float64(n), "purpose", mesh.Purpose(purpose).String())
		}
		for why, n := range stats.Dropped {
			m.Counter("relay_dropped", "Frames not forwarded.", float64(n), "reason", relay.Drop(why).String())
		}
		for _, site := range r.farSites() {
			lane := core.Outlet(site.to).State()
			m.Counter("lane_sent_bytes", "Bytes handed to the lane.", float64(stats.Sent[site.to]), "to", site.name)
			m.Flag("lane_up", "Whether the relay's lane to a site works.", lane.Up, "to", site.name)
			m.Gauge("lane_rtt_seconds", "The lane's round trip with no queue.", lane.RTT.Seconds(), "to", site.name)
			m.Gauge("lane_loss_ratio", "The share of the lane's packets lost at random.", lane.Loss, "to", site.name)
		}
	})
}

// Admin returns what the relay shows to operators.
func (r *Relay) Admin() admin.Source { return admin.Source{Health: r.health, Metrics: r.metrics} }

// Admin returns what the controller shows to operators.
func (c *Controller) Admin() admin.Source {
	return admin.Source{Health: c.health, Metrics: c.metrics, Page: c.observer.Page()}
}

func (c *Controller) look() (s watch.Sight) {
	c.Inspect(func(now time.Time, core *controller.Controller) {
		s = watch.SightOf(now, c.node.Latest(), c.node.SiteID(), core.Access)
		s.Plan, s.Local = core.Plan(), core.Access.Findings.Standing(now)
	})
	return s
}

func (c *Controller) health() (h admin.Health) {
	if s := c.look(); !s.Plan.Live(s.Now) {
		h.Unready = "no relay of this site sends it the table"
	}
	h.Problems = c.observer.Open()
	return h
}

func (c *Controller) metrics(m *admin.Metrics) {
	c.Inspect(func(_ time.Time, core *controller.Controller) {
		var published uint64
		if held := core.Plan(); held.Plan != nil {
			published = held.Version
		}
		m.Counter("controller_plans", "Plans published.", float64(published))
		m.Counter("controller_rejected", "Frames that were malformed.", float64(core.Rejected()))
	})
	c.observer.Metrics(m)
}

// Package planner turns the table of measured links into a plan: routes for
// streams and rings, and mixes of trees for all-reduce.
//
// It is a deterministic state machine. It reads no clock and bounds its work
// by counting it, so the same tables at the same times give the same plans.
// Whatever the table says, every path and tree in a plan is well formed.
//
// One call to Plan goes through these stages:
//
//	estimate.go              the table becomes a network of believed capacities, which with uplinks and hauls (haul.go) are the limits (limits.go)
//	swing.go                 where links swing, those become what is to be expected a second later
//	blink.go                 and those that keep going dark are spared
//	packer.go                for each job's sites: trees (pack.go, or among many sites forest.go), their detours (detour.go) and a ring (ring.go)
//	rivals.go                how much of other jobs' links those detours may take
//	thrift.go                where links have prices, the cheapest trees that are fast enough
//	demand.go                backlogs become a steady pattern of demand
//	router.go                paths for that demand (flow.go), replaced only for a real gain
package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/control/planner/simplex"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// maxPackings bounds the site sets that reports can make the planner work on.
const maxPackings = 32

// Config describes the cluster to a Planner.
type Config struct {
	Sites      int          // at most mesh.MaxSites
	JobSites   mesh.SiteSet // the sites with hosts, which always have a packing
	Controller uint64       // copied into every plan
}

// Planner makes plans. It is not safe for concurrent use.
type Planner struct {
	config    Config
	version   uint64
	estimator *estimator
	swings    swings
	blinks    blinks
	packers   map[mesh.SiteSet]*packer
	demand    *demandTracker
	router    router
}

// New returns a planner that knows nothing of the network yet.
func New(config Config) *Planner {
	config.Sites = min(max(config.Sites, 0), mesh.MaxSites)
	config.JobSites &= mesh.Below(config.Sites)
	return &Planner{config: config, estimator: newEstimator(config.Sites), demand: newDemandTracker(config.Sites)}
}

// SetSites changes what Config said of the sites. A new number of them renumbers
// the links, so the planner then starts afresh from the next table.
func (p *Planner) SetSites(sites int, jobSites mesh.SiteSet) {
	p.config.JobSites = jobSites & mesh.Below(sites)
	if sites != p.config.Sites {
		p.config.Sites = sites
		fresh := New(p.config)
		fresh.version = p.version
		*p = *fresh
	}
}

// Plan returns the next plan, with a higher version than the last. It borrows
// the table. Successive plans share memory and must not be modified.
func (p *Planner) Plan(now time.Time, table mesh.Table) *mesh.Plan {
	rows := freshRows(table, p.config.Sites)
	net := p.estimator.update(now, rows)
	p.swings.forecast(now, net, rows.Busy())
	p.blinks.discount(now, net)
	net.addHauls(rows.Hauls())
	net.lastUp = table.LastUp()
	jobs := p.jobs(rows)
	work := readWork(net, rows, func(from, to mesh.Site) [][]mesh.Path { return p.edgePaths(jobs, from, to) })
	p.version++
	plan := &mesh.Plan{Controller: p.config.Controller, Version: p.version}

	warm := p.packers
	p.packers = map[mesh.SiteSet]*packer{}
	budget := planBudget(p.config.Sites)
	for _, job := range jobs {
		p.packers[job.Sites] = cmp.Or(warm[job.Sites], &packer{sites: job.Sites})
		p.packers[job.Sites].rivalry.watch(job, jobs)
		plan.Packings = append(plan.Packings, p.packers[job.Sites].plan(net, job, work, budget*3/4/simplex.Budget(len(jobs))))
		plan.Packings[len(plan.Packings)-1].Ahead = p.swings.ahead()
	}

	demands := p.demand.update(now, work, p.rings(plan))
	plan.Routes = p.router.plan(now, net, demands, p.demand.busy, budget/4)
	return plan
}

// planBudget is the most work that one plan may take. A unit takes under
// a nanosecond; small clusters converge long before they have spent theirs.
func planBudget(sites int) simplex.Budget {
	if sites <= 6 {
		return 40e6
	}
	return 170e6
}

// jobs lists the site sets that need a packing, in ascending order.
func (p *Planner) jobs(rows mesh.Table) []mesh.JobWork {
	var all mesh.Work
	if p.config.JobSites != 0 {
		all.AddJob(mesh.JobWork{Sites: p.config.JobSites})
	}
	for _, row := range rows {
		for _, job := range row.Work.Jobs {
			fits := len(all.Jobs) < maxPackings || slices.ContainsFunc(all.Jobs, func(j mesh.JobWork) bool { return j.Sites == job.Sites })
			if fits && job.Sites != 0 && job.Sites&^mesh.Below(p.config.Sites) == 0 {
				all.AddJob(job)
			}
		}
	}
	return all.Jobs
}

// edgePaths returns the paths in force between two sites, for each job of theirs that is in a step; nil for one that has none.
// If no job is known to be, which happens as a step begins and ends, it is for each job of theirs. There is always one entry.
func (p *Planner) edgePaths(jobs []mesh.JobWork, from, to mesh.Site) [][]mesh.Path {
	var busy, all [][]mesh.Path
	for _, job := range jobs {
		if packer := p.packers[job.Sites]; packer != nil && job.Sites.Has(from) && job.Sites.Has(to) {
			all = append(all, mesh.PathsBetween(packer.edges, from, to))
			if job.Outstanding > 0 {
				busy = append(busy, all[len(all)-1])
			}
		}
	}
	switch {
	case len(busy) > 0:
		return busy
	case len(all) > 0:
		return all
	}
	return [][]mesh.Path{nil}
}

// rings lists the plan's rings, that of the configured job sites first.
func (p *Planner) rings(plan *mesh.Plan) [][]mesh.Site {
	rings := [][]mesh.Site{nil}
	for _, packing := range plan.Packings {
		if packing.Sites == p.config.JobSites {
			rings[0] = packing.Ring
		} else {
			rings = append(rings, packing.Ring)
		}
	}
	return rings
}

package braid

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// tableTime is ample for an endpoint that has just opened to hear from every site that can be heard.
const tableTime = 10 * time.Second

// withoutRemovedSites lets a host go back to a running elastic job with the list that it was launched with, though
// a site has since left the cluster file. If no job of that name runs, an unknown site stays in the list, to be refused: it may be misspelt.
func (e *Endpoint) withoutRemovedSites(ctx context.Context, cfg JobConfig) JobConfig {
	var unknown []string
	e.driver.Do(func(time.Time) {
		unknown = slices.DeleteFunc(slices.Sorted(maps.Keys(cfg.Hosts)), func(site string) bool { return slices.Contains(e.cluster.SiteNames(), site) })
	})
	if cfg.MinSites == 0 || len(unknown) == 0 || (cfg.Founding == 0 && !e.hearsOfJob(ctx, cfg.Name)) {
		return cfg
	}
	e.log.Warn("the job lists sites that the cluster does not have, and goes on without them", "job", cfg.Name, "sites", unknown)
	cfg.Hosts, cfg.Weights, cfg.Spares = maps.Clone(cfg.Hosts), maps.Clone(cfg.Weights), maps.Clone(cfg.Spares)
	for _, site := range unknown {
		delete(cfg.Hosts, site)
		delete(cfg.Weights, site)
		delete(cfg.Spares, site)
	}
	return cfg
}

// hearsOfJob reports whether any site says that a job of this name has begun.
func (e *Endpoint) hearsOfJob(ctx context.Context, name string) (running bool) {
	ctx, cancel := context.WithTimeout(ctx, tableTime)
	defer cancel()
	isIt := func(s mesh.JobStatus) bool {
		return s.Name == mesh.Abridge(name, mesh.MaxJobName) && s.Phase != mesh.Joining && s.Phase != mesh.Failed
	}
	_ = e.poll(ctx, func() bool { // the caller has a better error
		table, heardAll := e.core.Access.Table, true
		for site := range e.cluster.AllSites() {
			heard := int(site) < len(table) && table[site].Age < mesh.RowLife
			heardAll = heardAll && heard
			running = running || (heard && slices.ContainsFunc(table[site].Work.Statuses, isIt))
		}
		return running || heardAll
	})
	return running
}

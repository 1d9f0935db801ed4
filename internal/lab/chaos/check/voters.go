package check

import (
	"fmt"
	"slices"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// mayRegroup reports whether the relays that a host can reach may change a job's view, by the rule of promise 3. Sites weigh the same, and
// their relays share that. Over half of the weight must answer, and half must have kept its disks. Unless all answer, the heaviest
// that has restarted does not count towards that half. Hosts may have had no time to choose other voters since the cluster was last whole.
func (w *Watch) mayRegroup(job *record.Job, host record.Host) bool {
	const siteWeight = 60
	var total, answering, remembering, doubted int
	reached := w.world.reach(host.Site)
	for _, site := range w.setup.Sites {
		if !slices.Contains(job.Sites(), site.Name) {
			continue
		}
		for n := range site.Relays {
			relay, weight := fmt.Sprintf("relay/%s/%d", site.Name, n), siteWeight/site.Relays
			suffered := func(kinds ...string) bool {
				return slices.ContainsFunc(w.lately, func(f *record.Fault) bool { return names(f, relay) && slices.Contains(kinds, f.Do) })
			}
			total += weight
			if !reached[site.Name] || w.world.stopped(relay) {
				continue
			}
			answering += weight
			if suffered("kill", "full_disk") {
				continue
			}
			remembering += weight
			if suffered("power_loss") {
				doubted = max(doubted, weight)
			}
		}
	}
	if answering == total {
		doubted = 0
	}
	return 2*answering > total && 2*(remembering-doubted) >= total
}

// hasLostAHost reports whether one of a job's has been killed since the cluster was last whole.
func (w *Watch) hasLostAHost(job *record.Job) bool {
	return slices.ContainsFunc(w.lately, func(f *record.Fault) bool {
		return f.Do == "kill" && slices.ContainsFunc(job.Hosts, func(h record.Host) bool { return names(f, h.String()) })
	})
}

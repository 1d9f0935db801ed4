package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// BenchmarkPlan times plans on full meshes whose readings never stand still.
func BenchmarkPlan(b *testing.B) {
	for _, sites := range []int{6, 12, 32} {
		for _, load := range []string{"cold", "idle", "trees", "everything", "pair", "half"} {
			b.Run(fmt.Sprintf("%d/%s", sites, load), func(b *testing.B) {
				rng := rand.New(rand.NewPCG(1, 1))
				truth, config := fullMesh(rng, sites), Config{Sites: sites, JobSites: mesh.Below(sites)}
				if members := map[string]int{"pair": 2, "half": sites / 2}[load]; members > 0 { // the other sites only relay
					config.JobSites = mesh.Below(members)
				}
				planner, now, worst := New(config), epoch, time.Duration(0)
				for b.Loop() {
					table := cloneTable(truth)
					eachLink(table, func(from, to int, link *mesh.Link) {
						link.Capacity = noisy(rng, link.Capacity, 0.1)
						if load != "cold" && load != "idle" && config.JobSites.Has(mesh.Site(max(from, to))) {
							table[from].Work.To[to].Tree = uint64(noisy(rng, link.Capacity*0.4, 0.5))
							table[0].Work.Jobs = []mesh.JobWork{{Sites: config.JobSites, Unassigned: 3e9, Outstanding: 3e9}}
						}
						if load == "everything" {
							table[from].Work.To[to].Stream = uint64(noisy(rng, 1e9, 0.5))
						}
					})
					if load == "cold" {
						planner = New(config)
					}
					now = now.Add(100 * time.Millisecond)
					start := time.Now()
					planner.Plan(now, table)
					worst = max(worst, time.Since(start))
				}
				b.ReportMetric(worst.Seconds()*1000, "worst-ms")
			})
		}
	}
}

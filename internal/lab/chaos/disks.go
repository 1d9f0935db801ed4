package chaos

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/scenario"
)

// addDiskFaults puts one more blow before every other episode's. It has its own random numbers, so the rest of a seed's faults do not depend on it.
func addDiskFaults(setup *record.Setup, episodes []episode) {
	d := &drawer{Rand: rand.New(rand.NewPCG(setup.Seed, 5)), setup: setup}
	for i := range episodes {
		e := &episodes[i]
		if d.IntN(2) == 0 {
			e.blows = slices.Insert(e.blows, 0, d.diskFault(slices.ContainsFunc(e.blows, blow.wipesRelay)))
		}
		for slices.ContainsFunc(setup.Jobs, func(job record.Job) bool { return e.loses(setup, job) }) {
			e.blows[slices.IndexFunc(e.blows, blow.wipesRelay)].Do = scenario.PowerLoss
		}
	}
}

// loses reports whether an episode wipes over half of a job's voters along with a host. That rightly loses the job, and leaves nothing to check.
func (e *episode) loses(setup *record.Setup, job record.Job) bool {
	kills := func(node string) bool {
		return slices.ContainsFunc(e.blows, func(b blow) bool {
			return b.Do == scenario.Kill && (slices.Contains(b.Targets, node) || slices.Contains(b.Targets, path.Dir(node)+"/*"))
		})
	}
	const siteWeight = 60
	wiped := 0
	for _, site := range setup.Sites {
		for n := range site.Relays {
			if slices.Contains(job.Sites(), site.Name) && kills(fmt.Sprintf("relay/%s/%d", site.Name, n)) {
				wiped += siteWeight / site.Relays
			}
		}
	}
	return 2*wiped > siteWeight*len(job.Sites()) && slices.ContainsFunc(job.Hosts, func(h record.Host) bool { return kills(h.String()) })
}

func (b blow) wipesRelay() bool {
	return b.Do == scenario.Kill && strings.HasPrefix(b.Targets[0], "relay/")
}

// diskFault draws no old disk beside an empty one, since the promises assume that those do not come together.
func (d *drawer) diskFault(besideEmpty bool) blow {
	switch kind := d.IntN(5); {
	case kind < 2 && !besideEmpty:
		return d.blow(scenario.OldDisk, d.anyRelay())
	case kind < 3:
		return d.blow(scenario.FullDisk, pick(d.Rand, d.anyRelay(), "relay/"+d.site().Name+"/*"))
	case kind < 4:
		return d.blow(scenario.PowerLoss, d.anyRelay())
	}
	b := d.blow(scenario.PowerLoss)
	for _, site := range d.setup.Sites {
		b.Targets = append(b.Targets, "relay/"+site.Name+"/*")
	}
	b.brief = 1 + d.upTo(time.Second)
	return b
}

package chaos

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/scenario"
)

var siteNames = strings.Split("abcdefghijklmnopqrstuvwxyz", "")

// fullSites is how many sites may have more than the fewest machines.
const fullSites = 5

// drawCluster invents a cluster with short round trips, and its jobs. If sites is 0, it is a small one.
// Neighbours in the order of the sites always have a link; others may not.
func drawCluster(seed uint64, lanes string, sites int) (*record.Setup, *scenario.Scenario) {
	random := rand.New(rand.NewPCG(seed, 1))
	setup := &record.Setup{Seed: seed, Lanes: lanes}
	network := &scenario.Scenario{Name: "chaos", PeriodS: 8, Job: scenario.Job{Bytes: 1, DType: "f32", Rings: 1, Steps: 1}}
	names := siteNames[:cmp.Or(sites, pick(random, 2, 3, 3, 4, 4, 4, 5, 5))]
	sparse := random.IntN(3) == 0
	for i, name := range names {
		site := record.Site{Name: name, Relays: pick(random, 2, 2, 3), Hosts: pick(random, 1, 2)}
		if i >= fullSites {
			site.Relays, site.Hosts = 2, 1
		}
		setup.Sites = append(setup.Sites, site)
		network.Sites = append(network.Sites, scenario.Site{Name: name, Relays: site.Relays, Hosts: site.Hosts})
		for k, other := range names[:i] {
			if k < i-1 && sparse && random.IntN(2) == 0 {
				continue
			}
			setup.Links = append(setup.Links, [2]string{other, name})
			rtt := between(random, 4, 30)
			network.Links = append(network.Links, drawLink(random, name, other, rtt), drawLink(random, other, name, rtt))
		}
	}
	setup.Jobs = drawJobs(random, setup)
	setup.Elastic = &record.Job{Name: "elastic", Hosts: setup.Hosts(), Schedule: "auto", Codec: "lossless", MinSites: len(names)/2 + 1,
		Patience: time.Second, MaxBytes: 256 << 10}
	drawCodecs(rand.New(rand.NewPCG(seed, 3)), setup.Jobs)
	drawCrowding(rand.New(rand.NewPCG(seed, 4)), network)
	thin(setup, network)
	return setup, network
}

// thin applies Setup.Thinning to links and steps.
func thin(setup *record.Setup, network *scenario.Scenario) {
	for _, l := range network.Links {
		for i := range l.Mbps {
			l.Mbps[i].Mbps /= float64(setup.Thinning())
		}
	}
	for i := range setup.Jobs {
		setup.Jobs[i].MaxBytes /= setup.Thinning()
	}
	setup.Elastic.MaxBytes /= setup.Thinning()
}

func drawGrace(seed uint64) time.Duration {
	return pick(rand.New(rand.NewPCG(seed, 5)), 300*time.Millisecond, time.Second)
}

// drawCrowding gives every other run jitter, bursts of loss, and other tenants' TCP on two links.
func drawCrowding(random *rand.Rand, network *scenario.Scenario) {
	const crowdedLinks = 2
	if random.IntN(2) == 0 {
		return
	}
	for i := range network.Links {
		l := &network.Links[i]
		l.JitterMs, l.LossBurstMs = pick(random, 0., 5, 40), pick(random, 0., 5, 40)
	}
	for _, i := range random.Perm(len(network.Links))[:crowdedLinks] {
		l := network.Links[i]
		network.Tenants = append(network.Tenants,
			scenario.Tenant{From: l.From, To: l.To, TCP: pick(random, scenario.BBR, scenario.Cubic), Flows: pick(random, 1, 4)})
	}
}

func drawLink(random *rand.Rand, from, to string, rttMs float64) scenario.Link {
	return scenario.Link{
		From: from, To: to, RTTMs: rttMs, LossPct: between(random, 0, 1),
		Mbps: scenario.Trace{{Mbps: between(random, 15, 60)}, {AtS: between(random, 1, 7), Mbps: between(random, 15, 60)}},
	}
}

// drawJobs returns a job that waits, so that nearly any abort is a violation; a
// job that gives up quickly, and so is often in doubt; and one on two sites only.
func drawJobs(random *rand.Rand, setup *record.Setup) []record.Job {
	hosts := setup.Hosts()
	jobs := []record.Job{
		{Name: "patient", Hosts: hosts, Patience: 30 * time.Second, MaxBytes: 2 << 20},
		{Name: "hasty", Hosts: hosts, Patience: 2 * time.Second, Deadline: time.Second, MaxBytes: 512 << 10},
		{Name: "pair", Hosts: []record.Host{hosts[0], hosts[len(hosts)-1]}, Patience: 2 * time.Second, Deadline: time.Second, MaxBytes: 512 << 10},
	}
	first := random.IntN(2)
	jobs[first].Schedule = "trees"
	jobs[1-first].Schedule, jobs[2].Schedule = pick(random, "ring", "ring", "auto"), pick(random, "ring", "trees", "auto")
	jobs[1-first].Reproducible = random.IntN(4) == 0
	return jobs
}

// drawCodecs leaves the first job exact, so that every run compares some sums bit for bit.
func drawCodecs(random *rand.Rand, jobs []record.Job) {
	for i := range jobs {
		jobs[i].Codec = pick(random, "lossless", "raw", "int8", "int4")
		if i == 0 || jobs[i].Reproducible {
			jobs[i].Codec = pick(random, "lossless", "lossless", "raw")
		}
	}
}

func pick[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func between(random *rand.Rand, low, high float64) float64 {
	return float64(int((low+random.Float64()*(high-low))*100)) / 100
}

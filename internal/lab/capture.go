package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/ops/watch"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/sys/config"
)

const (
	// capturePeriod is how often tables change at rest.
	capturePeriod = 500 * time.Millisecond
	// A trace gets a new point when the capacity has moved by captureChange. Less is the lanes' own noise.
	captureChange = 0.05
)

// Capture watches a cluster for a time, or until ctx ends, and returns what its lanes measured as a scenario.
// With no sites named, it has them all.
func Capture(ctx context.Context, look func() watch.Snapshot, length time.Duration, sites []string) (*scenario.Scenario, error) {
	c := capture{first: look(), only: sites, uplinks: map[string]float64{}}
	c.add(c.first)
	for c.seconds < length.Seconds() && drive.Sleep(ctx, capturePeriod) == nil {
		c.add(look())
	}
	return c.scenario()
}

type capture struct {
	first   watch.Snapshot
	only    []string
	seconds float64
	links   []*capturedLink
	bytes   uint64             // of the largest job
	uplinks map[string]float64 // by site: the last that was known, in Mbit/s
}

type capturedLink struct {
	scenario.Link
	lossSum, samples float64
}

func (c *capture) has(site string) bool { return len(c.only) == 0 || slices.Contains(c.only, site) }

func (c *capture) add(snap watch.Snapshot) {
	c.seconds = snap.Time.Sub(c.first.Time).Seconds()
	if !slices.ContainsFunc(snap.Sites, func(s watch.Site) bool { return s.Reachable }) {
		return // that says nothing of the links, only of the onlooker
	}
	for _, site := range snap.Sites {
		// A scenario has one rate for both directions, and an all-reduce is held to the lower.
		if u := site.Uplink; u != (watch.Uplink{}) {
			c.uplinks[site.Name] = hundredths(min(cmp.Or(u.OutMbps, u.InMbps), cmp.Or(u.InMbps, u.OutMbps)))
		}
	}
	for _, job := range snap.Jobs {
		c.bytes = max(c.bytes, job.Bytes)
	}
	for _, l := range snap.Links {
		if !c.has(l.From) || !c.has(l.To) || (l.Up && l.CapacityMbps == 0) {
			continue
		}
		i := slices.IndexFunc(c.links, func(k *capturedLink) bool { return k.From == l.From && k.To == l.To })
		if i < 0 {
			i, c.links = len(c.links), append(c.links, &capturedLink{Link: scenario.Link{From: l.From, To: l.To}})
		}
		c.links[i].add(c.seconds, l)
	}
}

func (k *capturedLink) add(at float64, l watch.Link) {
	var mbps float64
	if l.Up {
		k.lossSum, k.samples = k.lossSum+l.LossPct, k.samples+1
		k.LossPct, mbps = hundredths(k.lossSum/k.samples), hundredths(l.CapacityMbps/mesh.ChunkShare/max(1-l.LossPct/100, 0.1))
	}
	if rtt := hundredths(l.RTTMs); k.RTTMs == 0 || (rtt > 0 && rtt < k.RTTMs) {
		k.RTTMs = rtt
	}
	if len(k.Mbps) == 0 {
		k.Mbps = scenario.Trace{{Mbps: mbps}}
	} else if was := k.Mbps[len(k.Mbps)-1]; math.Abs(mbps-was.Mbps) > captureChange*was.Mbps {
		k.Mbps = append(k.Mbps, scenario.Trace{{AtS: hundredths(at), Mbps: mbps}}...)
	}
}

func hundredths(v float64) float64 { return math.Round(100*v) / 100 }

func (c *capture) scenario() (*scenario.Scenario, error) {
	sc := &scenario.Scenario{Name: c.first.Cluster, PeriodS: hundredths(c.seconds + capturePeriod.Seconds()),
		About: fmt.Sprintf("What the lanes measured for %.0f s from %s, as seen from %s.", c.seconds, c.first.Time.UTC().Format(time.RFC3339), c.first.SeenFrom),
		Job:   scenario.Job{Bytes: int64(c.bytes), DType: "f32", Steps: 6, ComputeS: 2}}
	for _, site := range c.first.Sites {
		if c.has(site.Name) {
			sc.Sites = append(sc.Sites, scenario.Site{Name: site.Name, Relays: len(site.Relays), Hosts: max(site.Hosts, 1), WANMbps: c.uplinks[site.Name]})
			sc.Job.Rings = max(sc.Job.Rings, site.Hosts, 1)
		}
	}
	var mbps float64
	for _, l := range c.links {
		_, from := sc.SiteIndex(l.From) // a site may have been added meanwhile
		_, to := sc.SiteIndex(l.To)
		if from && to {
			sc.Links, mbps = append(sc.Links, l.Link), mbps+l.Mbps[0].Mbps
		}
	}
	if len(sc.Sites) > 1 && len(sc.Links) == 0 {
		return nil, errors.New("no link between these sites has been measured; braid status says why")
	}
	if sc.Job.Bytes == 0 { // what the mean link carries in a second
		sc.Job.Bytes = int64(max(config.BytesPerSecond(mbps/float64(max(len(sc.Links), 1))), 1e6))
	}
	return sc, sc.Validate()
}

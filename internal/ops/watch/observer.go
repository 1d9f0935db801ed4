package watch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid/internal/ops/why"
	"github.com/braid-net/braid/internal/proto/access"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// TrafficPeriod is the time between samples of Snapshot.Traffic.
	TrafficPeriod = 250 * time.Millisecond
	// How much an observer remembers.
	maxTraffic   = int(2 * time.Minute / TrafficPeriod)
	maxSteps     = 60
	maxIncidents = 200
	// A problem must last for confirmTime to be an incident. That outlasts the
	// half second in which a new lead has not yet heard from all its site.
	confirmTime = 700 * time.Millisecond
	// startTime is how long a cluster that starts with its observer gets to come up.
	startTime = 5 * time.Second
)

// Incident is a problem, and when it was seen.
type Incident struct {
	diagnosis.Problem
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended,omitzero"`
}

// Observer remembers what it is shown. The zero value is ready, and goroutines may share it.
type Observer struct {
	mu        sync.Mutex // a leaf
	sight     Sight
	warmUntil time.Time
	suspected map[diagnosis.Key]time.Time
	incidents []Incident
	hosts     [mesh.MaxSites]mesh.HostSet // that have ever been heard
	traffic   []float64
	sampled   time.Time
	steps     []Step
	viewed    time.Time // when the page last asked
	headline  *why.Report
	checked   int
}

// Run observes what look returns, as often as tables change, until ctx ends.
func (o *Observer) Run(ctx context.Context, look func() Sight) {
	for ctx.Err() == nil {
		o.Observe(look())
		drive.Sleep(ctx, access.BusyPeriod)
	}
}

// Observe takes the next sight.
func (o *Observer) Observe(s Sight) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sight.Cluster == nil {
		o.warmUntil, o.sampled = s.Now.Add(startTime), s.Now
	}
	o.sight = s
	o.followProblems(s)
	o.followSteps(s)
	for ; s.Now.Sub(o.sampled) >= TrafficPeriod; o.sampled = o.sampled.Add(TrafficPeriod) {
		var total float64
		for from, row := range s.Table {
			for to, l := range row.Links {
				if s.up(mesh.Site(from), mesh.Site(to)) {
					total += mbps(l.Rate)
				}
			}
		}
		o.traffic = last(append(o.traffic, total), maxTraffic)
	}
}

func last[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

func (o *Observer) followProblems(s Sight) {
	problems := append(s.problems(), o.silentHosts(s)...)
	if len(problems) == 0 {
		o.warmUntil = s.Now
	}
	suspected := make(map[diagnosis.Key]time.Time, len(problems))
	for _, p := range problems {
		since, known := o.suspected[p.Key()]
		if !known {
			since = s.Now
		}
		suspected[p.Key()] = since
		open := slices.IndexFunc(o.incidents, func(i Incident) bool { return i.Key() == p.Key() && i.Ended.IsZero() })
		if open >= 0 {
			o.incidents[open].Problem = p
		} else if s.Now.Sub(since) >= confirmTime && !s.Now.Before(o.warmUntil) {
			o.incidents = append(o.incidents, Incident{Problem: p, Began: since})
		}
	}
	o.suspected = suspected
	excess := len(o.incidents) - maxIncidents
	kept := o.incidents[:0]
	for _, incident := range o.incidents {
		if _, still := suspected[incident.Key()]; !still && incident.Ended.IsZero() {
			incident.Ended = s.Now
		}
		if excess > 0 && !incident.Ended.IsZero() {
			excess--
		} else {
			kept = append(kept, incident)
		}
	}
	o.incidents = kept
}

// silentHosts finds the hosts that were heard once, and are not now.
func (o *Observer) silentHosts(s Sight) (problems []diagnosis.Problem) {
	const mostNamed = 3
	for id, site := range s.Cluster.AllSites() {
		if !s.reachable(id) {
			continue
		}
		heard := s.Table[id].Hosts
		o.hosts[id].AddAll(heard)
		var silent []diagnosis.Problem
		for host := range uint16(site.Hosts) {
			if o.hosts[id].Has(host) && !heard.Has(host) {
				silent = append(silent, diagnosis.New(diagnosis.HostSilent, site.Name, fmt.Sprintf("host %s/%d", site.Name, host), "is silent"))
			}
		}
		if len(silent) > mostNamed {
			silent = []diagnosis.Problem{diagnosis.New(diagnosis.HostSilent, site.Name, fmt.Sprintf("more than %d hosts of %s", mostNamed, site.Name), "are silent")}
		}
		problems = append(problems, silent...)
	}
	return problems
}

// Open returns the problems that have been confirmed, and have not ended.
func (o *Observer) Open() (problems []diagnosis.Problem) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, incident := range o.incidents {
		if incident.Ended.IsZero() {
			problems = append(problems, incident.Problem)
		}
	}
	return problems
}

// Snapshot returns the last sight and the history; false if there has been none.
func (o *Observer) Snapshot() (Snapshot, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sight.Cluster == nil {
		return Snapshot{}, false
	}
	snap := o.sight.Snapshot()
	snap.Incidents, snap.Traffic, snap.Checked = slices.Clone(o.incidents), slices.Clone(o.traffic), o.checked
	snap.Why = o.headline
	for _, step := range o.steps {
		snap.Steps = append(snap.Steps, o.withIncidents(step))
	}
	return snap, true
}

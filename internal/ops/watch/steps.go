package watch

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

const (
	// stepGap is the quiet that ends a step: a few reports, so that one lost with a relay does not.
	stepGap = 300 * time.Millisecond
	// A site is blamed for entering late if the others waited for longer than
	// this, which is more than reports take to cross the world.
	lateEntry = 500 * time.Millisecond
)

// Step is one busy period of collectives. Nodes do not report steps, so its
// time leaves out the last hop and the commit: some tenths of a second.
type Step struct {
	Number int       `json:"number"`
	Began  time.Time `json:"began"`  // when the last site entered
	SyncS  float64   `json:"sync_s"` // from then until no site had work
	// FloorS is the most bytes outstanding at once, over the mean rate that the
	// controller's best trees allowed; 0 if unknown.
	FloorS float64 `json:"floor_s"`
	Exact  bool    `json:"exact"` // the lab gave the times
	// HeldBy is the link with the longest backlog late in the step; or a site, a host that fell
	// behind, or a relay that fell ill.
	HeldBy string   `json:"held_by"`
	During []string `json:"during"` // the incidents that overlapped it

	sites    mesh.SiteSet // of its jobs; empty if unknown
	sickened []string     // the relays that began to be shunned during it
}

func (s Step) ended() time.Time { return s.Began.Add(time.Duration(s.SyncS * float64(time.Second))) }

// stepInProgress gathers what will become a Step.
type stepInProgress struct {
	began, busy, observed time.Time
	entered               [mesh.MaxSites]time.Time
	jobs                  map[mesh.SiteSet]*jobProgress
	// drag is, for each link, the time needed to drain its backlog, summed over
	// the step with the later moments weighing more.
	drag     map[[2]mesh.Site]float64
	machines machineDrag
}

type jobProgress struct{ bytes, rateSum, samples float64 }

func (o *Observer) followSteps(s Sight) {
	busy := false
	for from, row := range s.Table {
		if row.Age >= mesh.RowLife || !hasCollectiveWork(row.Work) {
			continue
		}
		if o.current == nil {
			o.current = &stepInProgress{began: s.Now, observed: s.Now, jobs: map[mesh.SiteSet]*jobProgress{}, drag: map[[2]mesh.Site]float64{}}
		}
		busy = true
		o.current.addRow(s, mesh.Site(from))
	}
	step := o.current
	if step == nil {
		return
	}
	step.observed = s.Now
	if !busy && s.Now.Sub(step.busy) >= stepGap {
		o.current = nil
		switch {
		case len(step.jobs) == 0: // a relay that was cut off has passed on old news
		case o.exact:
			o.estimate = step.finish(s)
			o.explainLast()
		default:
			o.addStep(step.finish(s))
		}
	}
}

func hasCollectiveWork(w mesh.Work) bool {
	return slices.ContainsFunc(w.To, func(b mesh.Backlog) bool { return b.Tree+b.Routed > 0 }) ||
		slices.ContainsFunc(w.Jobs, func(j mesh.JobWork) bool { return j.Outstanding > 0 })
}

func (p *stepInProgress) addRow(s Sight, from mesh.Site) {
	row := s.Table[from]
	written := s.Now.Add(-row.Age)
	if p.entered[from].IsZero() {
		p.entered[from] = written
	}
	if written.After(p.busy) {
		p.busy = written
	}
	for _, work := range row.Work.Jobs {
		if work.Outstanding == 0 {
			continue
		}
		if p.jobs[work.Sites] == nil {
			p.jobs[work.Sites] = new(jobProgress)
		}
		job := p.jobs[work.Sites]
		job.bytes = max(job.bytes, float64(work.Outstanding))
		if packing := s.Plan.Packing(work.Sites); packing != nil {
			job.rateSum, job.samples = job.rateSum+packing.Rate, job.samples+1
		}
	}
	weight := s.Now.Sub(p.observed).Seconds() * math.Pow(s.Now.Sub(p.began).Seconds(), 2)
	p.machines.addRow(s, from, weight)
	for to, backlog := range row.Work.To {
		if l := row.Links[to]; l.Capacity > 0 && backlog.Total() > 0 {
			p.drag[[2]mesh.Site{from, mesh.Site(to)}] += weight * (float64(backlog.Total())/l.Capacity + l.Wait.Seconds())
		}
	}
}

func (p *stepInProgress) finish(s Sight) Step {
	var step Step
	var latest mesh.Site
	first := p.busy
	for sites := range p.jobs {
		step.sites |= sites
	}
	for site, at := range p.entered {
		if !step.sites.Has(mesh.Site(site)) {
			continue
		}
		if at.After(step.Began) {
			step.Began, latest = at, mesh.Site(site)
		}
		if !at.IsZero() && at.Before(first) {
			first = at
		}
	}
	step.SyncS = p.busy.Sub(step.Began).Seconds()
	for _, job := range p.jobs {
		if job.rateSum > 0 {
			step.FloorS = max(step.FloorS, job.bytes*job.samples/job.rateSum)
		}
	}
	var most float64
	for from := range mesh.Site(len(s.Table)) {
		for to := range mesh.Site(len(s.Table)) {
			if drag := p.drag[[2]mesh.Site{from, to}]; drag > most {
				most, step.HeldBy = drag, s.name(from)+" → "+s.name(to)
			}
		}
	}
	step.HeldBy, step.sickened = cmp.Or(p.machines.slowestHost(s), step.HeldBy), p.machines.sickened
	if waited := step.Began.Sub(first); waited > lateEntry && waited.Seconds() > step.SyncS-step.FloorS {
		step.HeldBy = fmt.Sprintf("%s, which entered %.1f s late", s.name(latest), waited.Seconds())
	}
	return step
}

func (o *Observer) addStep(step Step) {
	step.Number = o.stepCount
	o.stepCount++
	o.syncTimes.Add(step.ended().Sub(step.Began))
	o.steps = last(append(o.steps, step), maxSteps)
}

// ExpectSteps says that every step will be given to RecordStep.
func (o *Observer) ExpectSteps() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.exact = true
}

// RecordStep adds a step whose times are known. What held it back is still the observer's to find.
func (o *Observer) RecordStep(began time.Time, syncS, floorS float64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if math.IsInf(floorS, 0) || math.IsNaN(floorS) {
		floorS = 0
	}
	o.addStep(Step{Began: began, SyncS: syncS, FloorS: floorS, Exact: true})
	o.explainLast()
}

// explainLast joins a recorded step to its estimate, whichever came first.
func (o *Observer) explainLast() {
	if n := len(o.steps); n > 0 && o.estimate.Began.Before(o.steps[n-1].ended()) && o.estimate.ended().After(o.steps[n-1].Began) {
		last := &o.steps[n-1]
		last.HeldBy, last.sites, last.sickened = o.estimate.HeldBy, o.estimate.sites, o.estimate.sickened
	}
}

// withIncidents is applied late, since a fault may be confirmed only after the step that it slowed.
func (o *Observer) withIncidents(step Step) Step {
	step.During = []string{}
	for _, i := range o.incidents {
		// A relay is shunned at once, and named seconds later. Only the step that it fell ill in waits for it.
		named := i.Began.After(step.Began) && i.Began.Before(step.ended().Add(namingTime))
		if i.Code == diagnosis.RelaySick && named && slices.Contains(step.sickened, i.Subject) {
			step.HeldBy = i.Subject
		}
		if i.Began.After(step.ended()) || (!i.Ended.IsZero() && i.Ended.Before(step.Began)) {
			continue
		}
		if !slices.Contains(step.During, i.Text) {
			step.During = append(step.During, i.Text)
		}
		// A site outside the job may carry its traffic, but the step never waits for it or its hosts.
		site, _ := o.sight.Cluster.SiteID(i.Site)
		if step.sites != 0 && !step.sites.Has(site) {
			continue
		}
		// No link is to blame while a step waits for a site that cannot answer.
		if i.Code == diagnosis.SiteUnreachable || (i.Code == diagnosis.HostSilent && i.Began.After(step.Began)) {
			step.HeldBy = i.Site
		}
	}
	return step
}

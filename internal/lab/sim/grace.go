package sim

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// newsTime is ample for one site to hear that another has sealed a step.
const newsTime = 350 * time.Millisecond

// RunGraces is RunElastic for a job with a grace, whose hosts are now and then late. In a third of the runs nothing else goes wrong.
func RunGraces(seed uint64, log io.Writer) (Result, error) {
	return runElastic(seed, log, (*elasticJob).drawGrace)
}

// RunLateRoots is RunGraces for a job with a broadcast in most steps, which it retries at once from the same root.
func RunLateRoots(seed uint64, log io.Writer) (Result, error) {
	return runElastic(seed, log, func(j *elasticJob, r *rand.Rand) {
		j.drawGrace(r)
		work := j.work
		j.insists, j.compute = true, oneOf(r, time.Millisecond, 50*time.Millisecond)
		j.work = func(commits uint64, group uint32) []collective.Spec {
			if mix(commits, uint64(group))%2 == 0 {
				return work(commits, group)
			}
			return append(work(commits, group), collective.Spec{Kind: collective.Broadcast, Size: 100})
		}
		// A site that takes longer over each try than an abort does cannot gain on members that go on aborting.
		dawdle, slow := j.dawdle, mesh.Site(r.IntN(len(j.posts)))
		j.dawdle = func(t *elasticTrainer) time.Duration {
			if t.site == slow {
				return dawdle(t) + j.cfg.Grace/2
			}
			return dawdle(t)
		}
	})
}

func (j *elasticJob) drawGrace(r *rand.Rand) {
	w := j.world
	j.cfg.Grace = oneOf[time.Duration](r, 400, 400, 1000) * time.Millisecond
	j.compute = min(j.compute, 400*time.Millisecond)
	often, most := oneOf(r, 0.05, 0.2), oneOf[time.Duration](r, 1, 2, 5)*time.Second
	j.dawdle = func(*elasticTrainer) time.Duration {
		if w.calm || r.Float64() >= often {
			return 0
		}
		return time.Duration(r.Int64N(int64(most)))
	}
	if r.IntN(2) == 0 {
		j.aborts, j.deadline, j.observes = 0, 0, 0
	}
	j.stagger = oneOf(r, j.stagger, time.Second)
	w.logf("a grace of %v; %v of steps are up to %v late", j.cfg.Grace, often, most)
}

// sealedAt returns when all of a site's hosts had last sealed a step.
func (j *elasticJob) sealedAt(p *past, step uint64, site mesh.Site, last bool) (at time.Duration) {
	for place := range j.posts[site] {
		own := time.Duration(math.MaxInt64)
		for _, a := range p.votes[[3]uint64{step, uint64(site), uint64(place)}] {
			if a.sealed != 0 && (last || a.sealed < own) {
				own = a.sealed
			} else if last {
				own = math.MaxInt64
			}
		}
		at = max(at, own)
	}
	return at
}

// missedGrace reports whether enough members have been in some step for the grace, since the last commit, without a site.
func (j *elasticJob) missedGrace(p *past, site mesh.Site, members mesh.SiteSet) bool {
	fewest := max(j.cfg.MinSites, 2) // lateness never leaves one site with the only copy
	if j.cfg.Grace == 0 || members.Len() <= fewest || len(p.commits) == 0 {
		return false
	}
	if j.troubles.sites[site].frozenFor >= j.cfg.Grace { // a host that stops after its seal holds up the step's next run
		return true
	}
	for step := range p.steps {
		var sealed []time.Duration
		for _, other := range members.Sites() {
			sealed = append(sealed, j.sealedAt(p, step, other, false))
		}
		slices.Sort(sealed)
		enough := sealed[fewest-1]
		if step > p.commits[len(p.commits)-1].step && enough <= j.world.now-j.cfg.Grace && j.sealedAt(p, step, site, true) >= enough+j.cfg.Grace-newsTime {
			return true
		}
	}
	return false
}

// mayLoseLateState reports whether callers do what can cost a late site its state: they abort, run out of time, or use results before the commit.
func (j *elasticJob) mayLoseLateState() bool {
	return j.cfg.Grace > 0 && (j.aborts > 0 || j.deadline > 0 || j.observes > 0)
}

// judgeFetch fails if a host that has only been late must fetch the state.
func (j *elasticJob) judgeFetch(t *elasticTrainer) {
	if j.cfg.Grace > 0 && j.world.faults == 0 && !j.ended && t.history != 0 && !j.mayLoseLateState() {
		j.world.violate("%v must fetch the state, though it has only been late", t.process)
	}
}

// noteForfeit is for a caller that gives up its step. As promised, a late site then loses its state, though a seat may be on its way.
func (a *elasticAttempt) noteForfeit() {
	t, j := a.trainer, a.trainer.job
	if (j.cfg.Grace > 0 || j.cfg.KeepPlace) && !a.step.Replayed() && !t.elastic.Members().Has(t.site) {
		j.troubles.sites[t.site].gaveUp = j.world.now
	}
}

// forfeited reports whether that has happened since the site last had the state. It explains the loss of its seat and state, and no abort.
func (j *elasticJob) forfeited(p *past, site mesh.Site) bool {
	return j.troubles.sites[site].gaveUp >= p.proven[site]
}

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestGraceSeeds(t *testing.T) {
	count := *seedCount
	if flag.Lookup("seeds").DefValue == fmt.Sprint(count) { // TestElasticSeeds covers all but the grace
		count /= 6
	}
	runSomeSeeds(t, count, RunGraces)
}

func TestLateRootSeeds(t *testing.T) {
	count := *seedCount
	if flag.Lookup("seeds").DefValue == fmt.Sprint(count) {
		count /= 20
	}
	runSomeSeeds(t, count, RunLateRoots)
}

// trainWithGrace returns a job of four sites, and what makes one host late for its next step.
func (s *script) trainWithGrace(minSites int, grace, compute time.Duration) (j *elasticJob, delay func(mesh.Host, time.Duration)) {
	t := training{groups: slices.Max(s.hosts), compute: compute, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Average: true, Size: 256 << 10}}
	}}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 2, 3, 1}, MinSites: minSites, Grace: grace, SliceSize: 8 << 10}
	j = s.addElasticJob(cfg, t, len(s.hosts), 1000)
	delays := map[mesh.Host]time.Duration{}
	j.steady, j.dawdle = true, func(t *elasticTrainer) time.Duration {
		defer delete(delays, t.machine.host())
		return delays[t.machine.host()]
	}
	s.commitsAmong(j, s.everySite())
	s.wait(compute / 2)
	return j, func(h mesh.Host, d time.Duration) { delays[h] = d }
}

func TestALateSiteMissesOneStepAndFetchesNoState(t *testing.T) {
	t.Parallel()
	const grace, compute = 500 * time.Millisecond, 5 * time.Second
	for _, late := range []mesh.Host{{Site: 0}, {Site: 0, ID: 1}, {Site: 3}, {Site: 3, ID: 1}} {
		for _, delay := range []time.Duration{700 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
			s := begin(t, cluster(4, 1, 2))
			j, hold := s.trainWithGrace(3, grace, compute)
			hold(late, delay)
			s.commitsAmong(j, s.everySite())
			before := j.tally.Commits
			took := s.commitsAmong(j, s.everySite()&^mesh.SetOf(late.Site)) - compute
			s.expect(took > grace && took < grace+time.Second, "with %v %v late, the step took %v", late, delay, took)
			s.commitsAmong(j, s.everySite())
			s.expect(j.tally.Commits == before+2 && j.tally.Fetches+j.tally.Aborts+j.tally.Exclusions == 0, "with %v %v late: %+v", late, delay, j.tally)
			s.end()
		}
	}
}

func TestAStepWaitsForASiteWithinItsGraceOrThatItNeeds(t *testing.T) {
	t.Parallel()
	for minSites, delay := range map[int]time.Duration{3: 700 * time.Millisecond, 4: 10 * time.Second} {
		s := begin(t, cluster(4, 1, 2))
		j, hold := s.trainWithGrace(minSites, time.Second, time.Second)
		hold(mesh.Host{Site: 2}, delay)
		s.commitsAmong(j, s.everySite())
		s.commitsAmong(j, s.everySite())
		s.expect(j.tally.Regroupings == 0, "a site that was %v late was left out", delay)
		s.end()
	}
}

func TestASiteThatHangsForManyStepsReplaysThemAll(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 2))
	j, hold := s.trainWithGrace(3, 500*time.Millisecond, time.Second)
	hold(mesh.Host{Site: 1}, 45*time.Second)
	s.commitsAmong(j, s.everySite()&^mesh.SetOf(1))
	s.wait(40 * time.Second)
	s.commitsAmong(j, s.everySite())
	s.expect(j.tally.Replays > 40 && j.tally.Fetches == 0, "%+v", j.tally)
	s.end()
}

func TestALateSiteIsTakenBackInTheSameStepIfThatNeedsIt(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 2))
	j, hold := s.trainWithGrace(3, 500*time.Millisecond, time.Second)
	hold(mesh.Host{Site: 1}, 3*time.Second)
	s.until("it is left out", func() bool { return !j.trainers[j.posts[0][0]].elastic.Members().Has(1) })
	restart := s.killSite(3)
	s.commitsAmong(j, mesh.SetOf(0, 1, 2))
	s.expect(j.tally.Fetches == 0 && j.tally.Replays == 0, "%+v", j.tally)
	restart()
	s.end()
}

func TestASiteThatArrivesAmidTheNextSumDoesNotRestartIt(t *testing.T) {
	t.Parallel()
	const compute = 8 * time.Second
	s := begin(t, cluster(4, 1, 1))
	j, hold := s.trainWithGrace(3, 500*time.Millisecond, compute)
	others, small := mesh.SetOf(0, 1, 2), j.work
	j.work = func(commits uint64, group uint32) []collective.Spec {
		if commits == 3 {
			return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 24 << 20}}
		}
		return small(commits, group)
	}
	hold(mesh.Host{Site: 3}, compute+2*time.Second)
	s.commitsAmong(j, s.everySite())
	s.commitsAmong(j, others)
	s.until("it is level", func() bool { return j.tally.Replays == 1 })
	s.expect(j.trainers[j.posts[0][0]].attempt != nil && j.tally.Commits == 3, "it did not arrive amid the sum")
	s.commitsAmong(j, others)
	s.commitsAmong(j, s.everySite())
	s.expect(j.tally.Commits == 5 && j.tally.Fetches+j.tally.Aborts == 0, "%+v", j.tally)
	s.end()
}

// Every member's caller must be told of each abort. Late-root seed 500126 had hundreds, and its slowest took over a minute.
func TestRetriesOfABroadcastFromALostSiteAreFew(t *testing.T) {
	t.Parallel()
	for _, grace := range []time.Duration{0, time.Second} {
		s := begin(t, cluster(4, 1, 1))
		j, _ := s.trainWithGrace(3, grace, time.Millisecond)
		restart := s.killSite(3)
		s.commitsAmong(j, mesh.SetOf(0, 1, 2))
		sums, from := j.work, uint64(j.tally.Commits+1)
		j.insists, j.work = true, func(commits uint64, group uint32) []collective.Spec {
			if commits < from {
				return sums(commits, group)
			}
			return []collective.Spec{{Kind: collective.Broadcast, Size: 100}}
		}
		s.wait(10 * time.Second)
		s.expect(j.tally.Aborts > 3 && j.tally.Aborts < 3*15, "three hosts were told of %d aborts in 10 s", j.tally.Aborts)
		restart()
		s.end()
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// trainLong returns a job whose sums take a while, just after a step has begun, and how long the last took.
func (s *script) trainLong() (j *elasticJob, sum time.Duration) {
	const compute = time.Second
	t := training{groups: 2, compute: compute, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Average: true, Size: 1 << 20}}
	}}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 2, 3, 1}, MinSites: 2}
	j = s.addElasticJob(cfg, t, len(s.hosts), 1000)
	j.steady = true
	s.commitsAmong(j, s.everySite())
	sum = s.commitsAmong(j, s.everySite()) - compute
	s.wait(compute + 100*time.Millisecond)
	return j, sum
}

func TestTheSumWithoutALostSiteBeginsBeforeItIsLeftOut(t *testing.T) {
	t.Parallel()
	for _, site := range []mesh.Site{0, 3} {
		s := begin(t, cluster(4, 1, 2))
		j, sum := s.trainLong()
		restart := s.killSite(site)
		took := s.commitsAmong(j, s.everySite()&^mesh.SetOf(site))
		s.expect(took > elastic.DefaultPatience && took < elastic.DefaultPatience+sum, "losing site %d took %v, and a sum %v", site, took, sum)
		t.Log(took, sum)
		restart()
		s.end()
	}
}

func TestASiteThatIsHeardAgainWithinThePatienceIsInTheStep(t *testing.T) {
	t.Parallel()
	for pause := 700 * time.Millisecond; pause < 1300*time.Millisecond; pause += 150 * time.Millisecond {
		s := begin(t, cluster(4, 1, 2))
		j, _ := s.trainLong()
		before := j.tally.Commits
		for _, m := range slices.Clone(s.hostAt[1]) {
			s.pause(m)
			s.after(pause, func() { s.resume(m) })
		}
		s.commitsAmong(j, s.everySite())
		s.expect(j.tally.Commits == before+1 && j.tally.Aborts+j.tally.Exclusions == 0, "after a pause of %v: %+v", pause, j.tally)
		s.end()
	}
}

func TestTheSumWithoutASiteThatMissesAHostBeginsAsSoon(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 2))
	j, _ := s.trainLong()
	s.commitsAmong(j, s.everySite())
	j.work = func(uint64, uint32) []collective.Spec { // or the other group's hosts would have voted
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 10 << 20}}
	}
	first, others := j.trainers[j.posts[0][0]], mesh.SetOf(0, 1, 2)
	for _, comesBack := range []bool{true, false} {
		s.until("the step has ended", func() bool { return first.attempt == nil })
		s.until("a step is open", func() bool { return first.attempt != nil })
		s.wait(100 * time.Millisecond)
		s.pause(s.hostAt[3][1])
		s.until("the sum begins again", func() bool { return first.attempt.step.Members() == others })
		s.expect(first.elastic.Members() == s.everySite(), "the sum began only once the site was left out")
		if comesBack {
			s.resume(s.hostAt[3][1])
			s.commitsAmong(j, s.everySite())
			s.expect(j.tally.Aborts+j.tally.Exclusions+j.tally.Regroupings == 0, "%+v", j.tally)
		}
	}
	s.commitsAmong(j, others)
}

package sim

import (
	"slices"
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/scenario"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// trainWithNoGap returns a job whose steps fill the members' links, and leave no gap for a state to use.
func (s *script) trainWithNoGap(stateSize int) *elasticJob {
	const stepSize = 2 << 20
	work := training{groups: 1, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: stepSize}}
	}}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1, 1}, MinSites: 3, Codec: codec.Raw}
	j := s.addElasticJob(cfg, work, len(cfg.Hosts), stateSize)
	s.commitsAmong(j, s.everySite())
	return j
}

func TestAFetchHardlySlowsTheMembers(t *testing.T) {
	s := beginLong(t, cluster(4, 1, 1))
	j := s.trainWithNoGap(32 << 20)
	restart, others := s.killSite(3), mesh.SetOf(0, 1, 2)
	var before, during []float64
	for range 8 {
		before = append(before, s.commitsAmong(j, others).Seconds())
	}
	restart()
	for j.tally.Fetches == 0 {
		during = append(during, s.commitsAmong(j, others).Seconds())
	}
	usual := meanOf(before[3:]) // once the loss has been dealt with
	t.Logf("steps of %.2f s took %.2f", usual, during)
	s.expect(len(during) > 3 && meanOf(during) < 1.1*usual, "the fetch slowed the steps by over a tenth")
	s.commitsAmong(j, s.everySite())
	s.end()
}

// Had it always given way, it would take 17 steps, and the members would then pause for 10 while those were replayed.
func TestAStateStopsGivingWayOnceResultsPileUpFaster(t *testing.T) {
	s := beginLong(t, cluster(4, 1, 1))
	s.addUplinks(&scenario.Scenario{Sites: slices.Repeat([]scenario.Site{{WANMbps: 32}}, 4)})
	j := s.trainWithNoGap(8 << 20)
	restart := s.killSite(3)
	for range 6 {
		s.commitsAmong(j, mesh.SetOf(0, 1, 2))
	}
	restart()
	before := j.tally.Commits
	s.until("it has the state", func() bool { return j.tally.Fetches > 0 })
	s.expect(j.tally.Commits-before < 14, "the state took %d steps", j.tally.Commits-before)
	s.commitsAmong(j, s.everySite())
	s.end()
}

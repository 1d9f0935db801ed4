package sim

import (
	"testing"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The steps fill the members' links, and follow each other with no gap for the state to use.
func TestAFetchHardlySlowsTheMembers(t *testing.T) {
	const stepSize, stateSize = 2 << 20, 32 << 20
	s := beginLong(t, cluster(4, 1, 1))
	work := training{groups: 1, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: stepSize}}
	}}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1, 1, 1}, MinSites: 3, Codec: codec.Raw}
	j := s.addElasticJob(cfg, work, len(cfg.Hosts), stateSize)
	s.commitsAmong(j, s.everySite())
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

package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestASlowMemberKeepsUpWithRetriesOfABroadcast(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(4, 1, 1))
	j, _ := s.trainWithGrace(3, 0, time.Millisecond)
	restart := s.killSite(3)
	s.commitsAmong(j, mesh.SetOf(0, 1, 2))
	sums, from := j.work, uint64(j.tally.Commits+1)
	j.insists, j.work = true, func(commits uint64, group uint32) []collective.Spec {
		if commits < from {
			return sums(commits, group)
		}
		return []collective.Spec{{Kind: collective.Broadcast, Size: 100}}
	}
	j.dawdle = func(t *elasticTrainer) time.Duration {
		if t.machine.host().Site == 1 {
			return 5 * time.Second
		}
		return 0
	}
	s.wait(30 * time.Second)
	restart()
	s.commitsAmong(j, s.everySite())
	s.end()
}

func TestASiteGetsInBehindASoleMemberOnAVerySlowLink(t *testing.T) {
	t.Parallel()
	for hosts := 1; hosts <= 2; hosts++ {
		s, j := behindASoleMember(t, hosts)
		s.commitsAmong(j, s.everySite())
		s.end()
	}
}

func behindASoleMember(t *testing.T, hosts int) (*script, *elasticJob) {
	cfg := cluster(2, 1, hosts)
	near := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := near(from, to)
		spec.capacity = 30e3
		return spec
	}
	s := begin(t, cfg)
	work := training{groups: hosts, compute: 30 * time.Millisecond, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 16 << 10}}
	}}
	return s, s.addElasticJob(collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1}, MinSites: 1}, work, 1, 1000)
}

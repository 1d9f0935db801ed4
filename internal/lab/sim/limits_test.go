package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/known"
)

func TestARingOfOneWayLinksIsAPath(t *testing.T) {
	known.Issue(t, "ring-of-one-way-links", "it never came about that .* is delivered")
	s := begin(t, cluster(3, 1, 1))
	for site := range s.sites() {
		s.cutOneWay(site, (site+1)%s.sites(), true)
	}
	s.wait(10 * time.Second)
	s.delivered(s.stream(s.hostAt[0][0], s.hostAt[1][0], 1000))
}

// Every part of the state is still held, by the hosts of its group at other sites.
func TestAnElasticJobOutlivesTheLossOfAnotherHostAtEverySite(t *testing.T) {
	s := begin(t, cluster(2, 1, 3))
	j := s.trainElastic(1, 1000, 10*time.Millisecond)
	first := maps.Clone(j.pasts)
	for _, m := range []*machine{s.hostAt[0][1], s.hostAt[1][2]} {
		s.kill(m)
		s.start(m)
	}
	s.wait(10 * time.Second)
	for _, p := range first {
		s.expect(!p.lost, "the job was lost")
	}
	s.commitsAmong(j, s.everySite())
}

// No step can have committed without the survivor, so its state is the last.
func TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThem(t *testing.T) {
	s := begin(t, cluster(3, 1, 1))
	j := s.trainElastic(3, 1000, 5*time.Second)
	s.wait(time.Second) // so that all are computing, and none has voted
	first := maps.Clone(j.pasts)
	for _, m := range []*machine{s.hostAt[0][0], s.hostAt[1][0]} {
		s.kill(m)
		s.start(m)
	}
	s.wait(40 * time.Second)
	for _, p := range first {
		s.expect(!p.lost, "the job was lost")
	}
	s.commitsAmong(j, s.everySite())
}

// The spare is at a site that restarts, and its endpoint could say that it knows of no later round.
func TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThemBesideAnIdleHost(t *testing.T) {
	known.Issue(t, "lost-beside-an-idle-host", "the job was lost")
	cfg := cluster(3, 1, 1)
	cfg.hosts[0]++
	s := begin(t, cfg)
	work := training{groups: 1, compute: 5 * time.Second, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 64}}
	}}
	hosts := s.everyHost()
	hosts[0] = hosts[0][:1]
	j := s.addElasticJob(collective.JobConfig{Name: "elastic", Hosts: hosts, Weights: []int{1, 1, 1}, MinSites: 3}, work, 3, 1000)
	s.commitsAmong(j, s.everySite())
	s.wait(time.Second)
	for _, m := range []*machine{s.hostAt[0][0], s.hostAt[1][0]} {
		s.kill(m)
		s.start(m)
	}
	s.outlives(j)
}

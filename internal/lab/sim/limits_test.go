package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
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

func TestAnElasticJobOutlivesTheLossOfAnotherHostAtEachSiteInTurn(t *testing.T) {
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	s.loseInTurn(j, s.hostAt[1][0], s.hostAt[0][1])
	s.outlives(j)
}

func TestAnElasticJobOutlivesItsLastMembersFirstHost(t *testing.T) {
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	s.loseInTurn(j, s.hostAt[1][1], s.hostAt[0][0])
	s.outlives(j)
}

func (s *script) loseInTurn(j *elasticJob, first, second *machine) {
	s.kill(first)
	s.start(first)
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(1) })
	s.kill(second)
	s.start(second)
	s.wait(10 * time.Second)
	s.expect(j.tally.Lost == 0, "the job was lost, though every part had a host that lived")
	s.commitsAmong(j, s.everySite())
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

// besideIdleHost starts a job that needs each of three sites, of which one has a second host. It returns while all compute.
func besideIdleHost(t *testing.T, site mesh.Site) (*script, *elasticJob) {
	cfg := cluster(3, 1, 1)
	cfg.hosts[site]++
	s := begin(t, cfg)
	work := training{groups: 1, compute: 5 * time.Second, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 64}}
	}}
	hosts := s.everyHost()
	hosts[site] = hosts[site][:1]
	j := s.addElasticJob(collective.JobConfig{Name: "elastic", Hosts: hosts, Weights: []int{1, 1, 1}, MinSites: 3}, work, 3, 1000)
	s.commitsAmong(j, s.everySite())
	s.wait(time.Second)
	return s, j
}

func (s *script) restartAll(machines ...*machine) {
	for _, m := range machines {
		s.kill(m)
		s.start(m)
	}
}

// The spare's endpoint can say that it knows of no later round.
func TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThemBesideAnIdleHost(t *testing.T) {
	skipIfShort(t)
	for _, site := range []mesh.Site{0, 2} {
		s, j := besideIdleHost(t, site)
		s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
		s.outlives(j)
	}
}

func TestAHostThatHasClosedAFixedJobIsIdle(t *testing.T) {
	skipIfShort(t)
	s, j := besideIdleHost(t, 0)
	idle := s.hostAt[0][1]
	idle.process.run(func() {
		fixed, err := idle.process.host.core.Collectives.Join(idle.process.now(), collective.JobConfig{Name: j.cfg.Name, Hosts: [][]mesh.Host{{idle.host()}}})
		s.expect(err == nil, "%v", err)
		fixed.Close()
	})
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
	s.outlives(j)
}

// The panel would know if that host had had a seat: see the next test.
func TestASurvivorGoesOnBesideASilentHost(t *testing.T) {
	skipIfShort(t)
	s, j := besideIdleHost(t, 0)
	s.pause(s.hostAt[0][1])
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
	s.commitsAmong(j, s.everySite())
	s.resume(s.hostAt[0][1])
	s.outlives(j)
}

// The spare commits in the survivor's place, and is idle again by the time that it is asked.
func TestASurvivorWhoseSpareHasCommittedDoesNotGoOn(t *testing.T) {
	skipIfShort(t)
	s, j := besideIdleHost(t, 2)
	survivor, spare := s.hostAt[2][0], s.hostAt[2][1]
	s.isolate(survivor, true, false)
	s.pause(survivor) // so that it never votes
	j.posts[2][0] = spare
	j.enlist(spare)
	s.commitsAmong(j, s.everySite())
	s.kill(spare)
	delete(j.trainers, spare)
	j.posts[2][0] = survivor
	s.start(spare)
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
	s.wait(10 * time.Second)
	commits := j.tally.Commits
	j.posts[2][0] = spare // so that the survivor may be told that it was replaced
	s.restore(survivor)
	s.wait(time.Minute)
	s.expect(j.tally.Commits == commits, "the survivor has gone on")
}

func TestAnElasticJobOutlivesMostSitesAndAHostOfOneSurvivor(t *testing.T) {
	skipIfShort(t)
	s := begin(t, cluster(5, 1, 2))
	j := s.trainElastic(5, 1000, 5*time.Second)
	s.wait(time.Second)
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0], s.hostAt[2][0], s.hostAt[3][1])
	s.outlives(j)
}

// The survivor's first host has one part of the state, and the second hosts of the other sites have the rest.
func TestAnElasticJobOutlivesMostSitesAndAHostOfItsOnlySurvivor(t *testing.T) {
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(3, 1000, 5*time.Second)
	s.wait(time.Second)
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0], s.hostAt[2][1])
	s.outlives(j)
}

func TestAnElasticJobOutlivesMostSitesAndAPauseOfASurvivorsRelay(t *testing.T) {
	s := begin(t, cluster(3, 2, 1))
	j := s.trainElastic(3, 1000, 5*time.Second)
	s.wait(time.Second)
	s.pause(s.relayAt[2][1])
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
	s.wait(time.Minute)
	s.resume(s.relayAt[2][1])
	s.outlives(j)
}

package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// In each of these, live hosts hold every part of the state throughout.

func (s *script) leaveOut(j *elasticJob, m *machine) {
	j.withdrawAt(m)
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[m.site][0]].elastic.Members().Has(m.site) })
}

// endSeen ends hosts so that the others know it: their next processes are heard, and die too.
func (s *script) endSeen(hosts ...*machine) {
	s.restartAll(hosts...)
	s.wait(500 * time.Millisecond)
	for _, m := range hosts {
		s.kill(m)
	}
}

func TestAHostWhoseFirstHostIsLongAwayStillMendsTheJob(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(1, 1000, 2*time.Second)
	s.endSeen(s.hostAt[0][0], s.hostAt[1][1])
	s.wait(45 * time.Second)
	s.start(s.hostAt[0][0])
	s.start(s.hostAt[1][1])
	s.outlives(j)
}

func TestAHostWhoseFirstHostIsLongAwayStillRevivesTheJob(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(2, 1000, 20*time.Second)
	s.wait(time.Second)
	s.leaveOut(j, s.hostAt[1][1])
	s.pause(s.hostAt[0][1])
	s.endSeen(s.hostAt[0][0])
	s.resume(s.hostAt[0][1])
	s.wait(45 * time.Second)
	s.start(s.hostAt[0][0])
	s.outlives(j)
}

func TestASiteIsMendedWhoseFirstHostIsNew(t *testing.T) {
	t.Parallel()
	for sites := 2; sites <= 3; sites++ {
		s := begin(t, cluster(sites, 1, 2))
		j := s.trainElastic(1, 1000, 10*time.Millisecond)
		for _, hosts := range s.hostAt[1:] {
			s.kill(hosts[1])
		}
		s.restartAll(s.hostAt[0][0])
		s.commitsAmong(j, mesh.SetOf(0))
		for _, hosts := range s.hostAt[1:] {
			s.start(hosts[1])
		}
		s.outlives(j)
	}
}

func TestAJobIsNotLostForAGroupThatItDoesNotHave(t *testing.T) {
	t.Parallel()
	cfg := cluster(2, 1, 2)
	cfg.hosts[1]++
	s := begin(t, cfg)
	j := s.trainElastic(1, 1000, 10*time.Millisecond)
	s.restartAll(s.hostAt[0][1], s.hostAt[1][2])
	s.outlives(j)
}

func TestFoundersJoinAnAddedSiteThatHasTheStateInReserve(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 2, 1))
	j := s.trainElastic(3, 1000, 20*time.Second)
	s.wait(time.Second)
	s.partition(mesh.SetOf(2), true)
	s.until("it is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(2) })
	s.wait(time.Second)
	s.kill(s.hostAt[0][0])
	s.kill(s.hostAt[1][0])
	s.partition(mesh.SetOf(2), false)
	s.wait(5 * time.Second)
	j.founders = 2
	s.pause(s.hostAt[2][0]) // or it may speak first
	s.start(s.hostAt[0][0])
	s.start(s.hostAt[1][0])
	s.wait(1500 * time.Millisecond)
	s.resume(s.hostAt[2][0])
	s.outlives(j)
}

func TestALateSiteThatGivesUpItsStepKeepsAReserve(t *testing.T) {
	for name, told := range map[string]bool{"before it is told": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, cluster(3, 2, 1))
			j := s.trainElastic(3, 1000, 10*time.Millisecond, func(cfg *collective.JobConfig) { cfg.Grace = time.Second })
			late := j.trainers[s.hostAt[2][0]]
			s.partition(mesh.SetOf(2), true)
			s.until("it is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(2) })
			s.wait(100 * time.Millisecond)
			s.kill(s.hostAt[0][0])
			s.kill(s.hostAt[1][0])
			s.partition(mesh.SetOf(2), false)
			s.until("it is told", func() bool { return late.attempt != nil && (!told || !late.elastic.Members().Has(2)) })
			late.run(func() {
				j.troubles.sites[2].gaveUp = s.now
				late.attempt.step.Expire(late.now())
			})
			s.wait(5 * time.Second)
			s.start(s.hostAt[0][0])
			s.start(s.hostAt[1][0])
			s.outlives(j)
		})
	}
}

func TestAJobIsRevivedFromAHostThatHasVoted(t *testing.T) {
	for name, then := range map[string]func(*script, *elasticJob){
		"with no more faults":     func(*script, *elasticJob) {},
		"its first host restarts": func(s *script, _ *elasticJob) { s.restartAll(s.hostAt[0][0]) },
		"its first host pauses": func(s *script, _ *elasticJob) {
			s.pause(s.hostAt[0][0])
			s.wait(8 * time.Second)
			s.resume(s.hostAt[0][0])
		},
		"its site lacks a host": func(s *script, j *elasticJob) { s.commitsAmong(j, mesh.SetOf(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := begin(t, cluster(2, 2, 3))
			j := s.trainElastic(1, 1<<20, 10*time.Second)
			s.wait(time.Second)
			s.leaveOut(j, s.hostAt[1][1])
			s.kill(s.hostAt[0][0])
			s.kill(s.hostAt[0][2])
			voter := j.trainers[s.hostAt[0][1]]
			s.until("the other host has voted", func() bool { return voter.attempt != nil && voter.attempt.step.Sealed() })
			s.wait(time.Second)
			s.start(s.hostAt[0][0])
			s.until("it is excluded", voter.elastic.Behind)
			then(s, j)
			s.start(s.hostAt[0][2])
			s.outlives(j)
		})
	}
}

func TestMostSitesAreMendedBesideOneThatLacksAHost(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	s.kill(s.hostAt[2][1])
	s.restartAll(s.hostAt[0][0], s.hostAt[1][0])
	s.commitsAmong(j, mesh.SetOf(0, 1))
	s.start(s.hostAt[2][1])
	s.outlives(j)
}

func TestASiteIsMendedWhoseFirstHostHasWithdrawn(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(1, 1000, 5*time.Second)
	s.wait(time.Second)
	s.kill(s.hostAt[1][1])
	j.withdrawAt(s.hostAt[0][0])
	s.commitsAmong(j, mesh.SetOf(0))
	s.start(s.hostAt[1][1])
	s.outlives(j)
}

func TestAJobIsNotLostWithAHostThatHasNoGroup(t *testing.T) {
	t.Parallel()
	shape := cluster(2, 1, 2)
	shape.hosts[1]++
	s := begin(t, shape)
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1}, MinSites: 1, Groups: 2}
	j := s.addElasticJob(cfg, training{groups: 2, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, s.everySite())
	s.restartAll(s.hostAt[0][0], s.hostAt[1][2])
	s.outlives(j)
}

func TestAJobIsRevivedOnceASpareHasStoppedItsLastFirstHost(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 1, 3))
	hosts := s.everyHost()
	cfg := collective.JobConfig{Name: "elastic", Hosts: [][]mesh.Host{hosts[0][:2], hosts[1][:2]}, Weights: []int{1, 1}, MinSites: 2}
	j := s.addElasticJob(cfg, training{groups: 2, compute: time.Second, work: func(uint64, uint32) []collective.Spec { return nil }}, 2, 100)
	s.commitsAmong(j, s.everySite())
	s.endSeen(s.hostAt[1][1])
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[1][0]].elastic.Members().Has(1) })
	j.posts[0][0] = s.hostAt[0][2]
	j.enlist(s.hostAt[0][2])
	s.wait(10 * time.Second)
	s.start(s.hostAt[1][1])
	s.outlives(j)
}

func TestAJobIsRevivedAfterItsPanelHasMoved(t *testing.T) {
	t.Parallel()
	for _, unheard := range []bool{false, true} {
		s := begin(t, cluster(2, 2, 2))
		j := s.trainElastic(1, 1000, 20*time.Second)
		s.wait(time.Second)
		s.leaveOut(j, s.hostAt[1][1])
		others := []*machine{s.hostAt[0][1], s.hostAt[1][0]}
		for _, m := range others {
			s.isolate(m, unheard, false)
		}
		s.restartAll(s.relayAt[0][1])
		s.wait(4 * time.Second)
		s.restartAll(s.hostAt[0][0])
		for _, m := range others {
			s.restore(m)
		}
		s.outlives(j)
	}
}

// lackQuorumBesideAnEmptyDisk restarts a host while too few relays remember the job, until one comes back.
func (s *script) lackQuorumBesideAnEmptyDisk() {
	s.disks.emptyDisk(s.relayAt[0][0])
	s.kill(s.relayAt[1][1])
	s.restartAll(s.relayAt[0][0], s.relayAt[0][1], s.hostAt[1][0])
	s.wait(15 * time.Second)
	s.start(s.relayAt[1][1])
}

func TestAFixedJobWaitsBesideOneEmptyDisk(t *testing.T) {
	s := begin(t, cluster(2, 2, 1))
	j := s.train(1000, training{compute: time.Second})
	s.commits(j, 2)
	s.lackQuorumBesideAnEmptyDisk()
	s.commits(j, 2)
	s.expect(!j.lost, "the job was lost")
}

func TestAnElasticJobWaitsBesideOneEmptyDisk(t *testing.T) {
	s := begin(t, cluster(2, 2, 1))
	j := s.trainElastic(1, 1000, time.Second)
	s.lackQuorumBesideAnEmptyDisk()
	s.outlives(j)
}

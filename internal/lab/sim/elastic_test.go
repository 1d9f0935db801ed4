package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/codec"
	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/diagnosis"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// trainElastic starts an elastic job of every host, with one all-reduce for each in every step.
func (s *script) trainElastic(minSites, stateSize int, compute time.Duration, options ...func(*collective.JobConfig)) *elasticJob {
	t := training{groups: slices.Max(s.hosts), compute: compute, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 64 << 10}}
	}}
	cfg := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: slices.Repeat([]int{1}, len(s.hosts)),
		MinSites: minSites, SliceSize: 8 << 10}
	for _, set := range options {
		set(&cfg)
	}
	j := s.addElasticJob(cfg, t, len(s.hosts), stateSize)
	s.commitsAmong(j, s.everySite())
	return j
}

func (s *script) everySite() mesh.SiteSet { return 1<<len(s.hosts) - 1 }

// commitsAmong waits for a new commit among exactly these sites, and returns how long that took.
func (s *script) commitsAmong(j *elasticJob, sites mesh.SiteSet) time.Duration {
	s.t.Helper()
	began, before := s.now, j.tally.Commits
	s.until(fmt.Sprint("a step commits among ", sites.Sites()), func() bool {
		for _, p := range j.pasts {
			if j.tally.Commits > before && p.commits[len(p.commits)-1].members == sites {
				return true
			}
		}
		return false
	})
	return s.now - began
}

func (s *script) killSite(site mesh.Site) (restart func()) {
	machines := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.site != site || !m.running() })
	for _, m := range machines {
		s.powerOff(m)
	}
	return func() {
		for _, m := range machines {
			s.start(m)
		}
	}
}

// The first site leads the slices and the ballots, and has the controller.
func TestNoSiteIsSpecial(t *testing.T) {
	t.Parallel()
	for site := range mesh.Site(4) {
		s := begin(t, cluster(4, 1, 2))
		j := s.trainElastic(3, 1000, 10*time.Millisecond)
		restart := s.killSite(site)
		s.wait(200 * time.Millisecond) // for a step that had its vote to commit
		took := s.commitsAmong(j, s.everySite()&^mesh.SetOf(site))
		s.expect(took < elastic.DefaultPatience+time.Second/2 && j.tally.Aborts == 0, "losing site %d took %v and %d aborts", site, took, j.tally.Aborts)
		restart()
		s.end()
	}
}

func TestTheMajorityFollowsTheMembers(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(6, 1, 1))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	var restarts []func()
	left := s.everySite()
	for site := range mesh.Site(4) {
		restarts, left = append(restarts, s.killSite(site)), left&^mesh.SetOf(site)
		s.commitsAmong(j, left)
	}
	// Four sites that come back are most of the six, but behind a partition they have no say.
	s.partition(left, true)
	for _, restart := range restarts {
		restart()
	}
	s.wait(10 * time.Second)
	s.commitsAmong(j, left)
	s.expect(len(j.pasts) == 1, "the job was founded again")
	s.partition(left, false)
	s.end()
}

func TestTwoHalvesBothWait(t *testing.T) {
	s := begin(t, cluster(4, 1, 1))
	j := s.trainElastic(1, 1000, 10*time.Millisecond)
	s.partition(mesh.SetOf(0, 1), true)
	s.wait(time.Second)
	before := j.tally
	s.wait(10 * time.Second)
	s.expect(j.tally == before, "a half went on")
	s.partition(mesh.SetOf(0, 1), false)
	s.end()
}

func TestAMinorityIsCutOffAtEveryMomentOfAStep(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 300*time.Millisecond; after += 10 * time.Millisecond {
		s := begin(t, cluster(3, 1, 2))
		j := s.trainElastic(1, 1000, time.Millisecond)
		s.wait(after)
		s.partition(mesh.SetOf(0), true)
		s.commitsAmong(j, mesh.SetOf(1, 2))
		s.partition(mesh.SetOf(0), false)
		s.end()
	}
}

func TestASiteLeavesAtNoCost(t *testing.T) {
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(1, 1000, 10*time.Millisecond)
	usual := s.commitsAmong(j, s.everySite())
	for _, m := range j.posts[0] {
		m.process.run(func() { j.trainers[m].leave(closeTime) })
	}
	s.faults++
	const twoRoundTrips = 80 * time.Millisecond
	took := s.commitsAmong(j, mesh.SetOf(1, 2))
	s.expect(took < usual+2*twoRoundTrips && j.tally.Aborts == 0, "the step took %v, not %v, and %d aborts", took, usual, j.tally.Aborts)
	s.end()
}

func TestTheOthersTrainWhileASiteFetchesFromThemAll(t *testing.T) {
	const stateSize = 12 << 20 // six seconds of one link, and dozens of steps
	s := begin(t, cluster(4, 1, 1))
	j := s.trainElastic(3, stateSize, 50*time.Millisecond)
	restart, others := s.killSite(3), mesh.SetOf(0, 1, 2)
	s.commitsAmong(j, others)
	restart()
	sentBy := func(site mesh.Site) (bytes uint64) {
		for _, use := range s.hostAt[site][0].process.host.core.Paths() {
			if use.Sites[len(use.Sites)-1] == 3 {
				bytes += use.Bytes
			}
		}
		return bytes
	}
	var before [3]uint64
	for site := range mesh.Site(3) {
		before[site] = sentBy(site)
	}
	for j.tally.Fetches == 0 {
		took := s.commitsAmong(j, others)
		s.expect(took < time.Second, "a step took %v meanwhile", took)
	}
	for site := range mesh.Site(3) {
		sent := sentBy(site) - before[site]
		s.expect(sent > stateSize/8 && sent < stateSize*2/3, "site %d sent %d bytes of the state", site, sent)
	}
	s.commitsAmong(j, s.everySite())
	s.expect(j.tally.Replays > 3 && j.tally.Aborts == 0, "%+v", j.tally)
	s.end()
}

func TestAStateThatMostMembersDoNotShareIsNotTaken(t *testing.T) {
	t.Parallel()
	for odd := range mesh.Site(3) {
		s := begin(t, cluster(4, 1, 1))
		j := s.trainElastic(3, 200<<10, 50*time.Millisecond)
		j.trainers[s.hostAt[odd][0]].damagesState = true
		s.killSite(3)()
		s.until("the site has a state, which the judge compares", func() bool { return j.tally.Fetches > 0 })
		s.end()
	}
}

// The default patience must outlast the time that a host takes to get round its relay.
func TestAFailedRelayExcludesNobody(t *testing.T) {
	t.Parallel()
	for _, fail := range []func(*world, *machine){(*world).kill, (*world).powerOff, (*world).pause,
		func(w *world, m *machine) { w.isolate(m, true, false) }, func(w *world, m *machine) { w.isolate(m, false, true) }} {
		for relay := range 2 {
			cfg := cluster(3, 2, 2)
			near := cfg.link
			cfg.link = func(from, to int) linkSpec {
				spec := near(from, to)
				spec.delay = 90 * time.Millisecond
				return spec
			}
			s := begin(t, cfg)
			j := s.trainElastic(1, 1000, 10*time.Millisecond)
			fail(s.world, s.relayAt[0][relay])
			s.wait(5 * time.Second)
			s.expect(j.tally.Exclusions == 0 && j.tally.Regroupings == 0, "a site was left out")
			s.end()
		}
	}
}

func TestASiteIsAdmittedBeforeOneHostHasItInItsClusterFile(t *testing.T) {
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	restart := s.killSite(2)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	laggard := s.hostAt[0][1].process
	laggard.run(func() { laggard.host.core.SetHosts([]int{2, 2}) })
	restart()
	s.until("the site is a member", func() bool { return j.trainers[laggard.machine].elastic.Members() == s.everySite() })
	s.wait(3 * time.Second)
	laggard.run(func() { laggard.host.core.SetHosts(s.hosts) })
	s.commitsAmong(j, s.everySite())
	s.end()
}

func twoNearOneFar() config {
	cfg := cluster(3, 1, 1)
	near := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := near(from, to)
		spec.delay = time.Millisecond
		if from == 2 || to == 2 {
			spec.delay = 90 * time.Millisecond
		}
		return spec
	}
	return cfg
}

// Each result reaches it later than a step takes, so it begins every step after that has committed.
func TestAFarSiteThatComputesAsLongAsTheMembersIsAdmitted(t *testing.T) {
	s := begin(t, twoNearOneFar())
	j := s.trainElastic(2, 1000, 3*time.Second)
	j.steady = true
	restart := s.killSite(2)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	restart()
	s.commitsAmong(j, s.everySite())
	s.end()
}

// Its links carry fewer results than the members make, so no way of fetching them would let it gain.
func TestASiteThatCannotKeepUpIsAdmitted(t *testing.T) {
	cfg := cluster(3, 1, 1)
	near := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := near(from, to)
		spec.delay, spec.capacity = time.Millisecond, 4e6
		if from == 2 || to == 2 {
			spec.delay, spec.capacity = 90*time.Millisecond, 150e3
		}
		return spec
	}
	s := begin(t, cfg)
	j := s.trainElastic(2, 1000, 50*time.Millisecond)
	restart := s.killSite(2)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	restart()
	took := s.commitsAmong(j, s.everySite())
	s.expect(j.tally.Fetches == 1 && j.tally.Aborts == 0, "after %v: %+v", took, j.tally)
	s.end()
}

// News of every step, and questions about every result, go ahead of the results and would fill these links.
func TestTalkLeavesASlowLinkRoomForResults(t *testing.T) {
	cfg := cluster(2, 1, 1)
	near := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := near(from, to)
		spec.delay, spec.capacity = 90*time.Millisecond, 80e3
		return spec
	}
	s := begin(t, cfg)
	work := training{groups: 3, compute: 30 * time.Millisecond, work: func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.BF16, Size: 64}}
	}}
	job := collective.JobConfig{Name: "elastic", Hosts: s.everyHost(), Weights: []int{1, 1}, MinSites: 1}
	j := s.addElasticJob(job, work, 1, 1000)
	s.commitsAmong(j, s.everySite())
	s.end()
}

// Members once dropped the state whenever they did not hear the site for a moment, so its fetch began again.
func TestShortPausesOnlyDelayAFetch(t *testing.T) {
	t.Parallel()
	fetchThroughPauses(t, 12<<20, 4*time.Second)
	fetchThroughPauses(t, 24<<20, 5*time.Second)
}

func fetchThroughPauses(t *testing.T, stateSize int, awake time.Duration) {
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(2, stateSize, 50*time.Millisecond)
	restart := s.killSite(2)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	restart()
	member, host := j.trainers[s.hostAt[0][0]].elastic, s.hostAt[2][1]
	for began := s.now; member.Members() != s.everySite(); {
		s.expect(s.now-began < time.Minute, "it is not a member yet")
		s.wait(awake)
		s.pause(host)
		s.wait(time.Second)
		s.resume(host)
	}
	s.expect(j.tally.Fetches == 2, "its two hosts fetched %d states", j.tally.Fetches)
	s.end()
}

// Sites that were seated before they had replayed once voted out the only two that had the state.
func TestSitesThatLackTheStateHaveNoVote(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(5, 1, 1))
	j := s.trainElastic(2, 1000, 50*time.Millisecond)
	var restarts []func()
	for site := mesh.Site(4); site >= 2; site-- {
		restarts = append(restarts, s.killSite(site))
		s.commitsAmong(j, 1<<site-1)
	}
	j.replayTime = 300 * time.Millisecond
	for _, restart := range restarts {
		restart()
	}
	for range 40 {
		s.wait(100 * time.Millisecond)
		for _, site := range j.trainers[s.hostAt[0][0]].elastic.Members().Sites() {
			other := j.trainers[s.hostAt[site][0]]
			s.expect(other.elastic.Applied()+1 >= uint64(j.tally.Commits), "site %d has a seat, and %v", site, other)
		}
	}
	for site := range 2 {
		s.pause(s.relayAt[site][0])
		s.wait(3 * time.Second)
		s.resume(s.relayAt[site][0])
		s.wait(500 * time.Millisecond)
	}
	s.end()
	s.expect(j.tally.Lost == 0, "the job was lost")
}

// The state takes many steps to come, so the site is still far behind when it stops.
func TestMembersDoNotWaitForEverForASiteThatStopsReplaying(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 1, 1))
	j := s.trainElastic(2, 16<<20, 50*time.Millisecond)
	restart := s.killSite(2)
	s.commitsAmong(j, mesh.SetOf(0, 1))
	j.replayTime = 50 * time.Millisecond
	restart()
	s.until("it begins to replay", func() bool { return j.tally.Replays > 0 })
	j.replayTime = time.Hour
	var longest time.Duration
	for range 300 {
		longest = max(longest, s.commitsAmong(j, mesh.SetOf(0, 1)))
		s.expect(longest < 7*time.Second, "a step took %v", longest)
	}
	s.expect(longest > 2*time.Second, "the members never paused for it")
}

// Most members that wake from a pause have heard nobody, and must not take the one that ran on for silent.
func TestMembersThatWerePausedLeaveNobodyOut(t *testing.T) {
	t.Parallel()
	s := begin(t, twoNearOneFar())
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	for range 10 {
		s.wait(s.between(time.Second, 2*time.Second))
		s.jump(s.hostAt[0][0], 3*time.Second)
		s.jump(s.hostAt[1][0], 3*time.Second)
	}
	s.end()
	s.expect(j.tally.Regroupings == 0, "a site was left out")
}

// findings returns the details of the diagnoses of one code that the table holds about a site.
func (s *script) findings(code mesh.Code, site mesh.Site) (details string) {
	for _, row := range s.hostAt[0][0].process.host.core.Access.Table {
		for _, d := range row.Work.Diagnoses {
			if d.Code == code && d.Subject.Site == site {
				details += d.Detail
			}
		}
	}
	return details
}

func TestOperatorsAreToldWhoIsNotAMember(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 1, 2))
	s.trainElastic(2, 4<<20, 50*time.Millisecond)
	told := func(what string) {
		s.until("the table says: "+what, func() bool { return strings.HasPrefix(s.findings(diagnosis.SiteLeftOut, 2), what) })
	}
	restart := s.killSite(2)
	told(`is not a member of job "elastic", which has 2 members`)
	restart()
	told("is catching up")
	s.until("it is a member again", func() bool { return s.findings(diagnosis.SiteLeftOut, 2) == "" })
	s.end()
}

// The first site has its whole result long before the second, behind the slow direction, has.
func TestAStepBehindASlowLinkIsNotCalledStalled(t *testing.T) {
	t.Parallel()
	cfg := cluster(2, 1, 1)
	fast := cfg.link
	cfg.link = func(from, to int) linkSpec {
		spec := fast(from, to)
		if from == 0 {
			spec.capacity = 100e3
		}
		return spec
	}
	s := begin(t, cfg)
	j := s.addJob(collective.JobConfig{Name: "train", Hosts: s.everyHost(), Codec: codec.Raw}, training{groups: 1,
		work: func(uint64, uint32) []collective.Spec {
			return []collective.Spec{{Kind: collective.Broadcast, Size: 2 << 20}}
		}}, 1)
	s.until("the step commits", func() bool {
		s.expect(s.findings(diagnosis.JobStalled, 1) == "", "it %s", s.findings(diagnosis.JobStalled, 1))
		return j.commits > 0
	})
}

// The spare is given only its own site, so neither end has the other's address.
func TestALateSiteFindsTheSpareOfTheOnlyFounder(t *testing.T) {
	for _, heard := range []bool{false, true} {
		s := begin(t, cluster(2, 1, 2))
		work := training{groups: 1, compute: 10 * time.Second, work: func(uint64, uint32) []collective.Spec {
			return []collective.Spec{{Kind: collective.Barrier}}
		}}
		cfg := collective.JobConfig{Name: "elastic", Hosts: [][]mesh.Host{{{Site: 0}}, {{Site: 1}}}, Weights: []int{1, 1}, MinSites: 1}
		j := s.addElasticJob(cfg, work, 1, 1000)
		if heard {
			s.until("the late site knows of the job", func() bool { return j.trainers[s.hostAt[1][0]].past != nil })
		}
		s.kill(s.hostAt[0][0])
		j.posts[0][0], j.listed = s.hostAt[0][1], 1
		j.enlist(s.hostAt[0][1])
		s.commitsAmong(j, s.everySite())
		s.end()
	}
}

// By the old members the job is lost, and only a silent host knows that they have changed (seed 55954).
func TestALossWaitsForTheHostsOfARestartedSite(t *testing.T) {
	s := begin(t, cluster(3, 1, 2))
	j := s.trainElastic(2, 1000, 10*time.Millisecond)
	s.partition(mesh.SetOf(0), true)
	for _, m := range j.posts[1] {
		m.process.run(func() { j.trainers[m].leave(closeTime) })
	}
	witness := j.posts[2][1]
	s.until("site 1 has left", func() bool { return !j.trainers[witness].elastic.Members().Has(1) })
	s.pause(witness)
	restarted := append([]*machine{j.posts[2][0]}, j.posts[1]...)
	for _, m := range restarted {
		s.kill(m)
	}
	s.wait(5 * time.Second)
	for _, m := range restarted {
		s.start(m)
	}
	s.partition(mesh.SetOf(0), false)
	s.wait(10 * time.Second)
	s.resume(witness)
	s.end()
	s.expect(len(j.pasts) == 1, "the job was lost")
}

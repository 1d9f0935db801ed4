package sim

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("shorter tests run the same code")
	}
}

func TestCasualtySeeds(t *testing.T) {
	skipIfShort(t)
	count := *seedCount
	if flag.Lookup("seeds").DefValue == fmt.Sprint(count) { // these runs are long
		count /= 12
	}
	runSomeSeeds(t, count, runCasualties)
}

// runCasualties is RunElastic for a job that has been running for a while, and then loses a host at most sites at about the same time.
func runCasualties(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 35))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 2 || len(cfg.hosts) > 5 {
		cfg = randomConfig(r)
	}
	most := oneOf(r, 1, 2, 3, 3)
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, most, most, most, 1+r.IntN(most))
	}
	w := newWorld(seed, cfg)
	w.log = log
	j := w.randomElasticJob()
	j.cfg.MinSites = oneOf(r, j.cfg.MinSites, len(j.posts), len(j.posts)-1)
	w.logf("relays %v, hosts %v, %d sites needed", w.relays, w.hosts, j.cfg.MinSites)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false

	length := oneOf[time.Duration](r, 6, 12, 20) * time.Second
	if w.chance(0.4) {
		w.draws.randomFaults(length)
	}
	for range oneOf(r, 1, 1, 2, 3) {
		at, spread := w.between(0, length/2), oneOf(r, time.Millisecond, 100*time.Millisecond, 2*time.Second)
		for site := range j.posts {
			if w.chance(0.85) {
				w.strike(at+w.between(0, spread), w.between(0, oneOf(r, spread, length/2)), func() func() { return j.loseHost(j.posts[site]) })
			}
		}
		if w.chance(0.3) {
			w.strike(w.between(0, length-1), w.between(0, length/2), oneOf(r, w.draws.splitSites, j.useSpare))
		}
	}
	return w.play(length)
}

func (j *elasticJob) loseHost(posts []*machine) (undo func()) {
	w := j.world
	m := oneOf(w.rand, posts...)
	oneOf(w.rand, w.kill, w.kill, w.powerOff, j.closeAt, j.withdrawAt)(m)
	return func() { w.start(m) }
}

func (j *elasticJob) closeAt(m *machine) {
	if t := j.trainers[m]; t != nil && !t.dead {
		j.world.fault("%v closes the job", m)
		t.after(0, func() { t.leave(closeTime) })
	}
}

// withdrawAt is what an agent does when a rank dies between two steps.
func (j *elasticJob) withdrawAt(m *machine) {
	t := j.trainers[m]
	if t == nil || t.dead {
		return
	}
	t.after(0, func() {
		if t.attempt == nil && t.past != nil && !t.leaving {
			j.world.fault("%v withdraws", m)
			j.noteLost(m.site, t.place)
			t.elastic.Withdraw(t.now())
		}
	})
}

func (s *script) outlives(j *elasticJob) {
	s.t.Helper()
	s.wait(time.Second) // for a step that had every vote
	s.commitsAmong(j, s.everySite())
	s.expect(j.tally.Lost == 0 && len(j.pasts) == 1, "the job was lost")
	s.end()
}

func TestAnElasticJobIsMendedFromWhatEachSiteHasLeft(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, c := range []struct {
		hosts    []int
		places   []int // that each site loses
		minSites int
		away     time.Duration
	}{
		{[]int{2, 2}, []int{0, 1}, 1, 0},
		{[]int{3, 3}, []int{1, 2}, 2, 40 * time.Second},
		{[]int{2, 2, 2}, []int{1, 0, 1}, 2, 3 * time.Second},
		{[]int{3, 3, 3}, []int{2, 2, 1}, 1, 3 * time.Second},
		{[]int{2, 4}, []int{1, 2}, 1, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			cfg := cluster(len(c.hosts), 1, 1)
			cfg.hosts = c.hosts
			s := begin(t, cfg)
			j := s.trainElastic(c.minSites, 1000, 200*time.Millisecond)
			for site, place := range c.places {
				s.powerOff(s.hostAt[site][place])
			}
			for site, place := range c.places {
				s.wait(c.away)
				s.start(s.hostAt[site][place])
			}
			s.outlives(j)
		})
	}
}

func TestAnElasticJobIsMendedAfterARankHasDiedAtEverySite(t *testing.T) {
	s := begin(t, cluster(2, 1, 3))
	j := s.trainElastic(2, 1000, 5*time.Second)
	s.wait(time.Second)
	j.withdrawAt(s.hostAt[0][1])
	j.withdrawAt(s.hostAt[1][2])
	s.outlives(j)
}

func TestAnElasticJobIsLostOnceNoHostHasSomePart(t *testing.T) {
	s := begin(t, cluster(2, 1, 3))
	j := s.trainElastic(1, 1000, 200*time.Millisecond)
	for site := range 2 {
		s.kill(s.hostAt[site][1])
		s.start(s.hostAt[site][1])
	}
	s.wait(2 * time.Second)
	s.expect(j.tally.Lost == 1, "the job was not lost")
}

// The two that restart have committed a step, which the third has voted on and never heard the end of.
func TestASurvivorThatHasVotedLearnsTheOutcomeFromTheRelays(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	untold := 0
	for after := time.Duration(0); after < 300*time.Millisecond; after += 20 * time.Millisecond {
		s := begin(t, cluster(3, 1, 1))
		j := s.trainElastic(3, 1000, time.Millisecond)
		s.wait(after)
		s.partition(mesh.SetOf(2), true)
		s.wait(200 * time.Millisecond)
		if survivor := j.trainers[s.hostAt[2][0]]; survivor.elastic.Applied() < uint64(len(survivor.past.commits)) {
			untold++
		}
		for _, m := range slices.Concat(s.hostAt[:2]...) {
			s.kill(m)
			s.start(m)
		}
		s.partition(mesh.SetOf(2), false)
		s.outlives(j)
	}
	if untold == 0 {
		t.Error("no step was cut after its votes")
	}
}

// Its delegate hears no member that is whole. But the others may commit the step with its vote.
func TestAHostThatHasVotedKeepsItsSeatUntilItKnowsTheOutcome(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for after := time.Duration(0); after < 200*time.Millisecond; after += 20 * time.Millisecond {
		s := begin(t, cluster(3, 1, 2))
		j := s.trainElastic(1, 1000, time.Millisecond)
		s.wait(after)
		s.partition(mesh.SetOf(0), true)
		s.wait(time.Second)
		j.closeAt(s.hostAt[0][1])
		s.wait(100 * time.Millisecond)
		s.partition(mesh.SetOf(0), false)
		s.end()
	}
}

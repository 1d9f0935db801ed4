package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestReserveSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/30, runLossesInTurn) }

// runLossesInTurn has each site of a job that needs them all lose a host, at any distance in time. Only one site loses its
// first host, so some host always holds each part, and the job must not be lost.
func runLossesInTurn(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 37))
	var j *elasticJob
	for j == nil || slices.ContainsFunc(j.posts, func(posts []*machine) bool { return len(posts) != len(j.posts[0]) }) {
		j = newWorld(r.Uint64(), cluster(oneOf(r, 2, 3), 1, 3)).randomElasticJob()
	}
	w := j.world
	w.log = log
	j.cfg.MinSites = len(j.posts)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false

	gap := oneOf(r, 300*time.Millisecond, 300*time.Millisecond, 4*time.Second, time.Minute)
	length := gap*time.Duration(len(j.posts)-1) + 2*time.Second
	var at time.Duration
	beheaded := r.IntN(len(j.posts))
	for site, posts := range j.posts {
		victims := posts[1:]
		if site == beheaded {
			victims = posts[:1]
		}
		w.strike(at, w.between(0, oneOf(r, 100*time.Millisecond, 4*length)), func() func() { return j.loseHost(victims) })
		at += w.between(0, gap)
	}
	result, err := w.play(length)
	if err == nil && result.Lost > 0 {
		err = errors.New("the job was lost, though every part had a host that lived")
	}
	return result, err
}

func TestRevivalSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/30, runRevival) }

// runRevival has every site but one left out, and then takes that one's first host: before or after it commits alone, and for good or only as it seems.
func runRevival(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 38))
	j := newWorld(seed, cluster(oneOf(r, 2, 2, 3), oneOf(r, 1, 2), 3)).randomElasticJob()
	w := j.world
	w.log = log
	j.cfg.MinSites = oneOf(r, 1, 2)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false

	const length = 20 * time.Second
	last := r.IntN(len(j.posts))
	for site, posts := range j.posts {
		if site != last {
			w.strike(0, w.between(0, 5*time.Second), func() func() { return j.loseHost(posts[1:]) })
		}
	}
	w.strike(w.between(0, 6*time.Second), w.between(0, 5*time.Second), oneOf(r,
		func() func() { return j.loseHost(j.posts[last][:1]) }, func() func() { return j.moveHostAt(j.posts[last], 0) }))
	if w.chance(0.3) {
		w.strike(w.between(0, length/2), w.between(0, length/2), w.draws.splitSites)
		w.disks.randomDisks(r, length)
	}
	return w.play(length)
}

func TestAnElasticJobOutlivesTheFirstHostOfASoleMemberThatHasYetToCommit(t *testing.T) {
	beheadSoleMember(t, func(*script) {})
}

func TestAnElasticJobOutlivesTheFirstHostAndRelayOfASoleMemberThatHasYetToCommit(t *testing.T) {
	known.Issue(t, "left-out-site-gives-up-its-state", "the job was lost")
	beheadSoleMember(t, func(s *script) {
		s.kill(s.relayAt[0][0])
		s.start(s.relayAt[0][0])
	})
}

func beheadSoleMember(t *testing.T, also func(*script)) {
	s := begin(t, cluster(2, 1, 2))
	j := s.trainElastic(1, 1000, 20*time.Second)
	s.wait(time.Second)
	j.withdrawAt(s.hostAt[1][1])
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[1][0]].elastic.Members().Has(1) })
	s.kill(s.hostAt[0][0])
	also(s)
	s.start(s.hostAt[0][0])
	s.outlives(j)
}

func TestAnElasticJobIsRevivedAgainAndAgain(t *testing.T) {
	s := begin(t, cluster(2, 2, 2))
	j := s.trainElastic(2, 1000, time.Second)
	for range 3 {
		s.loseInTurn(j, s.hostAt[1][1], s.hostAt[0][0])
	}
	s.outlives(j)
}

func TestTwoSitesThatBeginARevivalApartEndNeitherTheJobNorEachOther(t *testing.T) {
	s := begin(t, cluster(2, 2, 2))
	j := s.trainElastic(2, 1000, time.Second)
	s.kill(s.hostAt[1][1])
	s.start(s.hostAt[1][1])
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(1) })
	s.kill(s.hostAt[0][0])
	s.start(s.hostAt[0][0])
	s.until("both sites have the state", func() bool { return j.tally.Fetches == 4 })
	s.partition(mesh.SetOf(0), true)
	s.wait(10 * time.Second)
	s.partition(mesh.SetOf(0), false)
	s.outlives(j)
}

func TestAJobIsRevivedFromAHostWhoseFirstHostStaysAway(t *testing.T) {
	s := begin(t, cluster(2, 2, 2))
	j := s.trainElastic(1, 1000, 20*time.Second)
	s.wait(time.Second)
	s.leaveOut(j, s.hostAt[1][1])
	s.pause(s.hostAt[0][1])
	s.endSeen(s.hostAt[0][0])
	s.resume(s.hostAt[0][1])
	s.commitsAmong(j, mesh.SetOf(1))
}

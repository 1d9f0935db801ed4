package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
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

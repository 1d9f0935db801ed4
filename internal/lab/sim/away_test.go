package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAwaySeeds(t *testing.T) { runSomeSeeds(t, *seedCount/30, runAway) }

// runAway demands that a job with a grace commits while one of its four sites is away, and another is often late.
// The other families bring every host back before they demand anything.
func runAway(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 8))
	cfg := cluster(4, oneOf(r, 1, 2), oneOf(r, 1, 2))
	cfg.coarse = true
	w := newWorld(seed, cfg)
	w.log = log
	sum := func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 4 << 10}}
	}
	j := w.addElasticJob(collective.JobConfig{Name: "elastic", Hosts: w.everyHost(), Weights: []int{1, 1, 1, 1}, MinSites: 1 + r.IntN(3)},
		training{work: sum, groups: 2, compute: 400 * time.Millisecond}, 4, 100)
	j.drawGrace(r)
	sites, dawdle := r.Perm(4), j.dawdle
	away, late := mesh.Site(sites[0]), mesh.Site(sites[1])
	j.stagger, j.dawdle = 0, func(t *elasticTrainer) time.Duration {
		if t.site != away && t.site != late { // so these two are always most of the members
			return 0
		}
		return dawdle(t)
	}
	w.logf("%+v, %+v", j.cfg, j.training)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false
	w.run(w.between(0, 5*time.Second))
	oneOf(r, w.pause, w.kill, w.powerOff, func(*machine) { w.partition(mesh.SetOf(away), true) })(oneOf(r, w.hostAt[away]...))
	for range 10 {
		before := j.tally.Commits
		w.await(patience/3, func() error {
			if j.tally.Commits == before {
				return fmt.Errorf("no step commits while site %d is away", away)
			}
			return nil
		})
	}
	return w.play(0)
}

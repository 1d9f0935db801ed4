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

func TestKeptPlaceSeeds(t *testing.T) {
	runSomeSeeds(t, *seedCount/6, func(seed uint64, log io.Writer) (Result, error) {
		return runElastic(3*seed+1, log, func(j *elasticJob, _ *rand.Rand) { j.cfg.KeepPlace = true }) // a third of all have no faults
	})
}

func TestSilenceSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/30, runSilence) }

// runSilence silences one site that has asked to keep its place, for under 30 s. No host may be excluded, or fetch the state.
func runSilence(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 39))
	sites := 3 + r.IntN(2)
	cfg := cluster(sites, oneOf(r, 1, 2), oneOf(r, 1, 2))
	cfg.coarse = true
	w := newWorld(seed, cfg)
	w.log = log
	sum := func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 4 << 10}}
	}
	j := w.addElasticJob(collective.JobConfig{Name: "elastic", Hosts: w.everyHost(), Weights: []int{1, 1, 1, 1}[:sites], MinSites: 1 + r.IntN(2), KeepPlace: true},
		training{work: sum, groups: 2, compute: oneOf[time.Duration](r, 400, 2500) * time.Millisecond}, sites, 100)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false
	site, length := mesh.Site(r.IntN(sites)), w.between(2*time.Second, 20*time.Second)
	w.strike(w.between(0, 3*time.Second), length, oneOf(r, func() func() {
		w.partition(mesh.SetOf(site), true)
		return func() { w.partition(mesh.SetOf(site), false) }
	}, func() func() {
		m := oneOf(r, w.hostAt[site]...)
		w.pause(m)
		return func() { w.resume(m) }
	}))
	result, err := w.play(length + 4*time.Second)
	if err == nil && result.Exclusions+result.Fetches > 0 {
		err = fmt.Errorf("site %d was silent for only %v, and has lost its state: %+v", site, length, result)
	}
	return result, err
}

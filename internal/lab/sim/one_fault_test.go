package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/tensor"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// blow is one kind of fault, at one role of a site.
type blow struct {
	name   string
	strike func(j *elasticJob, site mesh.Site) (undo func())
}

// everyBlow returns each kind at each role.
func everyBlow() (blows []blow) {
	type kind struct {
		name string
		do   func(*elasticJob, *machine)
	}
	ofAny := []kind{
		{"is killed", func(j *elasticJob, m *machine) { j.world.kill(m) }},
		{"loses power", func(j *elasticJob, m *machine) { j.world.powerOff(m) }},
		{"is paused", func(j *elasticJob, m *machine) { j.world.pause(m) }},
		{"is unplugged", func(j *elasticJob, m *machine) { j.world.isolate(m, true, m.role == relayRole) }},
	}
	ofHosts := []kind{{"closes", (*elasticJob).closeAt}, {"withdraws", (*elasticJob).withdrawAt}}
	ofRelays := []kind{
		{"drains", func(j *elasticJob, m *machine) { j.world.drain(m) }},
		{"loses its disk", func(j *elasticJob, m *machine) { j.world.kill(m); j.world.disks.emptyDisk(m) }},
	}
	add := func(role string, find func(*world, mesh.Site) *machine, own []kind) {
		for _, k := range append(own, ofAny...) {
			blows = append(blows, blow{role + " " + k.name, func(j *elasticJob, site mesh.Site) func() {
				m := find(j.world, site)
				k.do(j, m)
				return func() { j.world.restore(m) }
			}})
		}
	}
	add("the first host", func(w *world, site mesh.Site) *machine { return w.hostAt[site][0] }, ofHosts)
	add("the last host", func(w *world, site mesh.Site) *machine { return w.hostAt[site][len(w.hostAt[site])-1] }, ofHosts)
	add("the first relay", func(w *world, site mesh.Site) *machine { return w.relayAt[site][0] }, ofRelays)
	add("the last relay", func(w *world, site mesh.Site) *machine { return w.relayAt[site][len(w.relayAt[site])-1] }, ofRelays)
	return append(blows,
		blow{"the first host is started elsewhere", func(j *elasticJob, site mesh.Site) func() { return j.moveHostAt(j.posts[site], 0) }},
		blow{"the site is cut off", func(j *elasticJob, site mesh.Site) func() {
			j.world.partition(mesh.SetOf(site), true)
			return func() { j.world.partition(mesh.SetOf(site), false) }
		}},
		blow{"a link is cut one way", func(j *elasticJob, site mesh.Site) func() {
			next := mesh.Site((int(site) + 1) % len(j.posts))
			j.world.cutOneWay(site, next, true)
			return func() { j.world.cutOneWay(site, next, false) }
		}},
		blow{"the site loses power", func(j *elasticJob, site mesh.Site) func() { return (&script{world: j.world}).killSite(site) }})
}

// steadyJob has every host, and is running.
func steadyJob(seed uint64, log io.Writer, r *rand.Rand, cfg config, minSites int) *elasticJob {
	cfg.coarse = true
	w := newWorld(seed, cfg)
	w.log = log
	sum := func(uint64, uint32) []collective.Spec {
		return []collective.Spec{{Kind: collective.AllReduce, Type: tensor.F32, Size: 1 << 10}}
	}
	sites := len(cfg.hosts)
	job := collective.JobConfig{Name: "elastic", Hosts: w.everyHost(), Weights: []int{1, 1, 1, 1}[:sites], MinSites: minSites, KeepPlace: r.IntN(2) == 0}
	j := w.addElasticJob(job, training{work: sum, groups: cfg.hosts[0], compute: oneOf[time.Duration](r, 400, 2500) * time.Millisecond}, sites, 100)
	w.lifelines = r.IntN(2) == 0
	w.logf("relays %v, hosts %v, %+v", w.relays, w.hosts, job)
	w.boot(time.Millisecond)
	j.warmUp()
	w.calm = false
	return j
}

func TestOneFaultSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/12, runOneFault) }

// runOneFault takes the blows in turn, and draws the cluster, the moment and the length. No single fault may lose the job.
func runOneFault(seed uint64, log io.Writer) (Result, error) {
	r, blows := rand.New(rand.NewPCG(seed, 40)), everyBlow()
	b, sites := blows[seed%uint64(len(blows))], oneOf(r, 2, 2, 3)
	j := steadyJob(seed, log, r, cluster(sites, oneOf(r, 1, 2), oneOf(r, 1, 2, 2)), 1+r.IntN(sites))
	w, site := j.world, mesh.Site(r.IntN(sites))
	at, length := w.between(0, 3*time.Second), oneOf(r, w.between(0, time.Second), w.between(time.Second, 5*time.Second), w.between(28*time.Second, 36*time.Second))
	w.strike(at, length, func() func() { return b.strike(j, site) })
	result, err := w.play(at + length + time.Second)
	if err == nil && (result.Lost > 0 || len(j.pasts) != 1) {
		err = errors.New("the job was lost")
	}
	if err != nil {
		err = fmt.Errorf("at site %d %s, for %v: %w", site, b.name, length, err)
	}
	return result, err
}

func TestHeirSeeds(t *testing.T) { runSomeSeeds(t, *seedCount/30, runHeirs) }

// runHeirs orphans a job, and strikes in the second or two in which its heirs are at work. Such a job may be lost, but has one history.
func runHeirs(seed uint64, log io.Writer) (Result, error) {
	r, blows := rand.New(rand.NewPCG(seed, 41)), everyBlow()
	sites := oneOf(r, 2, 3, 3)
	j := steadyJob(seed, log, r, cluster(sites, oneOf(r, 1, 2), 2), oneOf(r, 1, 1, 2))
	w, last := j.world, mesh.Site(r.IntN(sites))
	j.compute = 20 * time.Second // so that the last member seldom commits alone
	w.run(4 * time.Second)
	for site := range w.sites() {
		if site != last {
			w.kill(j.posts[site][1])
			w.start(j.posts[site][1])
		}
	}
	w.run(2 * time.Second)
	fetches := j.tally.Fetches
	w.kill(j.posts[last][0])
	w.start(j.posts[last][0])
	for end := w.now + 10*time.Second; w.now < end && j.tally.Fetches < fetches+2; {
		w.run(10 * time.Millisecond)
	}
	j.compute = 400 * time.Millisecond
	for range 1 + r.IntN(3) {
		b, site := oneOf(r, blows...), w.anySite()
		blows = slices.DeleteFunc(blows, func(b blow) bool { return strings.HasSuffix(b.name, "its disk") }) // agreement assumes no two
		w.strike(w.between(0, 2*time.Second), w.between(0, oneOf(r, time.Second, 5*time.Second, 20*time.Second)), func() func() { return b.strike(j, site) })
	}
	return w.play(oneOf(r, 8*time.Second, 8*time.Second, 22*time.Second))
}

package sim

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// RunMetros is Run among metros, between which links may share hauls and have prices. The cluster rests first, so that
// its work and faults meet hauls that are known. No links that are independent may have been tied by then.
func RunMetros(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 0x6d6574726f73))
	cfg := config{laneRate: oneOf(r, 1e6, 60e6), direct: r.IntN(10) == 0}
	var metroOf []int
	for metro, size := range oneOf(r, []int{2, 1}, []int{2, 2}, []int{3, 1}, []int{1, 2, 2}) {
		for range size {
			metroOf = append(metroOf, metro)
			cfg.relays, cfg.hosts = append(cfg.relays, oneOf(r, 1, 1, 2)), append(cfg.hosts, oneOf(r, 0, 1, 1, 1, 2))
		}
	}
	sites := len(metroOf)
	cfg.controller, cfg.hosts[0], cfg.hosts[sites-1] = r.IntN(sites), max(cfg.hosts[0], 1), max(cfg.hosts[sites-1], 1)
	specs, hauls := map[[2]int]linkSpec{}, map[[2]int]*link{}
	cfg.link = func(from, to int) linkSpec {
		ends := [2]int{metroOf[from], metroOf[to]}
		if ends[0] == ends[1] {
			return linkSpec{capacity: 12e6, delay: time.Millisecond, queue: 50 * time.Millisecond}
		}
		if _, drawn := specs[ends]; !drawn {
			specs[ends] = randomLink(r, time.Duration(15+10*(ends[0]+ends[1]))*time.Millisecond)
			if r.IntN(4) > 0 {
				hauls[ends] = &link{linkSpec: linkSpec{capacity: specs[ends].capacity, queue: specs[ends].queue}}
			}
		}
		return specs[ends]
	}
	w := newWorld(seed, cfg)
	w.log = log
	priced, slowdown := r.IntN(2) == 0, oneOf(r, 0, 0.3, 3)
	for from := range sites {
		w.policies[from] = make([]mesh.Policy, sites)
		for to, l := range w.links[from] {
			l.bottleneck = hauls[[2]int{metroOf[from], metroOf[to]}]
			if priced && to != from {
				w.policies[from][to] = mesh.Policy{Price: oneOf(r, 0, 0.02, 0.1), Slowdown: slowdown}
			}
		}
	}
	w.logf("metros %v, relays %v, hosts %v, controller at %d, direct %v, priced %v", metroOf, w.relays, w.hosts, w.controller, w.direct, priced)
	w.boot(oneOf(r, time.Millisecond, 300*time.Millisecond))
	w.run(oneOf[time.Duration](r, 2, 4, 4) * time.Second)
	judgeTies(w)

	length := oneOf[time.Duration](r, 3, 4, 6) * time.Second
	w.draws.randomWork(length)
	w.draws.randomFaults(length)
	w.draws.randomIllness(length)
	return w.play(length)
}

func judgeTies(w *world) {
	for _, p := range w.live(relayRole) {
		for _, haul := range p.relay.core.Table(p.now()).Hauls() {
			first := haul.Links[0]
			for _, l := range haul.Links[1:] {
				if shared := w.links[l.From][l.To].bottleneck; shared == nil || shared != w.links[first.From][first.To].bottleneck {
					w.violate("links %v and %v are tied, though they are independent", first, l)
				}
			}
		}
	}
}

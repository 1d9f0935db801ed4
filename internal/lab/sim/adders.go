package sim

import (
	"io"
	"math/rand/v2"
	"time"
)

// The usual seeds' steps are too small for a host to meet its limit. In these, leaders name adders whatever the loads.

// RunAdders is Run in sites of several hosts, which add and forward for each other.
func RunAdders(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 0x6164646572))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 2 {
		cfg = randomConfig(r)
	}
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, 1, 2, 2, 3)
	}
	cfg.adders = true
	return run(seed, cfg, log)
}

// RunElasticAdders is the same for RunElastic.
func RunElasticAdders(seed uint64, log io.Writer) (Result, error) {
	return runElastic(seed, log, func(j *elasticJob, r *rand.Rand) {
		j.world.adders = true
		if r.IntN(3) == 0 {
			j.drawGrace(r)
		}
	})
}

// strikeAdders kills or pauses a few hosts, each at a moment when another lacks something that it has made for a sibling.
func strikeAdders(w *world, length time.Duration) {
	const lookEvery = 5 * time.Millisecond
	for range oneOf(w.rand, 0, 1, 2, 4) {
		var look func()
		look = func() {
			m := w.anyHost()
			switch {
			case w.now >= length:
			case !m.running() || !m.process.host.core.Collectives.Adding():
				w.after(lookEvery, look)
			default:
				w.strike(0, w.between(0, oneOf(w.rand, 50*time.Millisecond, time.Second, length)), func() func() {
					if w.chance(0.5) {
						w.pause(m)
						return func() { w.resume(m) }
					}
					oneOf(w.rand, w.kill, w.powerOff)(m)
					return func() { w.start(m) }
				})
			}
		}
		w.after(w.between(0, length), look)
	}
}

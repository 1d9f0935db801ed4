package sim

import (
	"io"
	"math/rand/v2"
)

// The usual seeds' steps are too short for a plan to learn that links swing. In these, hosts divert chunks whatever the links.

// RunDiversions is Run among at least three sites, whose hosts do so.
func RunDiversions(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 0x646976657274))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 3 || cfg.direct {
		cfg = randomConfig(r)
	}
	cfg.diverts, cfg.adders = true, r.IntN(8) == 0
	return run(seed, cfg, log)
}

// RunElasticDiversions is the same for RunElastic.
func RunElasticDiversions(seed uint64, log io.Writer) (Result, error) {
	return runElastic(seed, log, func(j *elasticJob, r *rand.Rand) {
		j.world.diverts = true
		if r.IntN(3) == 0 {
			j.drawGrace(r)
		}
	})
}

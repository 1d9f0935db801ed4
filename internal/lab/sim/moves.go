package sim

import (
	"io"
	"math/rand/v2"
	"slices"

	"github.com/braid-net/braid/internal/host/collective"
)

// RunMoves is Run for jobs whose dealt groups move at random after each step, in sites of several hosts.
func RunMoves(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 0x6d6f766573))
	cfg := randomConfig(r)
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, 1, 2, 2, 3)
	}
	cfg.moves, cfg.adders, cfg.everyKind = true, r.IntN(4) == 0, r.IntN(4) == 0
	return run(seed, cfg, log)
}

// drawDealt has most of a job's groups dealt. Sometimes it leaves no time between steps, so that messages are a step ahead.
func drawDealt(r *rand.Rand, cfg *collective.JobConfig, t *training) {
	if cfg.SliceSize != 0 {
		t.groups += r.IntN(3)
	}
	cfg.FirstDealt = min(r.IntN(2), t.groups-1)
	cfg.Dealt = t.groups - cfg.FirstDealt
	if r.IntN(3) == 0 {
		t.compute /= 20
	}
}

// drawPlaces returns a collective.Engine's DrawPlace. Groups that stay keep their openings and residuals.
func drawPlaces(r *rand.Rand) func(place, hosts int) int {
	return func(place, hosts int) int {
		if r.IntN(4) > 0 {
			return place
		}
		return r.IntN(hosts)
	}
}

// has reports whether a group is this host's in its attempt, as its caller has been told.
func (a *attempt) has(group uint32) bool {
	t := a.trainer
	if t.core.IsDealt(group) {
		return slices.Contains(a.step.Dealt(), group)
	}
	return t.member(group)
}

// judgeDeal demands of a step that has committed that each site gave each dealt group to one host.
func (j *job) judgeDeal(step uint64, r *record) {
	for i := range uint32(j.cfg.Dealt) {
		group := uint32(j.cfg.FirstDealt) + i
		for _, hosts := range j.cfg.Hosts {
			holders := 0
			for _, h := range hosts {
				if a := r.attempts[j.world.hostAt[h.Site][h.ID]]; a != nil && a.has(group) {
					holders++
				}
			}
			if holders != 1 {
				j.world.violate("%v: step %d committed, though group %d was dealt to %d hosts of site %d", j, step, group, holders, hosts[0].Site)
			}
		}
	}
}

// recall finds which dealt groups a host that has restarted had in the last commit, and judges that.
func (t *trainer) recall(step uint64) (own []uint32, done bool) {
	own, done, err := t.core.Recall(t.now())
	r := t.job.record(step)
	switch a := r.attempts[t.machine]; {
	case !done:
	case err != nil:
		for _, m := range t.job.members {
			if other := r.attempts[m]; other != nil && other.committed && !other.trainer.dead {
				t.world.violate("%v: %v could not recall the deal of step %d, which %v knows: %v", t.job, t.process, step, m, err)
			}
		}
	case a != nil && t.job.cfg.Dealt > 0 && !slices.Equal(own, a.step.Dealt()):
		t.world.violate("%v: %v recalls groups %v in step %d, but was dealt %v", t.job, t.process, own, step, a.step.Dealt())
	}
	return own, done
}

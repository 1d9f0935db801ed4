package sim

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// RunLasting is Run with faults that are never mended, and that leave relays and lanes half alive. Each site
// keeps one relay that reaches all its hosts and works, if slowly, so all the work must end all the same.
func RunLasting(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 0x6c617374))
	cfg := randomConfig(r)
	large := oneOf(r, 16, 16, 16, 40)
	if len(cfg.relays) > 3 || r.IntN(20) > 0 {
		large = 0
	}
	for site := range cfg.relays {
		cfg.relays[site] = max(oneOf(r, 1, 2, 2, 3, 4), large)
	}
	if large > 0 {
		cfg.block, cfg.laneRate = oneOf(r, 0, 2, 4), oneOf(r, 0.25e6, 1e6, 60e6)
	}
	w := newWorld(seed, cfg)
	w.log = log
	w.logf("relays %v, hosts %v, controller at %d, coarse %v, block %d", w.relays, w.hosts, w.controller, w.coarse, w.block)
	const length = 6 * time.Second
	w.draws.randomWork(length)
	w.boot(oneOf(w.rand, time.Millisecond, 300*time.Millisecond))
	// Trouble at every site at once can leave one good way in thousands.
	struck := w.rand.Perm(len(w.relays))[:min(oneOf(w.rand, 1, 1, 2), len(w.relays))]
	for _, site := range struck {
		w.after(w.between(0, length-1), func() { w.lastingFault(mesh.Site(site)) })
	}
	w.run(length)
	w.calm = true
	w.letLaunchesPass(struck)
	for _, j := range w.jobs {
		j.setTarget(j.commits + 2)
	}
	w.await(2*patience, w.settling.workPending)
	for _, m := range w.controllers { // plans may come only now and then
		w.kill(m)
	}
	w.settling.finish()
	if w.violation != nil && log != nil {
		w.describe()
	}
	return w.result(), w.violation
}

// letLaunchesPass lifts the faults for as long as it takes to found the jobs, if one rightly says that they have left too few relays for that.
// Streams must end first. Then it strikes those sites anew.
func (w *world) letLaunchesPass(struck []int) {
	unfounded := func(j *job) bool {
		return slices.ContainsFunc(j.members, func(m *machine) bool { return j.trainers[m] == nil || !j.trainers[m].core.Joined() })
	}
	for range operatorTime / time.Second {
		if !slices.ContainsFunc(w.jobs, func(j *job) bool { return unfounded(j) && w.excuses.mayLackClaim(j.sites()) }) {
			return
		}
		w.run(time.Second)
	}
	if !slices.ContainsFunc(w.jobs, func(j *job) bool { return slices.ContainsFunc(j.members, j.namesLackingRelays) }) {
		return
	}
	w.await(2*patience, w.settling.flowsPending)
	w.mendings++
	for _, m := range slices.Concat(slices.Concat(w.relayAt, w.hostAt)...) {
		m.rack = 0
		w.restore(m)
	}
	w.await(patience, func() error {
		if slices.ContainsFunc(w.jobs, unfounded) {
			return errors.New("a job has not been founded, though every relay is well")
		}
		return nil
	})
	for _, site := range struck {
		w.lastingFault(mesh.Site(site))
	}
}

func (j *job) namesLackingRelays(m *machine) bool {
	t := j.trainers[m]
	return t != nil && j.world.operator.lacksEvidence(t.core.Ledger().Suspect(t.now()), j.sites())
}

func (w *world) lastingFault(site mesh.Site) {
	relays := slices.Clone(w.relayAt[site])
	w.rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	kept, others := relays[0], relays[1:]
	struck := others[:min(oneOf(w.rand, 1, 2, 2, 8), len(others))]
	switch kind := w.rand.IntN(6); {
	case len(others) == 0 || kind == 0:
		w.leaveOnlySick(kept, others)
	case kind == 1:
		w.cutRack(struck...)
	case kind == 2:
		host := oneOf(w.rand, slices.Concat(w.hostAt[site], relays[:1])...)
		w.estrange(struck[0], kept)
		if host != kept {
			w.estrange(host, struck[0])
		}
	case kind == 3:
		for _, m := range struck {
			m.tamperOver = oneOf(w.rand, 0, 0, 4000)
			w.setTamper(m, oneOf(w.rand, 0.5, 0.8, 1, 1))
		}
	default:
		for _, m := range struck {
			m.ill.wanOnly = true
			w.loseAt(m, oneOf(w.rand, 0.6, 0.8, 0.95))
			if kind == 5 {
				w.logf("%v loses them as they come in, and not as they leave", m)
				m.ill.loss, m.ill.deaf = 0, m.ill.loss
			}
		}
	}
}

// cutRack cuts machines of one site off from the rest of it. They still reach each other, and other sites.
func (w *world) cutRack(machines ...*machine) {
	w.fault("%v lose their rack's uplink", machines)
	for _, m := range machines {
		m.rack = 1
	}
}

// leaveOnlySick makes a sick relay its site's only way.
func (w *world) leaveOnlySick(sick *machine, others []*machine) {
	for _, m := range others {
		w.kill(m)
	}
	switch w.rand.IntN(4) {
	case 0:
		w.loseAt(sick, 0.05)
	case 1:
		w.delayAt(sick, 100*time.Millisecond)
	case 2:
		w.slow(sick, 1.25e6)
	default:
		sick.ill.listens = true
		w.starve(sick, oneOf(w.rand, 0.5, 0.95))
	}
}

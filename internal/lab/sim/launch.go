package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// RunLaunches launches one name again and again, fixed or elastic. Processes that were given up for dead wake, alone or
// together, often when all that met their successors has gone. So only the relays' disks can stop them.
func RunLaunches(seed uint64, log io.Writer) (Result, error) { return runLaunches(seed, log, nil) }

func runLaunches(seed uint64, log io.Writer, turns *turns) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 46))
	cfg := randomConfig(r)
	for len(cfg.hosts) > 4 {
		cfg = randomConfig(r)
	}
	return playLaunches(seed, r, cfg, log, turns, func(w *world, r *rand.Rand, length time.Duration) { w.disks.randomDisks(r, length) })
}

// playLaunches has disks add its own faults, among those of the launches.
func playLaunches(seed uint64, r *rand.Rand, cfg config, log io.Writer, turns *turns, disks func(*world, *rand.Rand, time.Duration)) (Result, error) {
	cfg.memory, cfg.coarse = 0, r.IntN(4) > 0
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, 1, 1, 2)
	}
	w := newWorld(seed, cfg)
	w.log = log
	n := &name{world: w, turns: turns, listed: len(cfg.hosts),
		cfg: collective.JobConfig{Name: "run", Hosts: w.everyHost(), MinSites: oneOf(r, 0, 0, 1, 1, 1+r.IntN(len(cfg.hosts)))}}
	w.name = n
	w.logf("relays %v, hosts %v, MinSites %d, coarse %v", w.relays, w.hosts, n.cfg.MinSites, w.coarse)
	w.boot(oneOf(r, time.Millisecond, 300*time.Millisecond))
	w.watchRelays()
	if turns != nil {
		w.after(300*time.Millisecond, func() { turns.begin(w) })
	}

	length := oneOf[time.Duration](r, 12, 20, 30) * time.Second
	for range oneOf(r, 1, 2, 3) {
		w.strike(w.between(time.Second, length/2), w.between(time.Second, length/2), oneOf(r, n.relaunch, n.replaceSome))
	}
	for range oneOf(r, 0, 1, 3, 6) {
		w.strike(w.between(0, length-1), w.between(0, oneOf(r, time.Second, length)),
			oneOf(r, w.draws.crashRelay, w.draws.crashRelay, w.draws.crashHost, w.draws.pauseNode, w.draws.splitSites, w.blackout))
	}
	disks(w, r, length)
	w.run(length)
	w.after(0, w.healAll)
	w.run(0)
	w.await(2*patience, n.pending)
	for _, p := range n.pupils {
		if w.violation != nil && !p.dead && !p.closed {
			w.logf("%v", p)
		}
	}
	result := w.result()
	for _, h := range n.runs {
		for _, o := range h.outcomes {
			if o.committed {
				result.Commits++
			}
		}
	}
	return result, w.violation
}

// relaunch gives up on every host, and starts the job on other machines. An elastic one may have fewer sites then.
func (n *name) relaunch() func() {
	w := n.world
	if n.cfg.MinSites > 0 {
		n.listed = max(n.cfg.MinSites, len(w.hostAt)-w.rand.IntN(2))
	}
	if n.beforeLaunch != nil {
		n.beforeLaunch()
	}
	wake := w.replace(slices.Concat(w.hostAt...))
	n.turns.swap(w)
	return func() {
		if n.beforeWaking != nil {
			n.beforeWaking()
		}
		n.turns.swap(w)
		wake()
	}
}

func (n *name) replaceSome() func() {
	w := n.world
	one := w.anyHost()
	return w.replace(slices.DeleteFunc(slices.Concat(w.hostAt...), func(m *machine) bool { return m != one && w.chance(0.7) }))
}

// replace starts these hosts on other machines, and returns what wakes those that had not died.
func (w *world) replace(hosts []*machine) func() {
	w.name.ghosts = append(w.name.ghosts, hosts...)
	dying := oneOf(w.rand, 0, 0, 0.4)
	for _, old := range hosts {
		if w.chance(dying) {
			oneOf(w.rand, w.kill, w.powerOff)(old)
		} else if w.chance(0.5) {
			w.pause(old)
		}
		w.isolate(old, true, false)
		next := &machine{role: hostRole, site: old.site, id: old.id}
		old.scrapped, w.hostAt[old.site][old.id], w.machines[slices.Index(w.machines, old)] = true, next, next
		w.after(w.between(0, 500*time.Millisecond), func() { w.start(next) })
	}
	return func() {
		orphan := func() func() { return w.crashEveryHost(hosts...) }
		if hide := oneOf(w.rand, nil, orphan, orphan, w.blackout); hide != nil {
			w.after(w.between(0, 2*time.Second), hide())
		}
		for _, old := range hosts {
			w.isolate(old, false, false)
			w.resume(old)
		}
	}
}

// crashEveryHost leaves no process that could tell an old one of its successor. Each starts again in its own time, and those of these hosts late.
func (w *world) crashEveryHost(late ...*machine) func() {
	hosts := slices.Concat(w.hostAt...)
	for _, m := range hosts {
		oneOf(w.rand, w.kill, w.powerOff)(m)
	}
	return func() {
		for _, m := range hosts {
			within := oneOf(w.rand, time.Second, time.Second, 10*time.Second)
			if slices.ContainsFunc(late, func(old *machine) bool { return old.host() == m.host() }) {
				within = 20 * time.Second
			}
			w.after(w.between(0, within), func() { w.start(m) })
		}
	}
}

// blackout cuts the power of the whole cluster, but for the machines that were given up.
func (w *world) blackout() func() {
	relays := slices.Concat(w.relayAt...)
	for _, m := range relays {
		w.powerOff(m)
	}
	startHosts := w.crashEveryHost()
	return func() {
		for _, m := range relays {
			w.after(w.between(0, time.Second), func() { w.start(m) })
		}
		startHosts()
	}
}

// healAll mends everything. The machines that were given up are switched off.
func (w *world) healAll() {
	w.logf("HEALING")
	w.calm = true
	for _, m := range w.name.ghosts {
		w.powerOff(m)
	}
	for _, m := range w.machines {
		if m != w.controllers[1] {
			w.restore(m)
		}
	}
	for _, p := range w.live(hostRole) {
		w.name.turns.giveFile(p)
	}
	for a := range w.sites() {
		for b := range a {
			w.restoreLink(a, b)
		}
	}
}

// pending demands that every host of the last launch has committed steps with all the others since the faults ended.
func (n *name) pending() error {
	for _, m := range slices.Concat(n.world.hostAt[:n.listed]...) {
		i := slices.IndexFunc(n.pupils, func(p *pupil) bool { return p.process == m.process && !p.dead && !p.closed })
		if i < 0 {
			return fmt.Errorf("%v is in no run", m)
		}
		if n.pupils[i].together < 2 {
			return fmt.Errorf("the job is not whole again: %v", n.pupils[i])
		}
	}
	return nil
}

// The promise has one limit: two bad disks. The judge finds from the machines alone whether those can have hidden a run or its fence.

// tellTime is ample for a relay that is well to be sent a run's record, or to be heard by a founder.
const tellTime = 3 * time.Second

// noteKnown takes in that a host has committed a step, so the relays beside it have the run's record.
func (n *name) noteKnown(p *pupil) {
	w := n.world
	for _, m := range w.relayAt[p.site] {
		if (len(w.relayAt[p.site]) == 1 && !m.disk.failed) || m.vitals.ailing+tellTime <= p.began {
			p.history.known[m] = p.began
		}
	}
}

// mustHearOf reports whether some founder had only relays that know of an old run, or one that does and has long been well.
func (n *name) mustHearOf(old *history, founder *pupil) bool {
	ignorant := func(m *machine) bool { return old.known[m] <= m.vitals.spoilt }
	heard := func(m *machine) bool { return !ignorant(m) && m.vitals.ailing+tellTime <= founder.born }
	return slices.ContainsFunc(n.world.relayAt[:founder.sites], func(relays []*machine) bool {
		return !slices.ContainsFunc(relays, ignorant) || slices.ContainsFunc(relays, heard)
	})
}

// mayOverlap reports whether an old run is beyond that limit, for a later one.
func (n *name) mayOverlap(later, old *history) bool {
	badSince := func(t time.Duration) int {
		return len(slices.DeleteFunc(slices.Concat(n.world.relayAt...), func(m *machine) bool { return !m.spoiltSince(t) }))
	}
	return (badSince(later.launched) > 1 && !n.remembered(later, old)) || (badSince(old.launched) > 1 && slices.Contains(later.missed, old))
}

// remembered reports whether some site of the old run has kept a fence that the run is sure to hear of.
func (n *name) remembered(later, old *history) bool {
	sound := func(m *machine) bool { return !m.spoiltSince(later.launched) && m.vitals.ailing < later.launched }
	return slices.ContainsFunc(old.members.Sites(), func(site mesh.Site) bool { return slices.ContainsFunc(n.world.relayAt[site], sound) })
}

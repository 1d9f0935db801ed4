package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// RunSuccessions is RunElastic for a job that has been running for a while, and whose faults do not all heal. Founders
// keep their old lists, hosts that were given up for dead come back, spares die, and a site may be gone for good.
func RunSuccessions(seed uint64, log io.Writer) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 33))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 2 || len(cfg.hosts) > 4 {
		cfg = randomConfig(r)
	}
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, 1, 2, 2, 3)
	}
	w := newWorld(seed, cfg)
	w.log = log
	w.logf("relays %v, hosts %v, controller at %d, coarse %v", w.relays, w.hosts, w.controller, w.coarse)
	j := w.randomElasticJob()
	if w.chance(0.5) {
		j.listed = 1 + r.IntN(j.listed)
		j.founders = j.listed
	}
	for site, posts := range j.posts { // each site gets one more spare
		m := &machine{role: hostRole, site: mesh.Site(site), id: w.hosts[site]}
		w.hostAt[site], w.machines, w.hosts[site] = append(w.hostAt[site], m), append(w.machines, m), w.hosts[site]+1
		j.posts[site] = slices.Clip(posts)
	}
	w.boot(time.Millisecond)
	j.warmUp()
	if len(j.posts) > max(j.cfg.MinSites, 2) && w.chance(0.3) {
		j.loseLastSite()
	}
	w.calm = false

	length := oneOf[time.Duration](r, 6, 12, 25) * time.Second
	if w.chance(0.5) {
		w.draws.randomFaults(length)
	}
	for range oneOf(w.rand, 1, 2, 3, 5) {
		w.strike(w.between(0, length-1), w.between(0, length), oneOf(w.rand,
			j.replaceHost, j.replaceHost, j.moveHost, j.restartFirstHost, j.restartFirstHost, w.draws.splitSites))
	}
	w.disks.randomDisks(rand.New(rand.NewPCG(seed, 5)), length)
	return w.play(length)
}

// warmUp runs the job until every site takes part, and its processes can be told from later ones by their age.
func (j *elasticJob) warmUp() {
	w := j.world
	w.calm = true
	w.run(15 * time.Second)
	w.await(patience, j.pending)
	j.ended = false
	for _, t := range j.trainers {
		t.together = 0
	}
}

func (j *elasticJob) loseLastSite() {
	j.departed++
	for _, m := range j.world.hostAt[len(j.posts)-1] {
		m.scrapped = true
		j.world.powerOff(m)
	}
	j.warmUp()
}

func (j *elasticJob) anyPost() (posts []*machine, place int) {
	posts = oneOf(j.world.rand, j.remaining()...)
	return posts, oneOf(j.world.rand, 0, j.world.rand.IntN(len(posts)))
}

func (j *elasticJob) restartFirstHost() func() {
	posts, _ := j.anyPost()
	m := posts[0]
	j.world.kill(m)
	return func() { j.world.start(m) }
}

// giveUp makes a host seem dead, and returns what brings it back.
func (w *world) giveUp(m *machine) func() {
	oneOf(w.rand, w.pause, func(m *machine) { w.isolate(m, true, false) })(m)
	return func() { w.restore(m) }
}

// replaceHost gives a host's place to another: a spare, or the one that a spare had stood in for.
// Only the first holder of a place can be named as replaced, so a spare must really have died.
func (j *elasticJob) replaceHost() func() {
	w := j.world
	posts, place := j.anyPost()
	old, undo := posts[place], func() {}
	first := j.cfg.Hosts[old.site][place]
	free := slices.DeleteFunc(slices.Clone(w.hostAt[old.site]), func(m *machine) bool {
		return slices.Contains(posts, m) || (m.host() != first && slices.Contains(j.cfg.Hosts[old.site], m.host()))
	})
	if len(free) == 0 {
		return undo
	}
	next := oneOf(w.rand, free...)
	if old.host() == first && w.chance(0.8) {
		undo = w.giveUp(old)
	} else {
		w.kill(old)
		for _, m := range j.ghosts {
			if m.host() == old.host() && m.host() != first {
				w.kill(m)
			}
		}
	}
	w.fault("%v stands in for %v", next, old)
	posts[place] = next
	if t := j.trainers[next]; t != nil && !t.dead {
		w.kill(next)
	}
	w.start(next)
	j.enlist(next)
	return undo
}

// moveHost starts a host's number on another machine. The old one comes back later.
func (j *elasticJob) moveHost() func() { return j.moveHostAt(j.anyPost()) }

func (j *elasticJob) moveHostAt(posts []*machine, place int) func() {
	w := j.world
	old := posts[place]
	if t := j.trainers[old]; t == nil || t.dead {
		return func() {}
	}
	w.isolate(old, true, false)
	next := &machine{role: hostRole, site: old.site, id: old.id}
	w.fault("%v is started on another machine", old)
	old.scrapped, j.ghosts = true, append(j.ghosts, old)
	posts[place], w.hostAt[old.site][old.id], w.machines[slices.Index(w.machines, old)] = next, next, next
	w.start(next)
	w.after(w.between(0, 15*time.Second), func() {
		if !slices.Contains(posts, next) {
			w.kill(old)
		}
		w.isolate(old, false, false)
		w.resume(old)                             // the healing no longer knows this machine
		j.troubles.sites[old.site].relays = w.now // for a moment it takes the other's traffic
	})
	return func() {}
}

// helloTime is the longest that a hello takes, with the wait for its turn.
const helloTime = time.Second

// passesForOlder reports whether peers cannot tell that a process is younger than one that it replaces, because
// it was launched sooner after that than a hello travels. Only one of the two may be stopped.
func (w *world) passesForOlder(p *process) bool {
	return w.name != nil && !p.scrapped && slices.ContainsFunc(w.name.ghosts, func(m *machine) bool {
		return m.host() == p.machine.host() && m.process != nil && p.started-helloTime < m.process.started && !m.process.host.core.Replaced()
	})
}

package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// mostWeight keeps weighted partial sums exact in every type.
const mostWeight = 3

// elasticJob is a job whose members change, and the judge of the promises about it.
type elasticJob struct {
	world *world
	cfg   collective.JobConfig // with every site, and the hosts that each began with
	training
	listed     int // the sites after these have yet to join
	founders   int // if not zero, hosts keep the lists that they were first given
	departed   int // so many of the last sites are gone for good
	stateSize  int
	steady     bool          // for a script: every host computes for exactly as long
	replayTime time.Duration // for a script: how long a host computes for a step that has already committed
	insists    bool          // a retry has the same root as the step that aborted
	observes   float64       // the share of steps in which a host uses a result before the commit

	dawdle func(*elasticTrainer) time.Duration // if set, how much longer a host computes for its next step

	posts         [][]*machine // by site and place: who is to run it now
	ghosts        []*machine   // whose host numbers have been given to other machines
	trainers      map[*machine]*elasticTrainer
	pasts         map[uint64]*past // by founding
	troubles      troubles
	panels        panels
	tally         Result
	ended         bool         // it has been whole again since the faults
	abortedReplay mesh.SiteSet // whose callers have, and so put their own site behind, until it next takes part in a commit
}

// past is what has happened in one founding of the job.
type past struct {
	commits []committedStep
	aborted map[uint64]bool
	votes   map[[3]uint64][]*elasticAttempt // by step, site and place
	steps   map[uint64]*stepStory

	proven      [mesh.MaxSites]time.Duration // since when all of a site's hosts are known to have had the state
	memberships []membership
	heardOf     uint64        // commits
	decided     time.Duration // when a commit or a change of members was last heard of first
	pace        pace
	lost        bool
	seen        time.Duration            // first, by any host
	overtaken   bool                     // that host had been replaced, and another founding had come since it started
	earlier     int                      // foundings
	replays     map[replayName]replayEnd // whether each committed
}

// stepStory is what callers have done in a step that could make it abort.
type stepStory struct {
	begun             time.Duration
	changesFrom       time.Duration // earlier, if a host began it before it had heard of a change of members
	asked, roots      mesh.SiteSet
	expired, observed bool
	cause             commit.Fault      // that has been found true
	informed          []*elasticTrainer // the first hosts that have been told it
}

func (p *past) step(number uint64) *stepStory { return p.steps[number] }

type committedStep struct {
	step    uint64
	members mesh.SiteSet
}

func (w *world) addElasticJob(cfg collective.JobConfig, t training, founders, stateSize int) *elasticJob {
	j := &elasticJob{world: w, cfg: cfg, training: t, listed: founders, stateSize: stateSize,
		trainers: map[*machine]*elasticTrainer{}, pasts: map[uint64]*past{}, panels: panels{}}
	for _, hosts := range cfg.Hosts {
		var machines []*machine
		for _, h := range hosts {
			machines = append(machines, w.hostAt[h.Site][h.ID])
		}
		j.posts = append(j.posts, machines)
	}
	w.elastic = j
	j.startInspecting()
	w.watchRelays()
	for _, m := range slices.Concat(j.posts...) {
		j.enlist(m)
	}
	return j
}

// enlist has a machine's process join the job, if it is running.
func (j *elasticJob) enlist(m *machine) {
	if p := m.process; m.running() {
		p.run(func() { j.hostStarted(p) })
	}
}

func (j *elasticJob) hostStarted(p *process) {
	if j == nil || !slices.Contains(j.posts[p.site], p.machine) {
		return
	}
	if old := j.trainers[p.machine]; old == nil || old.dead || old.closed {
		j.trainers[p.machine] = newElasticTrainer(j, p)
	}
}

// configFor returns what a host is given: a site is listed once it has joined, and so is a spare once it stands in.
func (j *elasticJob) configFor(m *machine) collective.JobConfig {
	cfg := j.cfg
	sites := max(min(cmp.Or(j.founders, j.listed), len(j.posts)-j.departed), int(m.site)+1)
	cfg.Hosts, cfg.Weights = slices.Clone(cfg.Hosts[:sites]), cfg.Weights[:sites]
	for site, first := range cfg.Hosts {
		cfg.Hosts[site], cfg.Firsts = nil, append(cfg.Firsts, first[0])
		for place, other := range j.posts[site] {
			if other.host() != first[place] {
				cfg.Replaces = append(cfg.Replaces, first[place])
			}
			cfg.Hosts[site] = append(cfg.Hosts[site], other.host())
		}
	}
	return cfg
}

// operations returns a group's operations in a step. Their shapes follow the commits, and their inputs
// the step and the try: a site that is admitted again to an open step has new ones.
func (j *elasticJob) operations(step, commits uint64, try int, group uint32) (ops []*operation) {
	for index, spec := range j.work(commits, group) {
		if spec.Kind == collective.Broadcast {
			spec.Root = uint8(mix(step) % uint64(len(j.posts)))
			if j.insists {
				spec.Root = uint8(mix(commits) % uint64(len(j.posts)))
			}
		}
		ops = append(ops, &operation{group: group, index: uint32(index), spec: spec, ranks: mostWeight * len(j.posts),
			name: mix(step, uint64(group), uint64(index), uint64(try))})
	}
	return ops
}

// input returns the one that counts of a site's, for an operation of a step: that of the last host to be seated.
func (j *elasticJob) input(p *past, step uint64, o *operation, site mesh.Site) []byte {
	var last *elasticAttempt
	for _, a := range p.votes[[3]uint64{step, uint64(site), uint64(int(o.group) % len(j.posts[site]))}] {
		if !a.step.Replayed() && (last == nil || a.changes >= last.changes) {
			last = a
		}
	}
	if last != nil {
		if i := slices.IndexFunc(last.calls, func(c *call) bool { return c.group == o.group && c.index == o.index && c.spec == o.spec }); i >= 0 {
			return last.calls[i].input(int(site))
		}
	}
	return make([]byte, o.spec.Size) // judgeVotes says what is wrong
}

// result returns what an operation of a step gives.
func (j *elasticJob) result(p *past, c committedStep, o *operation) []byte {
	if o.spec.Kind != collective.AllReduce {
		return j.input(p, c.step, o, mesh.Site(o.spec.Root))
	}
	var inputs [mesh.MaxSites][]byte
	members := c.members.Sites()
	for _, site := range members {
		inputs[site] = j.input(p, c.step, o, site)
	}
	t, result := o.spec.Type, make([]byte, o.spec.Size)
	for at := 0; at < len(result); at += t.Size() {
		var sum, total float32
		for _, site := range members {
			weight := float32(1)
			if o.spec.Average {
				weight = float32(j.cfg.Weights[site])
			}
			sum, total = sum+weight*load(inputs[site][at:], t), total+weight
		}
		if o.spec.Average {
			sum /= total
		}
		store(result[at:], t, sum)
	}
	return result
}

// state returns a group's state, given a hash of every commit that has been applied to it.
func (j *elasticJob) state(history uint64, group uint32) []byte {
	o := operation{spec: collective.Spec{Size: j.stateSize}, ranks: 1, name: mix(history, uint64(group))}
	return fmt.Append(o.input(0), history)
}

func (c committedStep) after(history uint64) uint64 { return mix(history, c.step, uint64(c.members)) }

// history returns that hash for the job's first so many commits.
func (p *past) history(commits uint64) (history uint64) {
	for _, c := range p.commits[:commits] {
		history = c.after(history)
	}
	return history
}

// joined returns the past of the founding that a trainer has come to know.
func (j *elasticJob) joined(t *elasticTrainer) *past {
	id, founders := t.elastic.Founding(), t.elastic.Members()
	j.listed = max(j.listed, int(t.site)+1)
	if j.pasts[id] != nil {
		return j.pasts[id]
	}
	p := &past{aborted: map[uint64]bool{}, votes: map[[3]uint64][]*elasticAttempt{}, steps: map[uint64]*stepStory{},
		replays: map[replayName]replayEnd{}, earlier: len(j.pasts), seen: j.world.now}
	// Founders cannot wait for a site that they have never been told of.
	for _, m := range slices.Concat(j.posts...) {
		switch other := j.trainers[m]; {
		case !founders.Has(m.site) || other == nil || other.past == nil || other.dead || other.leaving:
		case !j.onDuty(t) && t.started < other.past.seen: // a founding's last answer can be any time on its way
			p.overtaken = true
		default:
			j.world.violate("the job was founded anew at %v, while %v is still in the old one", t.process, other.process)
		}
	}
	j.pasts[id] = p
	return p
}

// witnessCommit judges a step that a host has been told committed.
func (j *elasticJob) witnessCommit(a *elasticAttempt) {
	w, t, p := j.world, a.trainer, a.trainer.past
	seen := committedStep{a.step.Number(), a.step.Members()}
	switch {
	case p.overtaken:
		w.violate("%v has committed a step of a founding that another had overtaken", t.process)
		return
	case a.commits < uint64(len(p.commits)):
	case a.commits == uint64(len(p.commits)):
		j.judgeVotes(p, seen, t)
		if a.commits > 0 && p.commits[a.commits-1].members != seen.members {
			j.tally.Regroupings++
		}
		p.commits, p.pace = append(p.commits, seen), append(p.pace, w.now)
		j.tally.Commits++
	default:
		w.violate("%v has applied commits that nobody saw", t.process)
		return
	}
	if first := p.commits[a.commits]; first != seen || p.aborted[seen.step] {
		w.violate("two memberships or outcomes: commit %d is %+v at %v, but was %+v (aborted: %v)", a.commits, seen, t.process, first, p.aborted[seen.step])
	}
	for _, c := range a.calls {
		if !bytes.Equal(c.dst, j.result(p, seen, c.operation)) {
			w.violate("step %d committed a wrong result at %v, among %v: group %d, %v", seen.step, t.process, seen.members.Sites(), c.group, c.spec)
		}
	}
	if !seen.members.Has(t.site) {
		j.tally.Replays++
	}
}

// judgeVotes checks that every host of every member took part in a step, with the state that all earlier commits give.
func (j *elasticJob) judgeVotes(p *past, c committedStep, witness *elasticTrainer) {
	if c.members.Len() < j.cfg.MinSites {
		j.world.violate("step %d committed among only %v", c.step, c.members.Sites())
	}
	history := p.history(uint64(len(p.commits)))
	for _, site := range c.members.Sites() {
		proven := j.world.now
		for place := range j.posts[site] {
			attempts := p.votes[[3]uint64{c.step, uint64(site), uint64(place)}]
			for _, a := range attempts {
				proven = min(proven, a.begun)
			}
			if !slices.ContainsFunc(attempts, func(a *elasticAttempt) bool { return j.onDuty(a.trainer) }) {
				proven = 0 // the vote of a host that has yet to hear of its spare says nothing of the spare
			}
			switch {
			case !slices.ContainsFunc(attempts, func(a *elasticAttempt) bool { return a.step.Sealed() && !a.excluded }):
				j.world.violate("step %d committed at %v, though host %d of site %d had not voted", c.step, witness.process, place, site)
			case !slices.ContainsFunc(attempts, func(a *elasticAttempt) bool { return a.history == history }):
				j.world.violate("step %d committed, though site %d voted before it had caught up", c.step, site)
			}
		}
		p.prove(site, proven)
	}
	j.abortedReplay &^= c.members
}

func (p *past) find(step uint64) (c committedStep, committed bool) {
	i := slices.IndexFunc(p.commits, func(c committedStep) bool { return c.step == step })
	if i < 0 {
		return committedStep{}, false
	}
	return p.commits[i], true
}

func (j *elasticJob) witnessAbort(a *elasticAttempt, f commit.Fault) {
	p, step := a.trainer.past, a.step.Number()
	if _, committed := p.find(step); committed {
		j.world.violate("two memberships or outcomes: step %d aborted at %v, but has committed", step, a.trainer.process)
	}
	// A reason that was true when the first host heard it stays so, though the site has been mended since.
	switch story := p.step(step); {
	case f.Cause == commit.Forgotten && j.mayForget(a.trainer, step):
	case f.Cause == commit.TooFew && !j.onDuty(a.trainer) && a.changes < p.memberships[len(p.memberships)-1].number: // it has yet to hear of a revival
	case (f.Cause == 0 || story.cause != f) && !j.abortHasCause(p, step, f):
		j.world.violate("step %d aborted at %v for no reason: %v", step, a.trainer.process, f)
	default:
		story.cause = f
		if a.trainer.place == 0 {
			story.informed = append(story.informed, a.trainer)
		}
	}
	p.aborted[step] = true
	j.tally.Aborts++
}

func (j *elasticJob) witnessExclusion(a *elasticAttempt) {
	t := a.trainer
	// A site may replay a step that it took part in before it fell behind. Failing at that says nothing of its old input.
	if c, committed := t.past.find(a.step.Number()); committed && c.members.Has(t.site) && j.onDuty(t) && !a.step.Replayed() {
		j.world.violate("%v was told that it was excluded from step %d, which committed with its input", t.process, c.step)
	}
	if a.step.Replayed() && j.replayIsTooLong(t, a.commits) && j.spendSkip(a) {
		j.tally.Exclusions++
		return
	}
	if j.world.faults == 0 && !j.ended && !j.abortedReplay.Has(t.site) && !j.mayLoseLateState() {
		j.world.violate("%v was excluded, though nothing has failed", t.process)
	}
	if j.onDuty(t) && !j.exclusionHasCause(a) {
		j.world.violate("%v was excluded from step %d with no cause", t.process, a.step.Number())
	}
	j.tally.Exclusions++
}

// replayName is one step, as a site replays it after one fetch of the state.
type replayName struct {
	site          mesh.Site
	team, commits uint64
}

// witnessReplay checks that a site's hosts agree on whether a replayed step has committed.
// As promised, that holds while its first host lives and keeps its place: it may go between telling one host and the next.
func (j *elasticJob) witnessReplay(a *elasticAttempt, committed bool) {
	t := a.trainer
	name := replayName{t.site, a.team, a.commits}
	stays := func(p *process) bool { return !p.dead && j.posts[t.site][0] == p.machine }
	if first, seen := t.past.replays[name]; seen && first.committed != committed && stays(a.firstHost) && stays(first.firstHost) {
		j.world.violate("the hosts of site %d disagree on step %d, which they replayed: committed is %v at %v", t.site, a.step.Number(), committed, t.process)
	}
	t.past.replays[name] = replayEnd{committed, a.firstHost}
}

// replayEnd is one host's. Another of its team may have begun the step only after a spare took the first host's post.
type replayEnd struct {
	committed bool
	firstHost *process
}

// spendSkip reports whether a team may give up its replay: while its site has the members pause, and if no other has since its first host started or had a seat.
func (j *elasticJob) spendSkip(a *elasticAttempt) bool {
	first := j.trainers[j.posts[a.trainer.site][0]]
	if first == nil || !first.ledger().AsksForPause() {
		return false
	}
	first.skipped = cmp.Or(first.skipped, a.team)
	return first.skipped == a.team
}

// replayIsTooLong reports whether the results that a site lacks are over twice its state's size, and would take its links over 30 s.
func (j *elasticJob) replayIsTooLong(t *elasticTrainer, applied uint64) bool {
	lacking, capacity := 0, 0.0
	for commits := applied; commits < uint64(len(t.past.commits)); commits++ {
		for group := range j.groups {
			for _, spec := range j.work(commits, uint32(group)) {
				lacking += spec.Size
			}
		}
	}
	for from := range j.world.sites() {
		if from != t.site {
			capacity += j.world.links[from][t.site].usual.capacity
		}
	}
	return lacking > 2*j.groups*j.stateSize && float64(lacking) > 30*capacity
}

func (j *elasticJob) onDuty(t *elasticTrainer) bool {
	return slices.Contains(j.posts[t.site], t.machine)
}

func (j *elasticJob) remaining() [][]*machine { return j.posts[:len(j.posts)-j.departed] }

// pending demands that, since the faults ended, every host has committed steps with every site.
func (j *elasticJob) pending() error {
	if j == nil || j.ended {
		return nil
	}
	for _, m := range slices.Concat(j.remaining()...) {
		if t := j.trainers[m]; t == nil || t.dead || t.closed || t.together < 2 {
			return fmt.Errorf("the elastic job is not whole again: %v: %v", m, t)
		}
	}
	for _, m := range slices.Concat(j.world.machines, j.ghosts) {
		if t := j.trainers[m]; t != nil && !t.dead && !t.closed && !j.onDuty(t) {
			return fmt.Errorf("%v has not been told that it was replaced: %v", m, t)
		}
	}
	j.ended = true
	return nil
}

// close has every host leave at once, in the middle of whatever it is doing.
func (j *elasticJob) close() {
	if j == nil || j.world.violation != nil {
		return
	}
	var trainers []*elasticTrainer
	for _, m := range slices.Concat(j.remaining()...) {
		t := j.trainers[m]
		trainers = append(trainers, t)
		t.after(0, func() { t.leave(patience) })
	}
	j.world.await(patience/2, func() error {
		if i := slices.IndexFunc(trainers, func(t *elasticTrainer) bool { return !t.closed }); i >= 0 {
			return fmt.Errorf("%v has not settled: %v", trainers[i].process, trainers[i])
		}
		return nil
	})
}

// RunElastic is Run for a cluster with an elastic job, whose sites also leave, join late and use spares.
func RunElastic(seed uint64, log io.Writer) (Result, error) { return runElastic(seed, log, nil) }

func runElastic(seed uint64, log io.Writer, drawGrace func(*elasticJob, *rand.Rand)) (Result, error) {
	r := rand.New(rand.NewPCG(seed, 2))
	cfg := randomConfig(r)
	for len(cfg.hosts) < 2 {
		cfg = randomConfig(r)
	}
	for site := range cfg.hosts {
		cfg.hosts[site] = oneOf(r, 1, 1, 2, 2, 3)
	}
	w := newWorld(seed, cfg)
	w.log = log
	w.logf("relays %v, hosts %v, controller at %d, coarse %v", w.relays, w.hosts, w.controller, w.coarse)
	length := oneOf[time.Duration](r, 4, 6, 12) * time.Second
	j := w.randomElasticJob()
	if drawGrace != nil {
		drawGrace(j, rand.New(rand.NewPCG(seed, 6)))
	}
	w.boot(oneOf(w.rand, time.Millisecond, 300*time.Millisecond))
	if drawGrace != nil && seed%3 == 0 { // lateness alone
		return w.play(length)
	}
	w.draws.randomFaults(length)
	if w.adders {
		strikeAdders(w, length)
	}
	w.randomCrowding(rand.New(rand.NewPCG(seed, 4)))
	w.disks.randomDisks(rand.New(rand.NewPCG(seed, 5)), length)
	for range oneOf(w.rand, 1, 2, 4) {
		w.strike(w.between(time.Second, length-1), w.between(0, length/2), oneOf(w.rand,
			w.crashSite, w.draws.crashHost, w.draws.splitSites, w.draws.splitSites, j.leavePolitely, j.useSpare))
	}
	return w.play(length)
}

func (w *world) randomElasticJob() *elasticJob {
	r, hosts := w.rand, w.everyHost()
	cfg := collective.JobConfig{Name: "elastic", Schedule: oneOf(r, collective.Auto, collective.Ring, collective.Trees),
		Patience: oneOf(r, 600*time.Millisecond, time.Second, 0), SliceSize: oneOf(r, 256, 1024, 4096)}
	for _, site := range hosts {
		if len(site) > 1 && w.chance(0.5) {
			site = site[:len(site)-1] // the last is a spare
		}
		cfg.Hosts, cfg.Weights = append(cfg.Hosts, site), append(cfg.Weights, oneOf(r, 1, 1, 2, mostWeight))
	}
	founders := max(len(hosts)-oneOf(r, 0, 0, 1), 1)
	cfg.MinSites = 1 + r.IntN(oneOf(r, 1, founders, len(hosts)))
	t := training{groups: 3, compute: oneOf[time.Duration](r, 50, 400, 2500) * time.Millisecond,
		stagger: oneOf(r, 0, 100*time.Millisecond), deadline: oneOf(r, 0, 0, time.Second, 4*time.Second), aborts: oneOf(r, 0, 0.05)}
	seed := r.Uint64()
	t.work = func(commits uint64, group uint32) []collective.Spec {
		r := rand.New(rand.NewPCG(seed, mix(commits, uint64(group))))
		return slices.DeleteFunc(randomSpecs(r, 1, 3*cfg.SliceSize), func(s collective.Spec) bool {
			return s.Kind == collective.AllGather || s.Kind == collective.ReduceScatter || (s.Type == 0 && r.IntN(2) == 0)
		})
	}
	j := w.addElasticJob(cfg, t, founders, oneOf(r, 0, 100, 100, 130_000))
	j.observes = oneOf(r, 0, 0, 0.3)
	w.logf("%+v, %d founders, %+v", cfg, founders, t)
	return j
}

func (w *world) crashSite() func() {
	site := w.anySite()
	machines := slices.Concat(w.hostAt[site], w.relayAt[site])
	for _, m := range machines {
		w.kill(m)
	}
	return func() {
		for _, m := range machines {
			w.start(m)
		}
	}
}

// leavePolitely has a site's hosts close the job, and join it again later.
func (j *elasticJob) leavePolitely() func() {
	site := j.world.anySite()
	j.world.fault("site %d leaves", site)
	for _, m := range j.posts[site] {
		if t := j.trainers[m]; t != nil {
			t.after(0, func() { t.leave(closeTime) })
		}
	}
	return func() {}
}

// useSpare replaces a host, which has died or only seems to have.
func (j *elasticJob) useSpare() func() {
	w := j.world
	site := w.anySite()
	posts, spare := j.posts[site], w.hostAt[site][len(w.hostAt[site])-1]
	if slices.Contains(posts, spare) {
		return func() {}
	}
	place := w.rand.IntN(len(posts))
	old := posts[place]
	if place == 0 || w.chance(0.5) { // only a delegate must really have stopped
		w.kill(old)
	} else {
		w.pause(old)
	}
	w.fault("%v stands in for %v", spare, old)
	posts[place] = spare
	j.enlist(spare)
	return func() { w.resume(old) }
}

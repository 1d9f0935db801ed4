package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// training is how a job's hosts behave.
type training struct {
	// work gives a group's operations, for the step that follows so many commits.
	work     func(commits uint64, group uint32) []collective.Spec
	groups   int
	compute  time.Duration // the longest between steps
	stagger  time.Duration // the longest between two operations
	deadline time.Duration // of a step; 0 for none
	// The shares of steps in which a host asks for an abort, and gets an operation wrong.
	aborts, mistakes float64
}

// job is one job, and the judge of promise 2 for it.
type job struct {
	world *world
	cfg   collective.JobConfig
	training
	target   uint64 // commits after which the hosts stop
	members  []*machine
	trainers map[*machine]*trainer // the latest at each
	steps    map[uint64]*record
	ops      map[[2]uint64][]*operation // by step and commits before it
	commits  uint64                     // the most that any host has counted
	aborted  int                        // outcomes, at all hosts together
	fetched  int
	pace     pace
	panels   panels
	lost     bool // for a cause, and it has not begun again
}

// record is what every host has done with one step number, and seen of it.
type record struct {
	attempts  map[*machine]*attempt // the latest of each
	first     time.Duration
	outcome   commit.Outcome
	commits   uint64 // if it committed: how many had by then
	witnesses []*process
	voters    []*process // if it committed

	requested         mesh.SiteSet
	expired, mistaken bool
}

func (w *world) addJob(cfg collective.JobConfig, t training, target uint64) *job {
	j := &job{world: w, cfg: cfg, training: t, target: target, trainers: make(map[*machine]*trainer),
		steps: make(map[uint64]*record), ops: make(map[[2]uint64][]*operation), panels: panels{}}
	for _, h := range slices.Concat(cfg.Hosts...) {
		j.members = append(j.members, w.hostAt[h.Site][h.ID])
	}
	w.jobs = append(w.jobs, j)
	w.watchRelays()
	for _, m := range j.members {
		if p := m.process; m.running() {
			p.run(func() { j.hostStarted(p) })
		}
	}
	return j
}

// everyHost lists the cluster's hosts as a job wants them.
func (w *world) everyHost() (all [][]mesh.Host) {
	for _, machines := range w.hostAt {
		var hosts []mesh.Host
		for _, m := range machines {
			hosts = append(hosts, m.host())
		}
		if hosts != nil {
			all = append(all, hosts)
		}
	}
	return all
}

func (j *job) String() string { return "job " + j.cfg.Name }

func (j *job) sites() (sites mesh.SiteSet) {
	for _, m := range j.members {
		sites = sites.With(m.site)
	}
	return sites
}

func (j *job) someHostRestarted() bool {
	return slices.ContainsFunc(j.members, func(m *machine) bool { return m.lives > 1 && m.process.started >= j.pace.steady() })
}

func (j *job) setTarget(commits uint64) {
	j.target = commits
	for _, m := range j.members {
		if t := j.trainers[m]; t != nil {
			t.after(0, t.task.wake)
		}
	}
}

func (j *job) hostStarted(p *process) {
	if slices.Contains(j.members, p.machine) {
		j.trainers[p.machine] = newTrainer(j, p)
	}
}

// operations returns every group's operations for an attempt. A retry has the
// same shapes and other inputs, so that a stale chunk fits and is wrong.
func (j *job) operations(step, commits uint64) []*operation {
	key := [2]uint64{step, commits}
	if _, ok := j.ops[key]; !ok {
		for group := range uint32(j.groups) {
			for index, spec := range j.work(commits, group) {
				j.ops[key] = append(j.ops[key], &operation{group: group, index: uint32(index), spec: spec, ranks: len(j.cfg.Hosts),
					name: mix(uint64(len(j.cfg.Name)), step, uint64(group), uint64(index)), rough: j.cfg.Reproducible,
					codec: j.cfg.Codec, feedback: j.cfg.ErrorFeedback})
			}
		}
	}
	return j.ops[key]
}

func (j *job) record(step uint64) *record {
	if j.steps[step] == nil {
		j.steps[step] = &record{attempts: make(map[*machine]*attempt), first: j.world.now}
	}
	return j.steps[step]
}

// forgotten reports whether the job may use a step's number again. A job's past
// ends only when every host has restarted, and none is left that took part in the step.
func (j *job) forgotten(r *record) bool {
	alive := func(p *process) bool { return !p.dead }
	inFirstLife := func(m *machine) bool { return m.lives == 1 && m.running() }
	return !slices.ContainsFunc(j.members, inFirstLife) && !slices.ContainsFunc(r.witnesses, alive) && !slices.ContainsFunc(r.voters, alive)
}

// witness judges an outcome that a host has been told. commits is its count of them.
func (j *job) witness(p *process, step uint64, o commit.Outcome, commits uint64) {
	w, r := j.world, j.record(step)
	w.logf("%v: %v: step %d: committed %v %d %v", j, p, step, o.Committed, o.Fault.Site, o.Fault)
	if len(r.witnesses) > 0 && (o.Committed != r.outcome.Committed || (o.Committed && commits != r.commits)) {
		if !j.forgotten(r) {
			w.violate("%v: step %d is %+v (commit %d) at %v, but %+v (commit %d) at %v", j, step, o, commits, p, r.outcome, r.commits, r.witnesses[0])
		}
		r.witnesses, r.voters, r.first = nil, nil, w.now
	}
	j.lost = j.lost && (len(r.witnesses) > 0 || !o.Committed)
	r.outcome, r.commits, r.witnesses = o, commits, append(r.witnesses, p)
	if o.Committed {
		if commits > j.commits {
			j.commits, j.pace = commits, append(j.pace, w.now)
		}
		for _, m := range j.members {
			if a := r.attempts[m]; a == nil || !a.voted() {
				w.violate("%v: step %d committed at %v, though %v did not hold its results", j, step, p, m)
			} else {
				r.voters = append(r.voters, a.trainer.process)
			}
		}
		j.judgeDeal(step, r)
		return
	}
	j.aborted++
	if !j.justified(step, o.Fault) {
		w.violate("%v: step %d aborted at %v for no reason: site %d: %v", j, step, p, o.Fault.Site, o.Fault)
	}
}

// justified reports whether an abort's cause has really occurred.
func (j *job) justified(step uint64, f commit.Fault) bool {
	switch r := j.record(step); f.Cause {
	case commit.Restarted:
		return slices.ContainsFunc(j.members, func(m *machine) bool { return m.site == f.Site && m.lives > 1 })
	case commit.Requested:
		return r.requested.Has(f.Site)
	case commit.Mismatch, commit.Diverged:
		return r.mistaken
	case commit.Silent:
		return j.world.faults > 0 || r.expired
	case commit.Late:
		return r.expired
	case commit.Forgotten:
		return j.mayForget(step)
	}
	return false
}

// rejoined judges what a new process has been told of the job's past.
func (j *job) rejoined(p *process, ledger collective.Ledger) {
	last, any := ledger.LastCommit()
	if any {
		j.witness(p, last, commit.Outcome{Committed: true}, ledger.Commits())
	}
	missed := uint64(0)
	for step, r := range j.steps {
		if r.outcome.Committed && (!any || step > last) && !j.forgotten(r) {
			missed = max(missed, step+1)
		}
	}
	if missed > 0 {
		j.world.violate("%v: %v rejoined without learning that step %d committed", j, p, missed-1)
	}
}

// holder returns another member of a group that must be able to serve a step's results, or nil.
func (j *job) holder(step uint64, group uint32) *process {
	for _, m := range j.members {
		if a := j.record(step).attempts[m]; a != nil && a.committed && !a.trainer.dead && a.has(group) {
			return a.trainer.process
		}
	}
	return nil
}

// pending returns what the job has yet to do: reach its target everywhere, or fail everywhere.
func (j *job) pending() error {
	lost := func(m *machine) bool { return j.trainers[m] != nil && j.trainers[m].lost }
	anyLost := slices.ContainsFunc(j.members, lost)
	for _, m := range j.members {
		if t := j.trainers[m]; t == nil || t.dead {
			return fmt.Errorf("%v: %v is not running", j, m)
		} else if !t.lost && (anyLost || !t.finished()) {
			return fmt.Errorf("%v (lost: %v): %v is at %d commits of %d: %v", j, anyLost, m, t.core.Ledger().Commits(), j.target, t)
		}
	}
	return nil
}

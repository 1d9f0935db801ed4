package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/host/collective"
	"github.com/braid-net/braid/internal/host/commit"
	"github.com/braid-net/braid/internal/host/commit/elastic"
	"github.com/braid-net/braid/internal/host/transfer"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// closeTime is how long a host that leaves waits for the others to know, as in the root package.
const closeTime = 5 * time.Second

// elasticTrainer is one process's part in an elastic job. It makes the calls that the root package would.
type elasticTrainer struct {
	*process
	job     *elasticJob
	core    *collective.Job
	elastic *collective.Elastic
	task    task
	place   int
	groups  []uint32
	past    *past // once it has joined

	oldSeats []panel.Seat // of the views and claims that disks had when it began

	history   uint64 // its state: a hash of every commit applied
	reached   uint64 // the most commits that its state has ever had
	attempt   *elasticAttempt
	behindAt  time.Duration // when it began to catch up; zero unless it is
	fetchedAt time.Duration // and when it last did
	together  int           // steps committed with every site since the faults ended
	skipped   uint64        // at a first host, the team that has given up a replay: see spendSkip

	resting, leaving, closed bool
	damagesState             bool // for a script: it shares a state that is not the job's
}

// elasticAttempt is one host's part in one step.
type elasticAttempt struct {
	trainer          *elasticTrainer
	step             *collective.Step
	calls            []*call
	commits, history uint64 // of the state that it began with
	changes          uint64 // of members, that its host had heard of
	begun            time.Duration
	team             uint64        // that it replays with
	firstHost        *process      // of its site, when it began
	sealed           time.Duration // zero until it is
	excluded         bool
}

func newElasticTrainer(j *elasticJob, p *process) *elasticTrainer {
	t := &elasticTrainer{process: p, job: j, place: slices.Index(j.posts[p.site], p.machine)}
	t.task = task{host: p.host, do: t.work}
	for _, v := range j.world.disks.viewsOnDisks(j.configFor(p.machine)) {
		t.oldSeats = append(t.oldSeats, v.Seats...)
	}
	var err error
	t.core, err = p.host.core.Collectives.Join(p.now(), j.configFor(p.machine))
	if err != nil {
		panic(err)
	}
	for group := t.place; group < j.groups; group += len(j.posts[p.site]) {
		t.groups = append(t.groups, uint32(group))
	}
	if j.cfg.Grace > 0 || j.cfg.KeepPlace { // a late host asks for the results of the groups that it has opened
		for _, group := range t.groups {
			t.core.Prepare(p.now(), group)
		}
	}
	t.elastic, t.core.Notify = t.core.Elastic(), t.task.wake
	t.task.wake()
	return t
}

func (t *elasticTrainer) String() string {
	if t == nil {
		return "not started"
	}
	f := t.core.Ledger().Suspect(t.now())
	return fmt.Sprintf("joined %v, behind %v, applied %d of %d, members %v, in a step %v, leaving %v, waiting for site %d (%v)",
		t.core.Joined(), t.elastic.Behind(), t.elastic.Applied(), t.core.Ledger().Commits(), t.elastic.Members().Sites(),
		t.attempt != nil, t.leaving, f.Site, f)
}

func (t *elasticTrainer) ledger() *elastic.Member { return t.core.Ledger().(*elastic.Member) }

func (t *elasticTrainer) work() {
	if t.closed {
		return
	}
	if t.past == nil && t.core.Joined() {
		t.past = t.job.joined(t)
	}
	if t.past != nil {
		t.job.witnessMembers(t)
	}
	if a := t.attempt; a != nil {
		if o, decided := a.step.Outcome(); decided {
			a.conclude(o)
		}
	}
	if _, seated := t.ledger().View(); seated {
		t.skipped = 0
	}
	switch err := t.core.Ledger().Err(); {
	case t.leaving:
		if t.core.Ledger().Settled() {
			t.close()
		}
	case errors.Is(err, commit.ErrReplaced) && !t.job.onDuty(t):
		t.world.logf("%v: %v", t.process, err)
		t.leave(closeTime)
	case errors.Is(err, commit.ErrSecond) && t.job.mayYield(t):
		t.world.logf("%v: %v", t.process, err)
		t.leave(closeTime)
	case err != nil:
		if !errors.Is(err, commit.ErrLost) || t.world.faults == 0 {
			t.world.violate("the job failed at %v: %v", t.process, err)
		}
		t.world.logf("%v: %v", t.process, err)
		t.job.judgeLoss(t)
		t.job.tally.Lost = 1
		t.leave(closeTime)
	case t.past == nil, t.attempt != nil:
	case t.elastic.Behind():
		t.catchUp()
	case !t.resting:
		t.begin()
	}
}

// leave closes the job once the others know, or after a time. The host joins again a little later.
func (t *elasticTrainer) leave(wait time.Duration) {
	if !t.leaving {
		t.leaving = true
		t.core.Leave(t.now())
		t.after(wait, t.close)
		t.task.wake()
	}
}

func (t *elasticTrainer) close() {
	if t.closed {
		return
	}
	t.closed = true
	t.core.Close()
	t.after(t.world.between(0, 2*time.Second), func() {
		if !t.job.ended {
			t.job.hostStarted(t.process)
		}
	})
}

func (t *elasticTrainer) catchUp() {
	t.job.judgeFetch(t)
	t.behindAt = cmp.Or(t.behindAt, t.world.now)
	t.shareStates()
	t.elastic.CatchUp(t.now(), t.groups)
	states := t.elastic.TakeStates()
	if states == nil {
		return
	}
	t.job.witnessFetch(t)
	t.behindAt, t.fetchedAt = 0, t.world.now
	commits := t.elastic.Applied()
	t.world.logf("%v has the state after %d commits", t.process, commits)
	if commits > uint64(len(t.past.commits)) {
		t.world.violate("%v fetched the state after commits that nobody saw", t.process)
		return
	}
	t.history, t.reached = t.past.history(commits), max(t.reached, commits)
	for _, group := range t.groups {
		if !bytes.Equal(states[group].Take(), t.job.state(t.history, group)) {
			t.world.violate("%v fetched a wrong state of group %d after %d commits", t.process, group, commits)
		}
	}
	t.job.tally.Fetches++
	if t.job.steady {
		t.compute()
	}
	t.task.wake()
}

func (t *elasticTrainer) begin() {
	j, w := t.job, t.world
	s := t.core.Begin(t.now())
	if s == nil {
		return
	}
	a := &elasticAttempt{trainer: t, step: s, commits: t.elastic.Applied(), history: t.history, begun: w.now, team: t.elastic.Team(),
		changes: t.elastic.Changes(), firstHost: t.job.posts[t.site][0].process}
	if t.place == 0 {
		a.firstHost = t.process // which may have been replaced already
	}
	if t.past.step(s.Number()) == nil {
		t.past.steps[s.Number()] = &stepStory{begun: w.now, changesFrom: w.now}
	}
	story := t.past.step(s.Number())
	for _, m := range t.past.memberships {
		if m.number > t.elastic.Changes() { // to this host, the change is yet to come
			story.changesFrom = min(story.changesFrom, m.seen)
		}
	}
	key := [3]uint64{s.Number(), uint64(t.site), uint64(t.place)}
	t.attempt, t.past.votes[key] = a, append(t.past.votes[key], a)
	for _, group := range t.groups {
		for _, op := range j.operations(s.Number(), a.commits, len(t.past.votes[key]), group) {
			if op.spec.Kind == collective.Broadcast {
				story.roots = story.roots.With(mesh.Site(op.spec.Root))
			}
			a.calls = append(a.calls, &call{operation: op, dst: bytes.Repeat([]byte{0xA5}, op.spec.Size), src: bytes.Clone(op.input(int(t.site)))})
		}
	}
	if !w.calm && w.chance(j.aborts) {
		a.after(w.between(0, 500*time.Millisecond), func() {
			story.asked = story.asked.With(t.site)
			if s.Replayed() && !s.Sealed() { // its state will lack a step that has committed
				j.troubles.sites[t.site].lost, j.abortedReplay = w.now, j.abortedReplay.With(t.site)
			}
			a.noteForfeit()
			s.Abort(t.now(), "the loss is not a number")
		})
	}
	if j.deadline > 0 && !w.calm {
		a.after(j.deadline, func() {
			story.expired = true
			a.noteForfeit()
			s.Expire(t.now())
		})
		a.after(j.deadline+decisionTime, func() {
			if s.Sealed() {
				s.Detach()
			}
		})
	}
	a.submit(a.calls)
	t.task.wake()
}

func (a *elasticAttempt) after(d time.Duration, do func()) {
	a.trainer.after(d, func() {
		if a.trainer.attempt == a && !a.trainer.leaving {
			do()
		}
	})
}

func (a *elasticAttempt) submit(calls []*call) {
	t, w := a.trainer, a.trainer.world
	for i, c := range calls {
		c.op = a.step.Submit(t.now(), c.group, c.spec, c.dst, c.src, func() {
			c.ended++
			c.snapshot = bytes.Clone(c.dst)
		})
		if w.chance(t.job.observes) {
			t.past.step(a.step.Number()).observed = true
			c.op.Observe()
		}
		if t.job.stagger > 0 && w.chance(0.3) && (!w.calm || t.job.cfg.Grace == 0) {
			a.after(w.between(0, t.job.stagger), func() { a.submit(calls[i+1:]) })
			return
		}
	}
	a.step.Seal(t.now())
	a.sealed = w.now
}

func (a *elasticAttempt) conclude(o commit.Outcome) {
	t := a.trainer
	j, w := t.job, t.world
	t.attempt, a.excluded = nil, a.step.Excluded()
	w.logf("%v: step %d: committed %v among %v, excluded %v %v", t.process, a.step.Number(), o.Committed, a.step.Members().Sites(), a.excluded, o.Fault)
	a.checkBuffers(o.Committed)
	if a.step.Replayed() {
		j.witnessReplay(a, o.Committed)
	}
	switch {
	case o.Committed:
		j.witnessCommit(a)
		t.reached = max(t.reached, a.commits+1)
		t.history = committedStep{a.step.Number(), a.step.Members()}.after(t.history)
		if w.calm && a.step.Members().Len() == len(j.remaining()) {
			t.together++
		}
	case a.excluded:
		j.witnessExclusion(a)
	default:
		j.witnessAbort(a, o.Fault)
	}
	t.shareStates()
	t.compute()
}

func (t *elasticTrainer) shareStates() {
	for _, group := range t.groups {
		if t.elastic.StateWanted(group) {
			state := t.job.state(t.history, group)
			if t.damagesState {
				state[0]++
			}
			t.elastic.ShareState(group, t.elastic.Applied(), transfer.NewBlob(state))
		}
	}
}

// compute rests before a step, unless the others have already committed that.
func (t *elasticTrainer) compute() {
	j := t.job
	rest := j.replayTime
	if t.elastic.Applied() >= t.core.Ledger().Commits() {
		rest = t.world.between(j.compute/2, j.compute)
		if j.steady {
			rest = j.compute
		}
	}
	if j.dawdle != nil {
		rest += j.dawdle(t)
	}
	if rest == 0 {
		return
	}
	t.resting = true
	t.after(rest, func() {
		t.resting = false
		t.task.wake()
	})
}

func (a *elasticAttempt) checkBuffers(committed bool) {
	t := a.trainer
	for _, c := range a.calls {
		switch {
		case !bytes.Equal(c.src, c.input(int(t.site))):
			t.world.violate("step %d changed an input at %v", a.step.Number(), t.process)
		case c.op != nil && c.ended != 1:
			t.world.violate("an operation of step %d ended %d times at %v", a.step.Number(), c.ended, t.process)
		case committed && !bytes.Equal(c.dst, c.snapshot):
			t.world.violate("step %d changed a result at %v after announcing it", a.step.Number(), t.process)
		}
	}
}

package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/chaos/record"
	"github.com/braid-net/braid/internal/lab/chaos/sample"
)

const (
	// In one step of so many, a site closes the elastic job and joins it again.
	leaveOneIn = 30
	// With a grace, a host is late for one step in so many, by up to three graces, and one in so many has its broadcasts.
	lateOneIn      = 25
	broadcastOneIn = 4
	// lingerTime lets the others finish their sums before a site leaves in the middle of a step.
	lingerTime = 150 * time.Millisecond
)

// elasticTrainer is one host's part in the elastic job. Its state is a hash of every commit that it has applied.
type elasticTrainer struct {
	*client
	spec      record.Job
	job       *braid.Job
	groups    map[int]*braid.Group
	history   uint64
	accounted time.Time // until when the record says how long it was frozen
	whole     bool      // its last commit was among all the sites
}

func (c *client) trainElastic(ctx context.Context, spec record.Job) {
	var err error
	for err == nil {
		t := &elasticTrainer{client: c, spec: spec, accounted: time.Now()}
		err = t.run(ctx)
	}
	c.add(record.Event{Kind: record.Failed, Job: spec.Name, Error: err.Error()})
}

// run joins the job, and returns nil when it has left on purpose.
func (t *elasticTrainer) run(ctx context.Context) (err error) {
	t.job, t.groups, err = t.joinJob(ctx, &t.spec)
	if err != nil {
		return err
	}
	if t.spec.Grace > 0 {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go t.recordSeats(watching)
	}
	for {
		leave, err := t.step(ctx)
		if errors.Is(err, braid.ErrExcluded) {
			err = t.catchUp(ctx)
		}
		if err != nil {
			return err
		}
		for n, g := range t.groups {
			if g.StateWanted() {
				g.ShareStateAfter(t.job.Commits(), sample.State(t.history, n))
			}
		}
		if leave {
			t.add(record.Event{Kind: record.Left, Job: t.spec.Name})
			return t.job.Close()
		}
	}
}

// recordSeats says who the members are whenever that changes. No call tells a late site that it has been left out of the open step.
func (t *elasticTrainer) recordSeats(ctx context.Context) {
	var recorded []string
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if members := t.job.Members(); !slices.Equal(members, recorded) {
			recorded = members
			t.add(record.Event{Kind: record.Seats, Job: t.spec.Name, Members: members})
		}
	}
}

// frozen returns for how long the process has not run since the last call.
func (t *elasticTrainer) frozen() time.Duration {
	since := t.accounted
	t.accounted = time.Now()
	return t.frost.since(since)
}

func (t *elasticTrainer) catchUp(ctx context.Context) error {
	t.add(record.Event{Kind: record.Behind, Job: t.spec.Name, Frozen: t.frozen()})
	states, err := t.job.CatchUp(ctx)
	if err != nil {
		return err
	}
	e := record.Event{Kind: record.CaughtUp, Job: t.spec.Name, Commits: t.job.Commits()}
	for n := range t.groups {
		e.Ops = append(e.Ops, record.Op{Call: record.Call{Group: n}, Output: record.Digest(states[n])})
		t.history = sample.HistoryOf(states[n])
	}
	t.add(e)
	return nil
}

func (t *elasticTrainer) step(ctx context.Context) (leave bool, err error) {
	commits := t.job.Commits()
	step, err := t.job.Begin(ctx)
	if err != nil {
		return false, fmt.Errorf("begin: %w", err)
	}
	random := drawFor(t.setup.Seed, t.spec.Name+t.self.String(), step.Number())
	if t.spec.Grace > 0 && random.IntN(lateOneIn) == 0 {
		time.Sleep(time.Duration(random.Int64N(int64(3 * t.spec.Grace))))
	}
	a := t.prepare(step.Number(), commits)
	a.entered.Replayed = step.Replayed()
	a.entered.Abort = random.IntN(abortOneIn) == 0
	t.add(a.entered)
	var ops []*braid.Op
	for i, op := range a.entered.Ops {
		ops = append(ops, start(ctx, step, t.groups[op.Group], op.Call, a.dst[i], a.src[i]))
	}
	// One site at a time, and only from a whole job of three or more, so that it is never left with no state.
	sites, turn := t.spec.Sites(), commits/leaveOneIn
	leave = t.whole && len(sites) > 2 && commits%leaveOneIn == leaveOneIn/6 && sites[turn%uint64(len(sites))] == t.self.Site
	switch {
	case leave && turn%2 == 0: // with its input in every sum, and no vote
		if turn%4 == 0 { // even on a slow machine, where the site's other hosts may lag far behind this one
			waitForAll(ctx, ops)
			time.Sleep(t.spec.Patience)
		}
		time.Sleep(lingerTime)
		return true, nil
	case a.entered.Abort:
		step.Abort("drawn from the seed")
	case random.IntN(8) == 0: // once a result has been seen, a change of members must abort the step
		waitForAll(ctx, ops)
	}
	err = step.Commit(ctx)
	end := record.Event{Kind: record.Finished, Job: t.spec.Name, Step: a.entered.Step, Commits: commits, Error: text(err),
		Replayed: step.Replayed(), Frozen: t.frozen()}
	abort, aborted := errors.AsType[*braid.AbortedError](err)
	switch {
	case err == nil:
		end.Outcome, end.Members = record.Committed, step.Members()
		t.history = sample.After(t.history, end.Step, end.Members)
	case aborted:
		end.Outcome, end.Blamed, err = record.Aborted, abort.Site, nil
	case errors.Is(err, braid.ErrExcluded):
		end.Outcome = record.Excluded
	default:
		return false, fmt.Errorf("commit step %d: %w", end.Step, err)
	}
	end.Ops = t.buffersOf(a, end.Outcome == record.Committed)
	t.add(end)
	time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
	t.whole = slices.Equal(end.Members, sites)
	return leave, err
}

func (t *elasticTrainer) prepare(number, commits uint64) *attempt {
	a := &attempt{entered: record.Event{Kind: record.Entered, Job: t.spec.Name, Step: number, Commits: commits, History: t.history}}
	indexes := map[int]int{}
	for _, call := range callsOf(t.setup.Seed, &t.spec, commits) {
		broadcast := call.Kind == record.Broadcast && t.spec.Grace > 0 && commits%broadcastOneIn == 0
		if t.groups[call.Group] == nil || (call.Kind != record.AllReduce && call.Kind != record.Barrier && !broadcast) {
			continue
		}
		call.Index = indexes[call.Group]
		indexes[call.Group]++
		op, src := record.Op{Call: call, Key: rand.Uint64()}, make([]byte, call.Count*sample.Size(call.Type))
		sample.Fill(src, op.Key, op.Type, op.Rounds, len(t.setup.Sites))
		op.Input = record.Digest(src)
		a.entered.Ops, a.src, a.dst = append(a.entered.Ops, op), append(a.src, src), append(a.dst, make([]byte, len(src)))
	}
	return a
}

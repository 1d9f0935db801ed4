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

// One of a host's steps in so many is aborted on purpose, or has a call that
// differs from the other members'.
const (
	abortOneIn    = 120
	mismatchOneIn = 300
)

// trainer is one host's part in one job. It reuses its buffers as soon as the
// API allows, to expose whatever still reads or writes them.
type trainer struct {
	*client
	spec   record.Job
	job    *braid.Job
	groups map[int]*braid.Group // nil where another host is the member
	dealt  []int                // those of the dealt groups that are this host's now

	inputs   []byte
	results  [2][]byte // switched at each commit, so that peers can fetch the last
	last     []byte    // the last committed results
	lastSeen string    // their digest at the commit
	deadline time.Duration
}

func (c *client) train(ctx context.Context, spec record.Job) {
	room := spec.MaxBytes + 64*len(spec.Hosts) // a mismatched call is one element longer
	t := &trainer{
		client: c, spec: spec, deadline: spec.Deadline, lastSeen: record.Digest(nil),
		inputs: make([]byte, room), results: [2][]byte{make([]byte, room), make([]byte, room)},
	}
	err := t.join(ctx)
	for err == nil {
		err = t.step(ctx)
	}
	c.add(record.Event{Kind: record.Failed, Job: spec.Name, Error: err.Error()})
}

// joinJob joins a job, and opens the groups that this host is a member of.
func (c *client) joinJob(ctx context.Context, spec *record.Job) (job *braid.Job, groups map[int]*braid.Group, err error) {
	config := braid.JobConfig{Name: spec.Name, Hosts: map[string][]int{}, Reproducible: spec.Reproducible, Patience: spec.Patience,
		MinSites: spec.MinSites, Grace: spec.Grace}
	if spec.Dealt {
		config.FirstDealt, config.Dealt = 1, record.MaxGroups-1
	}
	for _, host := range spec.Hosts {
		config.Hosts[host.Site] = append(config.Hosts[host.Site], host.N)
	}
	config.Schedule, err = braid.ParseSchedule(spec.Schedule)
	if err != nil {
		return nil, nil, err
	}
	config.Codec, err = braid.ParseCodec(spec.Codec)
	if err != nil {
		return nil, nil, err
	}
	job, err = c.endpoint.Join(ctx, config)
	if err != nil {
		return nil, nil, fmt.Errorf("join: %w", err)
	}
	c.joined(c.setup, job)
	groups = map[int]*braid.Group{}
	for n := range record.MaxGroups {
		if spec.IsDealt(n) || spec.Members(n)[job.Rank()] == c.self {
			groups[n], err = job.Group(n)
			if err != nil {
				return nil, nil, err
			}
		}
	}
	return job, groups, nil
}

func (t *trainer) join(ctx context.Context) (err error) {
	t.job, t.groups, err = t.joinJob(ctx, &t.spec)
	if err != nil {
		return err
	}
	commits := t.job.Commits()
	last, any := t.job.LastCommit()
	t.add(record.Event{Kind: record.Joined, Job: t.spec.Name, Commits: commits, Step: last})
	if any {
		fetched := record.Event{Kind: record.Fetched, Job: t.spec.Name, Step: last}
		t.dealt, err = t.job.LastDealt(ctx)
		fetched.Dealt, fetched.Error, fetched.Ops = t.dealt, text(err), t.fetch(ctx, commits-1)
		t.add(fetched)
	}
	return nil
}

func (t *trainer) fetch(ctx context.Context, iteration uint64) (ops []record.Op) {
	for _, op := range t.opsOf(iteration) {
		if op.Kind == record.Barrier {
			continue
		}
		dst := make([]byte, t.resultBytes(op.Call))
		op.Error = text(t.job.Fetch(ctx, t.groups[op.Group], op.Index, dst))
		if op.Error == "" {
			op.Output = t.keep(op.Call, dst)
		}
		ops = append(ops, op)
	}
	return ops
}

func (t *trainer) opsOf(iteration uint64) (ops []record.Op) {
	for _, call := range callsOf(t.setup.Seed, &t.spec, iteration) {
		if t.groups[call.Group] != nil && (!t.spec.IsDealt(call.Group) || slices.Contains(t.dealt, call.Group)) {
			ops = append(ops, record.Op{Call: call})
		}
	}
	return ops
}

func (t *trainer) resultBytes(call record.Call) int {
	return resultBytes(call, t.job.Rank(), len(t.job.Sites()))
}

func (c *client) keep(call record.Call, result []byte) (digest string) {
	digest = record.Digest(result)
	if call.Rounds {
		c.stopOn(c.out.Keep(digest, result))
	}
	return digest
}

// attempt is one step's buffers.
type attempt struct {
	entered  record.Event
	src, dst [][]byte
	results  []byte // all of dst
}

func (t *trainer) prepare(number uint64, random *rand.Rand) *attempt {
	commits := t.job.Commits()
	ops := t.opsOf(commits)
	if random.IntN(mismatchOneIn) == 0 && len(ops) > 0 && ops[0].Kind != record.Barrier {
		ops[0].Count++
	}
	a := &attempt{entered: record.Event{
		Kind: record.Entered, Job: t.spec.Name, Step: number, Commits: commits, Dealt: t.dealt, Ops: ops, Abort: random.IntN(abortOneIn) == 0,
	}}
	inputs, results := t.inputs, t.results[commits%2]
	for i := range ops {
		op := &ops[i]
		src, dst := carve(&inputs, op.Count*sample.Size(op.Type)), carve(&results, t.resultBytes(op.Call))
		op.Key = rand.Uint64() // new for every attempt, even after a restart
		sample.Fill(src, op.Key, op.Type, op.Rounds, len(t.setup.Sites))
		op.Input = record.Digest(src)
		a.src, a.dst = append(a.src, src), append(a.dst, dst)
	}
	a.results = t.results[commits%2][:len(t.results[0])-len(results)]
	return a
}

func carve(from *[]byte, n int) (part []byte) {
	part, *from = (*from)[:n:n], (*from)[n:]
	return part
}

func (t *trainer) step(ctx context.Context) error {
	step, err := t.job.Begin(ctx)
	if err != nil {
		return fmt.Errorf("begin: %w", err)
	}
	random := drawFor(t.setup.Seed, t.spec.Name+t.self.String(), step.Number())
	t.dealt = step.Dealt()
	a := t.prepare(step.Number(), random)
	t.add(a.entered)
	limited, began := ctx, time.Now()
	if t.deadline > 0 {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, t.deadline)
		defer cancel()
	}
	var ops []*braid.Op
	for i, op := range a.entered.Ops {
		ops = append(ops, start(limited, step, t.groups[op.Group], op.Call, a.dst[i], a.src[i]))
	}
	go func() {
		for _, op := range ops {
			<-op.Done()
		}
		t.add(record.Event{Kind: record.Summed, Job: t.spec.Name, Step: a.entered.Step})
	}()
	if a.entered.Abort {
		time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond) // with chunks in flight
		step.Abort("drawn from the seed")
	} else if random.IntN(2) == 0 {
		waitForAll(limited, ops)
	}
	err = step.Commit(limited)
	end := record.Event{Kind: record.Finished, Job: t.spec.Name, Step: a.entered.Step}
	if due, ok := limited.Deadline(); ok {
		end.Overdue, end.FrozenOverdue = max(time.Since(due), 0), t.frost.since(due)
	}
	end.Frozen = t.frost.since(began)
	if end.Overdue > 0 {
		t.deadline *= 2
	} else if err == nil {
		t.deadline = t.spec.Deadline
	}
	if _, ok := errors.AsType[*braid.InDoubtError](err); ok {
		end.Outcome = record.InDoubt
		t.add(end)
		err = step.Resolve(ctx)
		end.Overdue, end.FrozenOverdue, end.Frozen = 0, 0, t.frost.since(began)
	}
	return t.finish(a, end, err)
}

// finish records a step's outcome, and its buffers as they now are.
func (t *trainer) finish(a *attempt, e record.Event, err error) error {
	e.Outcome, e.Error, e.Disturbed = record.Committed, text(err), record.Digest(t.last) != t.lastSeen
	if aborted, ok := errors.AsType[*braid.AbortedError](err); ok {
		e.Outcome, e.Blamed = record.Aborted, aborted.Site
	} else if err != nil {
		return fmt.Errorf("commit step %d: %w", e.Step, err)
	} else {
		t.last, t.lastSeen = a.results, record.Digest(a.results)
	}
	e.Ops = t.buffersOf(a, err == nil)
	t.add(e)
	return nil
}

// buffersOf returns the digests of a step's inputs, and of its results if it committed.
func (c *client) buffersOf(a *attempt, committed bool) (ops []record.Op) {
	for i, op := range a.entered.Ops {
		now := record.Op{Input: record.Digest(a.src[i])}
		if committed {
			now.Output = c.keep(op.Call, a.dst[i])
		}
		now.Group, now.Index = op.Group, op.Index
		ops = append(ops, now)
	}
	return ops
}

package worker

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/workload"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// fetchesAtOnce overlaps the round trips of a restarted host's fetches.
const fetchesAtOnce = 16

// trainer all-reduces this host's shards, one training step at a time.
type trainer struct {
	job    *braid.Job
	log    *slog.Logger
	seed   uint64
	dtype  braid.DType
	format gradient.Format
	values gradient.Values
	codec  string
	shards []shard // that this host has now

	dealt    bool
	sizes    []int // by ring
	backward time.Duration
	known    map[int]shard // by ring: all that it has had

	step      int
	gradients *gradient.Step
	committed bool
	open      *braid.Step // begun, and found to belong to the next training step

	// Of an elastic job.
	elastic   bool
	graced    bool
	life      context.Context  // the worker's
	stateSize int              // of each shard
	admitted  <-chan admission // not nil while the host is catching up
	wrong     []string         // what it found wrong meanwhile
}

type shard struct {
	ring  int
	group *braid.Group
	lead  time.Duration // how long before its site enters a step it is ready
	src   []byte
	dst   [2][]byte // by step, in turn, so that peers can still fetch the last result
}

func newTrainer(ctx context.Context, endpoint *braid.Endpoint, work *workload.Workload, log *slog.Logger) (*trainer, error) {
	dtype, dtypeErr := braid.ParseDType(work.DType)
	format, formatErr := gradient.ParseFormat(work.DType)
	schedule, scheduleErr := braid.ParseSchedule(work.Schedule)
	codec, codecErr := braid.ParseCodec(work.Codec)
	if err := errors.Join(dtypeErr, formatErr, scheduleErr, codecErr); err != nil {
		return nil, err
	}
	dealt := 0
	if work.Dealt {
		dealt = len(work.Shards)
	}
	job, err := endpoint.Join(ctx, braid.JobConfig{Name: "lab", Hosts: work.Hosts, Schedule: schedule, Reproducible: work.Reproducible, Codec: codec,
		MinSites: work.MinSites, Grace: work.Grace, Dealt: dealt})
	if err != nil {
		return nil, fmt.Errorf("join the job: %w", err)
	}
	log.Info("joined the job", "commits", job.Commits())
	t := &trainer{job: job, log: log, seed: work.Seed, dtype: dtype, format: format, values: work.Values, codec: work.Codec,
		elastic: work.MinSites > 0, graced: work.Grace > 0, life: ctx, stateSize: work.StateShard,
		dealt: work.Dealt, sizes: work.Shards, backward: work.Backward, known: map[int]shard{}}
	var rings []int
	hosts := len(work.Hosts[endpoint.Addr().Site])
	for ring := endpoint.Addr().Host; ring < len(work.Shards); ring += hosts {
		rings = append(rings, ring)
	}
	if _, err := t.hold(rings); err != nil {
		job.Close()
		return nil, err
	}
	if job.Behind() {
		t.standBy(nil)
	}
	return t, nil
}

func (t *trainer) gradientsOf(step int) *gradient.Step {
	return gradient.NewStep(t.format, t.values, len(t.job.Sites()), t.seed, step).Through(t.codec)
}

func (t *trainer) prepare(step int) {
	t.step, t.committed = step, false
	t.gradients = t.gradientsOf(step)
	if t.dealt {
		_, _ = t.hold(t.job.NextDealt()) // any host may open a dealt group
	}
	rank := t.job.Rank()
	t.eachShard(func(_ int, s shard) { t.gradients.Fill(s.src, s.ring, rank) })
}

// eachShard visits the shards, and large ones in parallel: one core takes half a minute over 3 GB.
func (t *trainer) eachShard(visit func(i int, s shard)) {
	const large = 64 << 20
	var visiting sync.WaitGroup
	for i, s := range t.shards {
		if len(s.src) >= large {
			visiting.Go(func() { visit(i, s) })
		} else {
			visit(i, s)
		}
	}
	visiting.Wait()
}

// run tries the prepared step until it commits or ctx ends. The site enters the step at the time given.
func (t *trainer) run(ctx context.Context, entry time.Time, finished *workload.Finished) error {
	defer func() { finished.JobEnd = time.Now() }()
	finished.Outcome = workload.InDoubt
	for !t.committed && ctx.Err() == nil {
		var err error
		switch {
		case t.admitted != nil:
			err = t.awaitAdmission(ctx)
		case t.elastic && t.job.Commits() > uint64(t.step): // it was admitted when this step was over
			finished.Outcome = workload.Excluded
			return nil
		case t.job.Commits() > uint64(t.step): // it committed on this host's vote from before a restart
			err = t.fetch(ctx)
			t.committed = err == nil
		case t.open == nil:
			t.open, err = t.job.Begin(ctx)
		default:
			err = t.attempt(ctx, entry, finished)
		}
		if errors.Is(err, braid.ErrExcluded) {
			t.log.Warn("excluded", "step", t.step)
			t.standBy(nil)
		} else if err != nil && ctx.Err() == nil {
			return fmt.Errorf("step %d: %w", t.step, err)
		}
	}
	if t.committed {
		finished.Outcome = workload.Committed
	}
	return nil
}

// attempt puts every shard into the open step as it becomes ready, and records how that ends.
func (t *trainer) attempt(ctx context.Context, entry time.Time, finished *workload.Finished) error {
	step := t.open
	t.open = nil
	if t.graced {
		return t.attemptWithGrace(ctx, step, entry, finished)
	}
	if err := t.followDeal(step.Dealt()); err != nil {
		return err
	}
	ops := t.submit(ctx, step, entry, t.step)
	summed, concluded := make(chan time.Time, 1), make(chan struct{})
	go func() {
		if t.elastic { // a result that has been seen would keep the step from being run again
			<-concluded
		}
		for _, op := range ops {
			_ = op.Wait(ctx) // Commit returns the same error
		}
		summed <- time.Now()
	}()
	err := step.Commit(ctx)
	close(concluded)
	var doubt *braid.InDoubtError
	for errors.As(err, &doubt) && ctx.Err() == nil {
		t.log.Warn("step in doubt", "step", t.step, "err", err)
		err = step.Resolve(ctx)
	}
	return t.conclude(step, err, func() time.Time { return <-summed }, finished)
}

func (t *trainer) submit(ctx context.Context, step *braid.Step, entry time.Time, number int) []*braid.Op {
	ops := make([]*braid.Op, len(t.shards))
	for i, s := range t.shards {
		sleepUntil(ctx, entry.Add(-s.lead))
		ops[i] = step.AllReduce(ctx, s.group, s.dst[number%2], s.src, t.dtype, braid.Sum)
	}
	return ops
}

// conclude records how an attempt has ended.
func (t *trainer) conclude(step *braid.Step, err error, summed func() time.Time, finished *workload.Finished) error {
	var doubt *braid.InDoubtError
	attempt := workload.Attempt{Number: step.Number(), Outcome: workload.Committed}
	var aborted *braid.AbortedError
	switch {
	case err == nil:
		t.committed, finished.Summed, finished.Members = true, summed(), step.Members()
		t.gradients = t.gradients.Among(t.ranksOf(finished.Members))
	case errors.As(err, &aborted):
		attempt.Outcome, attempt.Reason = workload.Aborted, err.Error()
		t.shareState()
	case errors.As(err, &doubt):
		attempt.Outcome, attempt.Reason = workload.InDoubt, err.Error()
		if t.elastic {
			t.standBy(step)
		}
	default:
		return err
	}
	t.log.Info("attempt ended", "step", t.step, "attempt", attempt.Number, "outcome", attempt.Outcome, "reason", attempt.Reason)
	finished.Outcome, finished.Attempts = attempt.Outcome, append(finished.Attempts, attempt)
	return nil
}

// fetch copies the committed step's results from peers.
func (t *trainer) fetch(ctx context.Context) error {
	t.log.Info("fetching the committed result", "step", t.step)
	rings, err := t.job.LastDealt(ctx)
	if err := errors.Join(err, t.followDeal(rings)); err != nil {
		return err
	}
	slots, results := make(chan struct{}, fetchesAtOnce), make(chan error, len(t.shards))
	for _, s := range t.shards {
		slots <- struct{}{}
		go func() {
			results <- t.job.Fetch(ctx, s.group, 0, s.dst[t.step%2])
			<-slots
		}()
	}
	var failed error
	for range t.shards {
		if err := <-results; err != nil {
			failed = fmt.Errorf("fetch the result: %w", err)
		}
	}
	return failed
}

func (t *trainer) check(check workload.Check, checked *workload.Checked) {
	if !t.committed {
		return
	}
	t.shareState()
	checked.Wrong, t.wrong = append(checked.Wrong, t.wrong...), nil
	digests, errs := make([][sha256.Size]byte, len(t.shards)), make([]error, len(t.shards))
	t.eachShard(func(i int, s shard) {
		result := s.dst[t.step%2]
		digests[i], errs[i] = sha256.Sum256(result), t.gradients.Check(result, s.ring, check.Part, check.Parts)
	})
	checked.Digests = make(map[int]string, len(t.shards))
	for i, s := range t.shards {
		checked.Digests[s.ring] = hex.EncodeToString(digests[i][:])
		if errs[i] != nil {
			checked.Wrong = append(checked.Wrong, errs[i].Error())
		}
	}
}

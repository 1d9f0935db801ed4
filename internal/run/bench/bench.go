// Package bench measures all-reduces and streams on a deployed cluster, and
// checks every element and byte that arrives.
//
// One process runs on each host, all with the same Options. An iteration is a
// gap, in which fresh data is made, and then three steps:
//
//  1. report: the hosts swap their last iteration's results. As it commits, all
//     know that all are ready.
//  2. agree: they swap the times at which they learnt that, and pick one start a
//     little after the latest. Starting straight after a barrier would give the
//     sites near its deciders a head start of a wide-area delay.
//  3. work: the all-reduce, retried until it commits, beside the streams.
//
// Only the last is timed. Since every iteration is three commits, a host that
// restarts finds its place from the job's count of them. So does one that an
// elastic job has left out, once it has caught up (elastic.go).
package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

const (
	reportStep = iota
	agreeStep
	workStep
	stepsPerIteration
)

// retryPause keeps a step that aborts at once from being retried in a busy loop.
const retryPause = 50 * time.Millisecond

// ErrWrong means that some data arrived wrong, or that a stream never arrived.
var ErrWrong = errors.New("wrong results")

type runner struct {
	Options
	log   *slog.Logger
	out   Output
	job   *braid.Job
	sites int

	position, hosts int                  // of this host at its site
	control         []*braid.Group       // the fewest groups that reach every host
	groups          map[int]*braid.Group // all of this host's
	streams         *streams
	wrong           int64 // so far
	replaying       bool  // the last step had committed before this host began it, so the others are ahead
	src, dst        []byte
	gradients       *gradient.Step // the present iteration's
}

// Run measures from this host, and reports to out as it goes.
func Run(ctx context.Context, endpoint *braid.Endpoint, opts Options, out Output, log *slog.Logger) error {
	hosts, err := opts.check(endpoint.Sites(), endpoint.Addr())
	if err != nil {
		return err
	}
	r := &runner{Options: opts, log: log, out: out, sites: len(hosts), position: endpoint.Addr().Host - opts.FirstHost}
	r.hosts = len(hosts[endpoint.Addr().Site])
	// Listening before joining means that nobody dials too soon.
	r.streams, err = listen(endpoint, opts.Streams, hosts, log)
	if err != nil {
		return err
	}
	defer r.streams.close()
	if err := r.join(ctx, endpoint, hosts); err != nil {
		return err
	}
	defer r.job.Close()
	out.Begin(Header{Site: endpoint.Addr().Site, Host: r.position, Sites: r.job.Sites(), Rings: r.Rings, DType: opts.DType, Schedule: opts.Schedule, Codec: opts.Codec})
	err = r.iterate(ctx)
	for errors.Is(err, braid.ErrExcluded) {
		err = r.catchUp(ctx)
		if err == nil {
			err = r.iterate(ctx)
		}
	}
	return err
}

func (r *runner) join(ctx context.Context, endpoint *braid.Endpoint, hosts map[string][]int) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	// Hosts that were given other options never meet, rather than compare unlike things.
	name := fnv.New32a()
	fmt.Fprintf(name, "%+v", r.Options)
	cfg := braid.JobConfig{Name: fmt.Sprintf("%s-%08x", r.Name, name.Sum32()), Hosts: hosts, MinSites: r.MinSites}
	cfg.Schedule, _ = braid.ParseSchedule(r.Schedule) // checked already
	cfg.Codec, _ = braid.ParseCodec(r.Codec)
	r.log.Info("waiting for every host", "job", cfg.Name)
	var err error
	r.job, err = endpoint.Join(ctx, cfg)
	if err != nil {
		return fmt.Errorf("join job %s, which needs braid bench on every host with the same flags: %w", cfg.Name, err)
	}
	if err := endpoint.Ready(ctx); err != nil {
		r.log.Warn("starting before every link is measured", "err", err)
	}
	most := 0
	for _, ids := range hosts {
		most = max(most, len(ids))
	}
	if r.Rings == 0 {
		r.Rings = most
	}
	r.groups = map[int]*braid.Group{}
	for n := r.position; n < max(most, r.Rings); n += r.hosts {
		group, err := r.job.Group(n)
		if err != nil {
			r.job.Close()
			return err
		}
		r.groups[n] = group
		if n < most {
			r.control = append(r.control, group)
		}
	}
	return nil
}

func (r *runner) iterate(ctx context.Context) error {
	sizes, each := r.sizes(), r.Warmups+r.Iterations
	total := len(sizes) * each
	first := int(r.job.Commits() / stepsPerIteration)
	var last Iteration
	var row Row
	for i := first; i <= total; i++ {
		var shards []shard
		if i < total {
			shards = r.prepare(i, sizes[i/each])
			if err := r.restUntil(ctx, last.End.Add(r.Gap)); err != nil {
				return err
			}
			r.streams.open(ctx, r.Timeout)
		}
		slowest, allWrong, err := r.report(ctx, last)
		if err != nil {
			r.wrong += last.Wrong // which the others will never hear of
			return err
		}
		if i > first {
			r.wrong += allWrong
			row.add(last, slowest, allWrong)
			if i%each == 0 {
				r.out.Row(row.finish(r.dtype().Size(), r.sites))
				row = Row{}
			}
		}
		if i == total {
			break
		}
		last = Iteration{Index: i, Bytes: sizes[i/each], Warmup: i%each < r.Warmups}
		if err := r.measure(ctx, &last, shards); err != nil {
			return err
		}
		r.out.Iteration(last)
	}
	r.out.End(r.wrong)
	if r.wrong > 0 {
		return fmt.Errorf("%w: %d elements or streams", ErrWrong, r.wrong)
	}
	return nil
}

// A shard is one ring's part of the gradient.
type shard struct {
	group    *braid.Group
	ring     int
	src, dst []byte
}

// prepare fills this host's shards with data new to the iteration.
func (r *runner) prepare(iteration int, size int64) []shard {
	format, _ := gradient.ParseFormat(r.DType) // checked already
	r.gradients = gradient.NewStep(format, gradient.Values(r.Values), r.sites, 0, iteration).Through(r.Codec)
	width := int64(r.dtype().Size())
	lengths := divide(size/width, r.Rings, r.Skew)
	var need int64
	for n := r.position; n < r.Rings; n += r.hosts {
		need += lengths[n] * width
	}
	if int64(len(r.src)) < need {
		r.src, r.dst = make([]byte, need), make([]byte, need)
		clear(r.dst) // take its page faults now, off the clock
	}
	var shards []shard
	src, dst := r.src, r.dst
	for n := r.position; n < r.Rings && size > 0; n += r.hosts {
		length := lengths[n] * width
		s := shard{r.groups[n], n, src[:length:length], dst[:length:length]}
		r.gradients.Fill(s.src, n, r.job.Rank())
		shards = append(shards, s)
		src, dst = src[length:], dst[length:]
	}
	return shards
}

// report returns the longest time and the wrong count of this host's peers.
func (r *runner) report(ctx context.Context, last Iteration) (slowest time.Duration, wrong int64, err error) {
	own := []int64{int64(last.elapsed), last.Wrong + int64(last.FailedStreams)}
	all, err := r.exchange(ctx, reportStep, own)
	for values := range slices.Chunk(all, len(own)) {
		slowest, wrong = max(slowest, time.Duration(values[0])), wrong+values[1]
	}
	return slowest, wrong, err
}

// exchange gathers values from this host's peers, in the given step of the
// iteration. If that committed before a restart, it returns the host's own.
// It adds rather than gathers, which an elastic job cannot; a site that is left out gives zeros.
func (r *runner) exchange(ctx context.Context, phase uint64, own []int64) ([]int64, error) {
	if r.job.Commits()%stepsPerIteration > phase {
		return own, nil
	}
	all := make([]int64, r.sites*len(own))
	copy(all[r.job.Rank()*len(own):], own)
	src, _ := binary.Append(nil, binary.LittleEndian, all) // fixed-size data cannot fail
	var dst []byte
	_, _, err := r.commit(ctx, func(ctx context.Context, step *braid.Step) {
		for _, group := range r.control {
			dst = make([]byte, len(src))
			step.AllReduce(ctx, group, dst, src, braid.I64, braid.Sum)
		}
	})
	if err != nil {
		return nil, err
	}
	_, err = binary.Decode(dst, binary.LittleEndian, all)
	return all, err
}

func (r *runner) measure(ctx context.Context, it *Iteration, shards []shard) error {
	ready, err := r.exchange(ctx, agreeStep, []int64{time.Now().UnixNano()})
	if err != nil {
		return err
	}
	// A clock that is far ahead must not stall everyone.
	wait := min(time.Until(time.Unix(0, slices.Max(ready)).Add(r.Lead)), r.Lead)
	if err := r.restUntil(ctx, time.Now().Add(wait)); err != nil {
		return err
	}
	it.Start, it.LateSeconds = time.Now(), max(0, -wait).Seconds()

	streamCtx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	streamsDone := r.streams.run(streamCtx, it.Index)
	it.Attempts, it.Members, err = r.commit(ctx, func(ctx context.Context, step *braid.Step) {
		for _, s := range shards {
			step.AllReduce(ctx, s.group, s.dst, s.src, r.dtype(), braid.Sum)
		}
	})
	it.End = time.Now()
	if err != nil {
		return err
	}
	it.elapsed = it.End.Sub(it.Start)
	it.SyncSeconds = it.elapsed.Seconds()

	received := streamsDone()
	it.Streams, it.FailedStreams, it.Wrong = received.count, received.failed, received.wrong
	if received.count > 0 {
		it.StreamsEnd, it.StreamsSeconds = received.end, received.end.Sub(it.Start).Seconds()
	}
	if it.Bytes == 0 {
		it.elapsed = max(0, received.end.Sub(it.Start))
	}
	r.gradients = r.gradients.Among(r.ranksOf(it.Members))
	it.Wrong += r.countWrong(shards)
	return nil
}

// countWrong uses every core, since it makes every site's input again.
func (r *runner) countWrong(shards []shard) int64 {
	var wrong atomic.Int64
	var checking sync.WaitGroup
	parts := runtime.GOMAXPROCS(0)
	for part := range parts {
		checking.Go(func() {
			for _, s := range shards {
				wrong.Add(r.gradients.CountWrong(s.dst, s.ring, part, parts))
			}
		})
	}
	checking.Wait()
	return wrong.Load()
}

// commit runs a step until it commits, and counts the attempts.
func (r *runner) commit(ctx context.Context, operations func(context.Context, *braid.Step)) (attempts int, members []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for attempts = 1; ; attempts++ {
		step, err := r.job.Begin(ctx)
		if err != nil {
			return attempts, nil, fmt.Errorf("begin a step: %w", err)
		}
		operations(ctx, step)
		err = step.Commit(ctx)
		if _, doubt := errors.AsType[*braid.InDoubtError](err); doubt && ctx.Err() == nil {
			err = step.Resolve(ctx)
		}
		r.replaying = step.Replayed()
		r.shareState()
		if _, aborted := errors.AsType[*braid.AbortedError](err); !aborted || drive.Sleep(ctx, retryPause) != nil {
			return attempts, step.Members(), err
		}
		r.log.Warn("retrying", "err", err)
	}
}

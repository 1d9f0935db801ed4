// Package worker is the lab's stand-in for a training host. It uses only the
// public library, as a user's program would.
//
// Data is generated before a step and checked after every site has finished
// it, so neither competes with the part that is timed.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/workload"
)

// Run serves the runner that listens on a Unix socket, until it hangs up.
func Run(ctx context.Context, nodeFile, socket string, log *slog.Logger) error {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return fmt.Errorf("reach the lab: %w", err)
	}
	channel := workload.NewChannel(conn)
	defer channel.Close()
	endpoint, err := braid.Open(nodeFile, braid.WithLogger(log))
	if err != nil {
		return err
	}
	w := &worker{endpoint: endpoint, log: log}
	defer w.close()
	if err := channel.Send(hostOf(endpoint)); err != nil {
		return fmt.Errorf("greet the lab: %w", err)
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commands := make(chan order, 1)
	go func() {
		defer cancel()
		w.listen(ctx, channel, commands)
	}()
	for {
		select {
		case <-ctx.Done():
			return nil
		case command := <-commands:
			reply, err := w.do(ctx, command)
			if err != nil {
				reply.Error = err.Error()
			}
			if err := channel.Send(reply); err != nil {
				return nil // the lab has gone
			}
		}
	}
}

func hostOf(endpoint *braid.Endpoint) workload.Host {
	addr := endpoint.Addr()
	return workload.Host{Site: addr.Site, ID: addr.Host}
}

type worker struct {
	endpoint *braid.Endpoint
	log      *slog.Logger
	trainer  *trainer // nil without a job
	backward time.Duration
	streamer atomic.Pointer[streamer]
	sampler  *sampler          // from Enter to Check
	reported workload.Counters // as of the last Check
}

// order is a command, and a context that ends when the lab no longer waits for its answer.
type order struct {
	workload.Command
	ctx    context.Context
	giveUp context.CancelFunc
}

func newOrder(ctx context.Context, command workload.Command) order {
	ctx, giveUp := context.WithCancel(ctx)
	return order{command, ctx, giveUp}
}

// listen reads commands. A Resend or a GiveUp cannot wait for the command in progress.
func (w *worker) listen(ctx context.Context, channel *workload.Channel, commands chan<- order) {
	latest := newOrder(ctx, workload.Command{})
	for {
		var command workload.Command
		if channel.Receive(&command) != nil {
			return
		}
		switch s := w.streamer.Load(); {
		case command.GiveUp:
			latest.giveUp()
		case command.Resend == nil:
			latest.giveUp() // it has been answered
			latest = newOrder(ctx, command)
			commands <- latest
		case s != nil:
			s.resend(*command.Resend)
		}
	}
}

func (w *worker) do(ctx context.Context, command order) (reply workload.Reply, err error) {
	switch {
	case command.Join != nil:
		err = w.join(ctx, command.Join)
	case command.Prepare != nil:
		w.prepare(*command.Prepare)
	case command.Enter != nil:
		reply.Finished, err = w.enter(command.ctx, *command.Enter)
	case command.Check != nil:
		reply.Checked = w.check(*command.Check)
	default:
		err = errors.New("empty command")
	}
	return reply, err
}

func (w *worker) join(ctx context.Context, work *workload.Workload) error {
	s, err := newStreamer(w.endpoint, work, w.log)
	if err != nil {
		return err
	}
	w.streamer.Store(s)
	w.backward = work.Backward
	if len(work.Shards) > 0 {
		w.trainer, err = newTrainer(ctx, w.endpoint, work, w.log)
		if err != nil {
			return err
		}
		if w.trainer.admitted != nil {
			return nil // it has come back to an elastic job, and some other site may be gone for good
		}
	}
	if err := w.endpoint.Ready(ctx); err != nil {
		return fmt.Errorf("wait for paths: %w", err)
	}
	w.log.Info("paths are ready")
	return nil
}

func (w *worker) prepare(step int) {
	w.streamer.Load().prepare(step)
	if w.trainer != nil {
		w.trainer.prepare(step)
	}
}

func (w *worker) enter(ctx context.Context, enter workload.Enter) (*workload.Finished, error) {
	ctx, cancel := context.WithDeadline(ctx, enter.Deadline)
	defer cancel()
	if w.sampler != nil {
		w.sampler.stop() // a host that was excluded had no Check
	}
	if w.trainer != nil && (w.trainer.gradients == nil || w.trainer.step != enter.Step) {
		w.prepare(enter.Step) // it was away when the others did
	}
	w.sampler = startSampler(w.endpoint, enter.Start)

	s, finished := w.streamer.Load(), new(workload.Finished)
	var starting sync.WaitGroup
	defer starting.Wait()
	starting.Go(func() {
		sleepUntil(ctx, enter.At)
		s.start()
	})
	if w.trainer != nil {
		if w.backward > 0 { // a trainer that has a backward pass has seen the forward one begin, half as long before it
			starting.Go(func() {
				sleepUntil(ctx, enter.At.Add(-w.backward*3/2))
				w.trainer.job.Expect(time.Until(enter.At.Add(-w.backward)))
			})
		}
		if !w.trainer.graced { // or else it must be in the step before the lab can move on
			sleepUntil(ctx, enter.At.Add(-w.backward))
		}
		if err := w.trainer.run(ctx, enter.At, finished); err != nil {
			return nil, err
		}
	}
	starting.Wait()
	finished.Read, finished.Unread = s.wait(ctx)
	return finished, nil
}

func (w *worker) check(check workload.Check) *workload.Checked {
	checked := new(workload.Checked)
	checked.Reorder, checked.Paths = w.sampler.stop()
	w.streamer.Load().check(checked)
	if w.trainer != nil {
		w.trainer.check(check, checked)
	}
	stats := w.endpoint.Stats()
	checked.PeakReorder = stats.PeakReorderBytes
	checked.Counters = workload.Counters{
		Resent:     stats.Resent - w.reported.Resent,
		Duplicates: stats.Duplicates - w.reported.Duplicates,
		Rejected:   stats.Rejected - w.reported.Rejected,
	}
	w.reported.Add(checked.Counters)
	checked.Goroutines = runtime.NumGoroutine()
	return checked
}

func (w *worker) close() {
	if w.sampler != nil {
		w.sampler.stop()
	}
	if s := w.streamer.Load(); s != nil {
		s.close()
	}
	if w.trainer != nil {
		w.trainer.job.Close()
	}
	w.endpoint.Close()
}

// sleep waits for d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// sleepUntil returns at a time, at once if that has passed, or when ctx ends.
func sleepUntil(ctx context.Context, t time.Time) {
	if time.Now().Before(t) {
		sleep(ctx, time.Until(t))
	}
}

// touched returns a buffer whose pages are all resident, so that no step is
// charged for faulting them in.
func touched(size int) []byte {
	buffer := make([]byte, size)
	for i := 0; i < size; i += 4096 {
		buffer[i] = 1
	}
	return buffer
}

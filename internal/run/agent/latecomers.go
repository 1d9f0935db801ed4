package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
)

// An agent that stops waits for steps to end, and leaves new jobs to its successor. But a step may end only once its ranks have joined
// another job, as when they make a process group inside it. So they can still reach the agent, on a second socket, and it lets them in if a step lasts.

// stoppingSuffix is added to the name of the agent's socket for that one. It is short because a socket's path must be.
const stoppingSuffix = "~"

type latecomers struct {
	waiting  sync.Map    // the jobSpec of each rank that could be let in
	expected atomic.Bool // the second socket is open
}

// expectLatecomers opens the second socket. Once it is closed, they are sent on to the next agent.
func (a *agent) expectLatecomers() (stop func()) {
	ln, err := Listen(a.socket + stoppingSuffix)
	if err != nil {
		a.log.Warn("no new job can be joined until the next agent has started", "err", err)
		return func() {}
	}
	a.late.expected.Store(true)
	return drive.Go(a.ctx, func(ctx context.Context) {
		defer a.late.expected.Store(false)
		defer ln.Close()
		defer context.AfterFunc(ctx, func() { ln.Close() })()
		_ = a.accept(ctx, ln) // the next agent takes those that this could not
	})
}

// letsIn waits until a rank's job has been let in, or never will be.
func (a *agent) letsIn(r *rank, spec jobSpec) bool {
	if spec.Outlasts && spec.Ticket == nil {
		a.late.waiting.Store(r, spec)
		defer a.late.waiting.Delete(r)
	}
	for a.late.expected.Load() && sleep(r.ctx, 10*time.Millisecond) {
		a.mu.Lock()
		j := a.jobs[spec.Name]
		a.mu.Unlock()
		if _, waits := a.late.waiting.Load(r); waits && !a.isTooLateFor(spec, j) {
			return true
		}
	}
	return false
}

// letIn lets the held jobs go on, and the latecomers join theirs for as long as that is what a step may be waiting for. It returns the jobs that they have joined.
func (a *agent) letIn(ctx context.Context, held []*pauser) (joined []*pauser) {
	each(held, func(p *pauser) { p.release(ctx) })
	var admitted []*job
	for sleep(ctx, 10*time.Millisecond) {
		for _, spec := range a.late.waiting.Range {
			j := a.jobNamed(spec.(jobSpec))
			a.mu.Lock()
			if !j.handedOver {
				j.handedOver, admitted = true, append(admitted, j)
			}
			a.mu.Unlock()
		}
		joining := slices.ContainsFunc(admitted, func(j *job) bool { return !isClosed(j.joined) })
		if !joining || !slices.ContainsFunc(held, (*pauser).isBusy) {
			break
		}
	}
	for _, j := range admitted {
		j.stopJoining()
		<-j.joined
		if j.joinErr == nil {
			joined = append(joined, newPauser(j))
		}
	}
	return joined
}

package agent

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid"
)

// A step cannot be taken back once a rank has seen one of its results, and operations among other hosts need nothing from the
// one that stops. So that one first has every host hold its results back, from a step of which none has shown any.
// A host that holds also begins each step by itself, so as to see the pause: its ranks may be waiting for another host's result.

// nestTime is how long a job stays held while another has a step to finish, which may need it.
const nestTime = time.Second

// A hold is one host's, on a step and all later ones.
type hold struct {
	from uint64
	// It ends once both of these are so, in either order.
	lapsed  bool // the host has hung up
	resumed bool // a roll call has committed
}

// holdResults takes a host's hold, from the first step that it is not too late for, and returns that step.
func (j *job) holdResults(asker *line, from uint64) uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	from = max(from, j.current.index)
	if j.current.seen && !j.current.splitting && from == j.current.index {
		from++
	}
	j.holds[asker] = hold{from: from}
	closeOnce(j.current.wanted)
	j.announceLocked()
	return from
}

// lapse alone does not end a hold, since this host may have yet to hear of the pause.
func (j *job) lapse(asker *line) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h, holds := j.holds[asker]
	h.lapsed = true
	if s := j.current; s.frozen && s.freezer == asker && !s.splitting {
		s.thawLocked()
	}
	if j.voteHolder == asker {
		j.noVotesFrom = 0
		j.announceLocked()
	}
	if holds {
		j.reviseLocked(asker, h)
	}
}

// resumeLocked is for a roll call that has committed. A host that is still stopping keeps its hold.
func (j *job) resumeLocked() {
	for asker, h := range j.holds {
		h.resumed = true
		j.reviseLocked(asker, h)
	}
}

func (j *job) reviseLocked(asker *line, h hold) {
	j.holds[asker] = h
	if h.lapsed && h.resumed {
		delete(j.holds, asker)
		j.announceLocked()
	}
}

func (s *step) heldLocked() bool {
	for _, h := range s.job.holds {
		if s.index >= h.from && !s.failed {
			return true
		}
	}
	return false
}

// A pauser is the stopping agent's side of one job's holds.
type pauser struct {
	*job
	from uint64 // the step at which the job is held

	linesMu sync.Mutex // a leaf
	lines   map[braid.Addr]*line
}

func newPauser(j *job) *pauser { return &pauser{job: j, lines: map[braid.Addr]*line{}} }

// holdAll finds a cut of the jobs and of any that it has to let in, and returns them all.
func (a *agent) holdAll(jobs []*pauser) []*pauser {
	ctx, cancel := context.WithTimeout(context.Background(), a.ending.stay())
	defer cancel()
	stop := func() {}
	expect := sync.OnceFunc(func() { stop = a.expectLatecomers() })
	hasLatecomers := func() bool {
		expect()
		return hasAny(&a.late.waiting)
	}
	for !findCut(ctx, jobs, hasLatecomers) {
		jobs = append(jobs, a.letIn(ctx, jobs)...)
	}
	stop()
	return jobs
}

// findCut returns true once all the jobs are held at steps that have not been seen, or when ctx ends. A step that has been seen
// must end first, and may need steps of other jobs, as a backward pass does. Those are then let go until it has. If that goes round in a circle, steps are split (split.go).
// While a step lasts it keeps asking whether to give way, and then returns false.
func findCut(ctx context.Context, jobs []*pauser, givesWay func() bool) bool {
	for released, tries := jobs, 0; len(released) > 0 && ctx.Err() == nil; tries++ {
		if tries >= splitAfter {
			each(jobs, func(p *pauser) { p.split(ctx) })
			released = jobs
		}
		each(released, func(p *pauser) { p.hold(ctx) })
		released = nil
		for held := slices.Clone(jobs); ctx.Err() == nil; {
			round, endRound := context.WithTimeout(ctx, nestTime)
			each(held, func(p *pauser) { p.poll(round, p.restsLocked) })
			endRound()
			resting := slices.DeleteFunc(slices.Clone(held), func(p *pauser) bool { return !p.poll(round, p.restsLocked) })
			if len(resting) == len(held) {
				break
			}
			if givesWay() {
				return false
			}
			each(resting, func(p *pauser) { p.release(ctx) })
			released = append(released, resting...)
			held = slices.DeleteFunc(held, func(p *pauser) bool { return slices.Contains(resting, p) })
		}
	}
	return true
}

func (p *pauser) isBusy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.restsLocked()
}

func (p *pauser) restsLocked() bool {
	return p.parkedLocked() || (!p.paused && !p.current.splitting && p.current.index >= p.from) || p.hopelessLocked()
}

// hold needs no answers for a job that another agent has paused, and which that one may therefore not give.
func (p *pauser) hold(ctx context.Context) {
	p.setStopping(true)
	ctx, cancel := p.until(ctx, func() bool { return p.parkedLocked() || p.hopelessLocked() })
	defer cancel()
	p.from = p.askToHold(ctx, 0, true)
	p.askToHold(ctx, p.from, true) // which lets the steps before it go on
}

// until returns a context that ends once a condition holds, which it tests with the job locked.
func (p *pauser) until(ctx context.Context, done func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		p.poll(ctx, done)
		cancel()
	}()
	return ctx, cancel
}

func (p *pauser) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longestPatience)
	defer cancel()
	p.askToHold(ctx, math.MaxUint64, false)
	p.setStopping(false)
}

// askToHold returns the latest step from which any host holds. If one cannot be asked, a step may abort.
func (p *pauser) askToHold(ctx context.Context, from uint64, dial bool) uint64 {
	latest := p.holdResults(nil, from)
	for _, heard := range p.askAll(ctx, question{Job: p.spec.Name, Hold: &from}, dial) {
		latest = max(latest, heard.Held)
	}
	return latest
}

// askAll gives the zero answer for a host that cannot be asked.
func (p *pauser) askAll(ctx context.Context, q question, dial bool) map[braid.Addr]answer {
	answers := map[braid.Addr]answer{}
	each(p.others(), func(host braid.Addr) {
		p.linesMu.Lock()
		l := p.lines[host]
		p.linesMu.Unlock()
		var heard answer
		if l != nil && l.ask(ctx, q, &heard) != nil {
			l = nil
		}
		if l == nil && dial {
			l, _ = p.agent.call(ctx, host)
			if l != nil && l.ask(ctx, q, &heard) != nil {
				l = nil
			}
		}
		p.linesMu.Lock()
		defer p.linesMu.Unlock()
		p.lines[host], answers[host] = l, heard
	})
	return answers
}

// each calls do for all the items at once.
func each[T any](items []T, do func(T)) {
	var running sync.WaitGroup
	for _, item := range items {
		running.Go(func() { do(item) })
	}
	running.Wait()
}

package agent

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/braid-net/braid"
)

// This is the part in resume.go of the agent that stops.

const (
	// stepTime is how long it waits for steps that ranks have seen some of. Those that last longer abort.
	stepTime = 2 * time.Minute
	// handoverTime is how much longer it waits for the pause to be decided, and then again for the ranks' streams to end.
	handoverTime = 15 * time.Second
)

// A hold keeps the results of a step, and of all later ones, from the ranks until the job's next pause.
// Operations among other hosts need nothing from the one that stops, and a step cannot be taken back once one has been seen.
type hold struct {
	Pauses uint64 `json:"pauses"` // that there have been
	From   uint64 `json:"from"`
}

// holdResults takes a host's hold, from the first step that it is not too late for, and returns that step.
func (j *job) holdResults(asker braid.Addr, h hold) uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	h.From = max(h.From, j.current.index)
	if j.current.seen && h.From == j.current.index {
		h.From++
	}
	j.holds[asker] = h
	j.announceLocked()
	return h.From
}

func (s *step) heldLocked() bool {
	for _, h := range s.job.holds {
		if h.Pauses == s.job.pauses && s.index >= h.From {
			return true
		}
	}
	return false
}

// handOver readies the ranks that outlast this agent for its successor. The rest are only cut off.
func (a *agent) handOver() {
	a.restarting.Store(true)
	a.mu.Lock()
	jobs := slices.Collect(maps.Values(a.jobs))
	a.mu.Unlock()
	var pausing sync.WaitGroup
	for _, j := range jobs {
		pausing.Go(func() {
			if j.mayPause() && j.pause() {
				j.giveTickets()
			}
		})
	}
	a.await(context.Background(), &pausing, func() string { return "the end of the steps that are under way" })

	// Streams come last, since a step may have waited for a message.
	ctx, cancel := context.WithTimeout(context.Background(), handoverTime)
	defer cancel()
	var moving sync.WaitGroup
	for _, owner := range a.ports.Range {
		if r := owner.(*rank); r.outlasts {
			moving.Go(func() {
				defer context.AfterFunc(ctx, func() { r.conn.Close() })()
				r.notify(nil)
				<-r.ctx.Done()
			})
		}
	}
	moving.Wait()
}

// mayPause is false for a job whose hosts are all at one site, since only sites' labels are compared.
func (j *job) mayPause() bool {
	return j.spec.Outlasts && isClosed(j.joined) && j.joinErr == nil && (len(j.lib.Sites()) > 1 || len(j.others()) == 0)
}

// pause reports whether the job has come to rest, at a step that all this host's ranks have reached.
func (j *job) pause() bool {
	ctx, cancel := context.WithTimeout(j.ctx, stepTime+handoverTime)
	defer cancel()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.stopping = true
	if j.call != nil {
		j.call.Abort(pauseTag + j.self.String()) // it may commit all the same
	}
	var choosing sync.Once
	for ctx.Err() == nil && !j.overLocked() && j.lastWord == "" {
		s := j.current
		closeOnce(s.wanted)
		if j.parked && !slices.ContainsFunc(j.places, func(p place) bool { return p.rank == nil || p.rank.told.Load() != s.index }) {
			return true
		}
		if !j.paused {
			choosing.Do(func() { go j.choosePause(ctx, j.pauses) })
		}
		j.mu.Unlock()
		sleep(ctx, 10*time.Millisecond)
		j.mu.Lock()
	}
	j.log.Warn("could not pause, so the job's ranks will not outlast this agent")
	return false
}

// choosePause finds the first step of which no rank at any host has seen anything, and has it aborted.
func (j *job) choosePause(ctx context.Context, pauses uint64) {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	h := hold{Pauses: pauses}
	h.From = j.askToHold(ctx, h)
	j.askToHold(ctx, h) // which lets the steps before it go on
	j.pauseFrom(h.From)
	<-ctx.Done()
	j.pauseFrom(0)
}

// askToHold returns the latest step from which any host holds.
func (j *job) askToHold(ctx context.Context, h hold) uint64 {
	others := j.others()
	held := make([]uint64, len(others))
	var asking sync.WaitGroup
	for i, host := range others {
		asking.Go(func() {
			heard, _ := j.agent.ask(ctx, host, question{Job: j.spec.Name, Hold: &h}) // without a hold, a step may abort
			held[i] = heard.Held
		})
	}
	own := j.holdResults(j.self, h)
	asking.Wait()
	return slices.Max(append(held, own))
}

func (j *job) pauseFrom(index uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.pauseAt = &index
	j.current.pauseIfDueLocked()
}

func (s *step) pauseIfDueLocked() {
	if at := s.job.pauseAt; at != nil && s.index >= *at && s.lib != nil && s.reason == "" {
		s.lib.Abort(pauseTag + s.job.self.String())
	}
}

// parkIfStopping keeps an agent that stops out of roll calls, so that the job waits for its successor.
func (j *job) parkIfStopping(ctx context.Context) {
	j.mu.Lock()
	j.parked = j.stopping
	parked := j.parked
	j.mu.Unlock()
	if parked {
		<-ctx.Done()
	}
}

// giveTickets has the last word with the job's ranks. They send its successor all that has not been answered.
func (j *job) giveTickets() {
	var ranks []*rank
	j.mu.Lock()
	s := j.current
	for _, p := range j.places {
		ranks = append(ranks, p.rank)
	}
	j.mu.Unlock()
	if slices.Contains(ranks, nil) {
		return
	}
	for _, r := range ranks {
		r.conn.SetWriteDeadline(time.Now().Add(handoverTime))
		r.writing.Lock()
		r.dismissed.Store(true)
		r.writing.Unlock()
	}
	j.mu.Lock()
	t, ended := ticket{Outcomes: s.index, Commits: j.commits, Pauses: j.pauses, Spoilt: s.spoiltLocked()}, j.overLocked()
	j.mu.Unlock()
	for _, r := range ranks {
		if !ended && !r.unheard.Load() {
			r.notify(&t)
		}
	}
}

// notify tells a rank that the agent is being restarted.
func (r *rank) notify(t *ticket) {
	packet, _ := json.Marshal(reply{Restarting: true, Ticket: t})
	r.conn.Write(packet)
}

package agent

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"
)

// This is the part in resume.go of the agent that stops.

// quorumTime is how long a roll call's abort is waited for by a host that has not voted in it. Most sites may be away.
const quorumTime = 3 * time.Second

// handOver readies the ranks that outlast this agent for its successor. The rest are only cut off.
// Giving up would end their run, so it waits for each stage as long as they would.
func (a *agent) handOver() {
	var all []*job
	a.mu.Lock()
	a.restarting.Store(true)
	for _, j := range a.jobs {
		if j.spec.lasts() {
			j.handedOver, all = true, append(all, j)
			j.stopJoining() // which goes on if other hosts may be counting on this one
		}
	}
	a.mu.Unlock()
	var jobs []*pauser
	var pausing sync.WaitGroup
	for _, j := range all {
		<-j.joined
		switch {
		case j.joinErr != nil:
		case j.spec.Outlasts:
			jobs = append(jobs, newPauser(j))
		case j.elastic():
			pausing.Go(func() {
				if j.retire() {
					j.giveTickets()
				}
			})
		}
	}
	pausing.Go(func() {
		jobs = a.holdAll(jobs)
		each(jobs, func(p *pauser) {
			if p.pause() {
				p.giveTickets()
				a.ending.paused.Store(p.lib, nil)
			}
		})
	})
	pausing.Go(func() {
		for end := time.Now().Add(longestPatience); a.joining.Load() > 0 && time.Now().Before(end); { // each has been cut short, and has only to tell its rank
			time.Sleep(10 * time.Millisecond)
		}
	})
	a.await(context.Background(), &pausing, func() string { return "the end of the steps that are under way" })

	// Streams come last, since a step may have waited for a message.
	ctx, cancel := context.WithTimeout(context.Background(), a.ending.stay())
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
	a.await(context.Background(), &moving, func() string { return "the end of the ranks' streams" })
}

// isTooLateFor reports whether the agent began to stop before a job, which is nil if it has yet to be made, could be joined.
func (a *agent) isTooLateFor(spec jobSpec, j *job) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return spec.lasts() && a.restarting.Load() && (j == nil || !j.handedOver || (isClosed(j.joined) && j.joinErr != nil))
}

// deferJoin leaves a join for the agent's successor to answer. A rank that has a ticket already tries that by itself.
func (r *rank) deferJoin(spec jobSpec, told func()) (reply, error) {
	r.agent.ending.noteWaiting(r)
	if spec.Ticket == nil {
		r.conn.SetWriteDeadline(time.Now().Add(leastStay))
		r.notify(nil)
	}
	told()
	<-r.ctx.Done()
	return reply{}, r.ctx.Err()
}

// pause aborts the step at which the job is held. It reports whether the job has come to rest, at a step that all this host's ranks have reached.
func (p *pauser) pause() bool {
	j := p.job
	ctx, cancel := context.WithTimeout(j.ctx, j.agent.ending.stay())
	defer cancel()
	j.setStopping(true)
	j.mu.Lock()
	j.pausing = true
	j.current.pauseIfDueLocked()
	j.mu.Unlock()
	lags := func(p place) bool { return !p.isWelcomed() || p.rank.told.Load() != j.current.index }
	var rests bool
	j.poll(ctx, func() bool {
		rests = j.parkedLocked() && !j.current.owesKeptLocked() && !slices.ContainsFunc(j.places, lags)
		return rests || j.hopelessLocked()
	})
	if !rests {
		j.log.Warn("could not pause, so the job's ranks will not outlast this agent")
	}
	return rests
}

func (j *job) hopelessLocked() bool {
	return j.ctx.Err() != nil || j.overLocked() || j.lastWord.exists() || j.deserted
}

// poll waits for a condition, which it tests with the job locked. It begins each step, so as to see a pause.
func (j *job) poll(ctx context.Context, done func() bool) bool {
	for {
		j.mu.Lock()
		closeOnce(j.current.wanted)
		ok := done()
		j.mu.Unlock()
		if ok || !sleep(ctx, 10*time.Millisecond) {
			return ok
		}
	}
}

func (s *step) pauseIfDueLocked() {
	if s.job.pausing && s.lib != nil && !s.reason.exists() {
		s.job.pauseReason().abort(s.lib)
	}
}

// setStopping keeps this host out of roll calls, so that a job which is paused waits for its successor; or lets it in again.
func (j *job) setStopping(stopping bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case !stopping:
		j.stopping = time.Time{}
	case j.stopping.IsZero():
		j.stopping = time.Now()
		if j.call != nil {
			j.pauseReason().abort(j.call) // if this host has voted, it may commit all the same
		}
	}
	j.announceLocked()
}

// parkedLocked reports whether the job is paused, and cannot go on without this host's successor.
func (j *job) parkedLocked() bool {
	return j.paused && !j.stopping.IsZero() && !j.voted && (j.call == nil || time.Since(j.stopping) > quorumTime)
}

func (j *job) parkWhileStopping(ctx context.Context) {
	for ctx.Err() == nil {
		j.mu.Lock()
		stopping, changed := j.stopping, j.changed
		j.mu.Unlock()
		if stopping.IsZero() {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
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
		r.conn.SetWriteDeadline(time.Now().Add(j.agent.ending.stay()))
		r.writing.Lock()
		r.dismissed.Store(true)
		r.writing.Unlock()
	}
	founding := j.lib.Founding()
	j.mu.Lock()
	if s.spoiltLocked() {
		s.spoilLocked()
	}
	t, ended := ticket{Outcomes: s.index, Commits: j.commits, Abort: s.reason.Detail, Cause: s.reason.Cause, Kept: s.kept, Founding: founding}, j.overLocked() || j.ended
	j.mu.Unlock()
	for _, r := range ranks {
		if !ended && !r.unheard.Load() {
			j.agent.ending.noteWaiting(r)
			if j.elastic() {
				t.Sites = r.sites
			}
			r.notify(&t)
		}
	}
}

// notify tells a rank that the agent is being restarted.
func (r *rank) notify(t *ticket) {
	packet, _ := json.Marshal(reply{Restarting: true, Ticket: t})
	r.conn.Write(packet)
}

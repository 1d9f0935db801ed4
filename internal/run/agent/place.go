package agent

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid"
)

// mostAnnouncements ends the tries of an agent whose aborts keep being given a graver cause, such as a restart.
const mostAnnouncements = 4

// A place is one local rank's part in a job. It outlasts the process that sits in it.
type place struct {
	taken    bool
	rank     *rank         // once it has joined
	clearing chan struct{} // not nil while its rank is gone but a step is still being settled for it
	step     *step         // the first whose outcome the rank has not seen

	owedState bool
}

func (p place) isWelcomed() bool { return p.rank != nil && p.rank.welcomed.Load() }

// take gives a rank its place. It returns a channel instead if the caller should try
// again once that is closed.
func (j *job) take(spec jobSpec, rank int) (retry <-chan struct{}, err error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	spec.founding = j.spec.founding
	same := reflect.DeepEqual(spec, j.spec)
	switch {
	case j.ctx.Err() != nil, j.ended, !same && j.abandonedLocked():
		return j.closed, nil
	case !same:
		return nil, fmt.Errorf("another rank of this host joined job %q with other settings: %+v, not %+v", spec.Name, j.spec, spec)
	case j.places[rank].clearing != nil:
		return j.places[rank].clearing, nil
	case j.places[rank].taken:
		return nil, fmt.Errorf("local rank %d of job %q is taken by another process", rank, spec.Name)
	}
	place := &j.places[rank]
	place.taken = true
	if j.vacancyLocked() < 0 {
		j.lastWord = reason{}
	}
	// Steps that aborted while the place was empty are not the newcomer's concern.
	for isClosed(place.step.decided) && place.step.next != place.step {
		place.step = place.step.next
	}
	if j.vacancyLocked() < 0 && !isClosed(j.full) {
		close(j.full)
	}
	return nil, nil
}

// seat notes who has a place, and how many outcomes it need not be told. It returns the job's commits.
func (j *job) seat(r *rank) uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := &j.places[r.localRank]
	p.rank = r
	r.told.Store(p.step.index)
	if j.spec.Outlasts {
		return j.commits
	}
	return j.lib.Commits()
}

// vacancyLocked returns a place that nobody has taken, or -1.
func (j *job) vacancyLocked() int {
	return slices.IndexFunc(j.places, func(s place) bool { return !s.taken })
}

// lacksRank reports whether some place has no living rank.
func (j *job) lacksRank() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.ContainsFunc(j.places, func(s place) bool { return !s.taken || s.clearing != nil })
}

// abandonedLocked reports whether the job has had ranks and none is alive.
func (j *job) abandonedLocked() bool {
	alive := slices.ContainsFunc(j.places, func(s place) bool { return s.taken && s.clearing == nil })
	return !alive && slices.ContainsFunc(j.places, func(s place) bool { return s.taken })
}

// stepOf returns the step that a rank is in.
func (j *job) stepOf(rank int) *step {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.places[rank].step
}

// advance moves a rank past a step that is decided. Several may have waited for that on the rank's behalf.
func (j *job) advance(rank int, s *step) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.places[rank].step == s {
		j.places[rank].step = s.next
	}
}

// vacate clears a rank away. One that died aborts a step, even between steps,
// so that every site hears of it at once; one that said goodbye aborts only a
// step that is waiting for it, unless it has gone for good. The last rank to go closes the job.
func (j *job) vacate(rank int, died bool) {
	cleared := make(chan struct{})
	defer close(cleared)
	j.mu.Lock()
	j.places[rank].clearing, j.places[rank].rank = cleared, nil
	j.mu.Unlock()

	if isClosed(j.joined) && j.joinErr == nil && j.ctx.Err() == nil { // the ranks of an agent that stops have not gone
		how := "left"
		if died {
			how = "died"
			j.log.Warn("a rank died", "local_rank", rank)
		}
		why := reason{braid.Requested, fmt.Sprintf("%s %s", j.rankName(rank), how)}
		if j.spec.NoRejoin {
			why.Cause = braid.Left
		}
		if j.spec.NoRejoin || died {
			j.leaveWord(why)
		}
		if j.stepOf(rank).hasVoted(rank) {
			if died && slices.Contains(j.lib.Members(), j.self.Site) {
				j.lib.Withdraw() // at once, or other sites would count on a state that has gone
			}
			j.settle(rank)
		}
		if j.elastic() { // the others go on without this site, and abort nothing
			j.abandonCatchUp()
			j.lib.Withdraw()
		}
		if j.spec.NoRejoin {
			j.announceDeparture(rank, why)
			if died && strings.HasSuffix(j.whoHasGone(), " left") {
				j.tellOfDeath(why.Detail)
			}
		} else if s := j.stepOf(rank); died || isClosed(s.wanted) {
			s.abortFor(why)
			j.settle(rank)
		}
	}

	j.mu.Lock()
	defer j.mu.Unlock()
	j.places[rank].taken, j.places[rank].clearing = false, nil
	if !slices.ContainsFunc(j.places, func(s place) bool { return s.taken }) {
		j.cancel()
	}
}

// leaveWord notes what the other sites must be told, should the job close before they can be reached.
func (j *job) leaveWord(why reason) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.lastWord = why
	if j.call != nil {
		why.abort(j.call)
	}
}

// announceDeparture aborts steps until the outcome of one says that a rank has gone for good.
// The first may abort for another reason, which would invite the other sites to try again.
func (j *job) announceDeparture(rank int, why reason) {
	for tries := 0; tries < mostAnnouncements; {
		s := j.stepOf(rank)
		if !isClosed(s.decided) {
			tries++
		}
		s.abortFor(why)
		j.settle(rank)
		if isDeparture(s.outcome) || s.next == s {
			return
		}
	}
}

// tellOfDeath tells each host directly, as far as it can be reached. Only a job's first departure aborts a step,
// and if that was a goodbye, the other ranks may be going on in groups of their own.
func (j *job) tellOfDeath(who string) {
	j.death.Store(&who)
	ctx, cancel := context.WithTimeout(j.ctx, leastStay)
	defer cancel()
	each(j.others(), func(host braid.Addr) { j.agent.askOnce(ctx, host, question{Job: j.spec.Name, Died: who}) })
}

func (j *job) whoHasGone() string {
	if who := j.death.Load(); who != nil {
		return *who
	}
	return whoHasGone(j.lib.LastAbort())
}

// settle waits for the outcome of a departed rank's step. If no rank is left to
// care, it gives up after the job's patience, so that memory is not held for
// as long as a partition lasts. The endpoint then owes the others the job's last word.
func (j *job) settle(rank int) {
	s := j.stepOf(rank)
	patience := time.NewTicker(j.spec.patience())
	defer patience.Stop()
	for {
		select {
		case <-s.decided:
			j.advance(rank, s)
			return
		case <-patience.C:
			j.mu.Lock()
			if j.abandonedLocked() {
				j.cancel()
			}
			j.mu.Unlock()
		}
	}
}

func (j *job) rankName(rank int) string {
	return fmt.Sprintf("local rank %d of %s/%d", rank, j.self.Site, j.self.Host)
}

package agent

import (
	"context"
	"errors"
	"net"

	"github.com/braid-net/braid"
)

// A catchUp gathers the local ranks for the library's Job.CatchUp, which is for the whole host.
type catchUp struct {
	waiting int // ranks; guarded by job.mu
	ctx     context.Context
	cancel  context.CancelFunc // a rank has gone, and its state with it

	done   chan struct{} // closed once the rest is set
	states map[int][]byte
	err    error
}

func (j *job) elastic() bool { return j.spec.MinSites > 0 }

// withdraw gives up the site's place, because a rank has lost its state.
func (j *job) withdraw(rank int) {
	if !j.lib.Behind() { // or else it would drop the state that the ranks have left in reserve
		j.lib.Withdraw()
	}
	if s := j.stepOf(rank); isClosed(s.wanted) {
		s.abort(j.rankName(rank) + " is catching up") // this only stops the wait for its vote
	}
}

// noteEnd keeps new ranks out of an elastic job that is over. They wait for its last rank to go.
func (j *job) noteEnd() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.ended = j.elastic()
}

// isOver reports whether an elastic job has ended, and its ranks may join the next of its name.
func (j *job) isOver() bool {
	err := j.lib.Err()
	over := j.elastic() && err != nil && !errors.Is(err, braid.ErrReplaced)
	if over {
		j.noteEnd()
	}
	return over
}

// abandonCatchUp makes the ranks that are catching up begin again.
func (j *job) abandonCatchUp() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.catchUp != nil {
		j.catchUp.cancel()
		j.catchUp = nil
	}
}

// awaitCatchUp counts one more rank in, and reports whether it is the last.
func (j *job) awaitCatchUp() (c *catchUp, last bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.catchUp == nil {
		j.catchUp = &catchUp{done: make(chan struct{})}
		j.catchUp.ctx, j.catchUp.cancel = context.WithCancel(j.ctx)
	}
	j.catchUp.waiting++
	return j.catchUp, j.catchUp.waiting == len(j.places)
}

// runCatchUp fetches every rank's state, and puts them all in the same step.
func (j *job) runCatchUp(ctx context.Context, c *catchUp) {
	defer close(c.done)
	for rank := range j.places {
		// Steps that some ranks entered before they knew are not the others' concern.
		for s := j.stepOf(rank); isClosed(s.wanted); s = j.stepOf(rank) {
			s.abort(j.rankName(rank) + " is catching up")
			select {
			case <-s.decided:
			case <-ctx.Done():
				c.err = braid.ErrExcluded
				return
			}
			if s.next == s { // the job has ended
				c.err = s.outcome
				return
			}
			j.advance(rank, s)
		}
	}
	j.mu.Lock()
	j.oweStatesLocked(true)
	j.mu.Unlock()
	c.states, c.err = j.lib.CatchUp(ctx)
	if errors.Is(c.err, net.ErrClosed) && !errors.Is(c.err, braid.ErrReplaced) && j.agent.restarting.Load() {
		c.err = braid.ErrExcluded // so that the ranks ask the next agent
	} else if c.err != nil && ctx.Err() == nil {
		j.noteEnd()
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.oweStatesLocked(c.err == nil && ctx.Err() == nil)
	if ctx.Err() != nil {
		j.lib.Withdraw()
		c.err = braid.ErrExcluded
	} else {
		j.catchUp = nil
	}
}

// catchUp waits for the rank's state, and keeps it for takeState.
func (r *rank) catchUp() (reply, error) {
	j := r.job
	if !j.elastic() {
		return reply{}, errors.New("only an elastic job catches up: join with min_sites")
	}
	j.withdraw(r.localRank)
	c, last := j.awaitCatchUp()
	if last {
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		defer context.AfterFunc(r.ctx, cancel)()
		j.runCatchUp(ctx, c)
	}
	select {
	case <-c.done:
	case <-c.ctx.Done():
		return reply{}, braid.ErrExcluded
	case <-r.ctx.Done():
		return reply{}, r.ctx.Err()
	}
	r.state = joinParts(c.states, j.groups[r.localRank])
	return reply{Commits: j.lib.Commits(), Members: j.lib.Members(), Length: len(r.state)}, c.err
}

// watch has the step's operations answered as they end. Otherwise an elastic job answers them with the
// step's outcome, since a result that a rank has seen cannot be replaced when the members change.
func (s *step) watch() {
	s.job.mu.Lock()
	defer s.job.mu.Unlock()
	closeOnce(s.watched)
	if s.lib != nil {
		s.lib.Watch()
	}
}

// followWatch does the same when a rank on another host of the site waits, since it needs the shards that arrive here.
func (s *step) followWatch(lib *braid.Step) {
	if lib.AwaitWatch(s.patient) {
		s.watch()
	}
}

// waitQuietly is rank.wait for an elastic job.
func (r *rank) waitQuietly(s *step, o *operation) error {
	select {
	case <-s.watched:
	case <-s.doubted:
	case <-s.decided:
	case <-r.ctx.Done():
	}
	if o == nil {
		return errStepFailed
	}
	select {
	case <-o.started:
	case <-s.doubted:
	case <-r.ctx.Done():
	}
	if !isClosed(o.started) || o.op == nil || !r.outlives(o.op.Done()) {
		return errStepFailed
	}
	if err := o.op.Wait(s.patient); err != nil {
		s.abort(err.Error())
		return errStepFailed
	}
	return nil
}

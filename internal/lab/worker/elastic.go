package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// admission is how a host's time outside an elastic job ended.
type admission struct {
	step  *braid.Step // its first as a member, begun
	wrong []string    // what it fetched that was not what the members had
	err   error
}

// standBy has the host catch up, whatever the lab is doing meanwhile. doubted, which
// may be nil, is a step that the host never learnt the outcome of.
func (t *trainer) standBy(doubted *braid.Step) {
	t.catchUp(func(*admission) {
		if doubted != nil {
			_ = doubted.Resolve(t.life) // the lab has moved on, so nothing is applied
		}
	}, doubted != nil)
}

// catchUp does so once first has returned. stale means that the state must be fetched.
func (t *trainer) catchUp(first func(*admission), stale bool) {
	admitted := make(chan admission, 1)
	t.admitted = admitted
	go func() {
		var a admission
		for first(&a); a.step == nil && a.err == nil; stale = false {
			a.err = t.advance(&a, stale)
		}
		admitted <- a
	}()
}

// advance takes one stage of catching up: the state, or a step that was missed.
func (t *trainer) advance(a *admission, stale bool) error {
	if stale || t.job.Behind() {
		return t.fetchState(a)
	}
	commits := t.job.Commits()
	step, err := t.job.Begin(t.life)
	switch {
	case err != nil:
	case step.Replayed():
		err = t.replay(a, step, int(commits))
	default:
		t.log.Info("a member again", "commits", commits)
		a.step = step
	}
	if errors.Is(err, braid.ErrExcluded) {
		return nil
	}
	return err
}

func (t *trainer) fetchState(a *admission) error {
	began := time.Now()
	states, err := t.job.CatchUp(t.life)
	if err != nil {
		return err
	}
	commits := t.job.Commits()
	t.log.Info("fetched the state", "commits", commits, "took", time.Since(began))
	for _, s := range t.shards {
		if !bytes.Equal(states[s.ring], t.state(commits, s.ring)) {
			a.wrong = append(a.wrong, fmt.Sprintf("shard %d: the state after %d steps is wrong", s.ring, commits))
		}
	}
	return nil
}

func (t *trainer) replay(a *admission, step *braid.Step, number int) error {
	results := make([][]byte, len(t.shards))
	for i, s := range t.shards {
		results[i] = make([]byte, len(s.src))
		step.AllReduce(t.life, s.group, results[i], s.src, t.dtype, braid.Sum)
	}
	if err := step.Commit(t.life); err != nil {
		return err
	}
	t.checkReplay(a, step, number, func(i int) []byte { return results[i] })
	return nil
}

func (t *trainer) checkReplay(a *admission, step *braid.Step, number int, result func(shard int) []byte) {
	t.log.Info("replayed a step", "step", number)
	gradients := t.gradientsOf(number).Among(t.ranksOf(step.Members()))
	for i, s := range t.shards {
		if err := gradients.Check(result(i), s.ring, 0, 1); err != nil {
			a.wrong = append(a.wrong, fmt.Sprintf("replaying step %d: %v", number, err))
		}
	}
}

func (t *trainer) ranksOf(sites []string) (ranks []int) {
	for _, site := range sites {
		ranks = append(ranks, slices.Index(t.job.Sites(), site))
	}
	return ranks
}

// state makes a shard of the model and the optimizer, as they are after so many steps.
func (t *trainer) state(commits uint64, ring int) []byte {
	state := make([]byte, t.stateSize)
	gradient.NewStep(t.format, gradient.Floats, 1, ^t.seed, int(commits)).Fill(state, ring, 0)
	return state
}

// shareState hands the state to any site that is waiting for it.
func (t *trainer) shareState() {
	for _, s := range t.shards {
		if s.group.StateWanted() {
			s.group.ShareStateAfter(t.job.Commits(), t.state(t.job.Commits(), s.ring))
		}
	}
}

// awaitAdmission waits until the host is a member again, or ctx ends.
func (t *trainer) awaitAdmission(ctx context.Context) error {
	select {
	case a := <-t.admitted:
		t.admitted, t.open, t.wrong = nil, a.step, append(t.wrong, a.wrong...)
		return a.err
	case <-ctx.Done():
		return nil
	}
}

package bench

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/proto/drive"
	"github.com/braid-net/braid/internal/run/bench/gradient"
)

// state makes a group's shard of the state, as it is after the job's commits so far.
func (r *runner) state(group int) []byte {
	if group >= r.Rings {
		return nil
	}
	state := make([]byte, r.StateBytes/int64(r.Rings)/8*8)
	gradient.NewStream(1, int(r.job.Commits()), group).Fill(state)
	return state
}

func (r *runner) shareState() {
	for n, group := range r.groups {
		if group.StateWanted() {
			group.ShareStateAfter(r.job.Commits(), r.state(n))
		}
	}
}

// catchUp fetches the state, and counts each shard that is not exact as wrong.
func (r *runner) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	r.log.Warn("this site is not a member, and is catching up")
	began := time.Now()
	states, err := r.job.CatchUp(ctx)
	if err != nil {
		return err
	}
	r.log.Info("fetched the state", "took", time.Since(began))
	for n, state := range states {
		if !bytes.Equal(state, r.state(n)) {
			r.wrong++
		}
	}
	r.replaying = true
	return nil
}

// restUntil sleeps, unless the others are ahead.
func (r *runner) restUntil(ctx context.Context, t time.Time) error {
	if r.replaying {
		return nil
	}
	return drive.Sleep(ctx, time.Until(t))
}

func (r *runner) ranksOf(sites []string) (ranks []int) {
	for _, site := range sites {
		ranks = append(ranks, slices.Index(r.job.Sites(), site))
	}
	return ranks
}

package braid

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/braid-net/braid/internal/host/deal"
)

// MaxDealt is the most that [JobConfig.Dealt] may be.
const MaxDealt = deal.MaxGroups

func (cfg *JobConfig) checkDealt() error {
	switch {
	case cfg.Dealt < 0 || cfg.Dealt > MaxDealt:
		return fmt.Errorf("the job cannot have %d dealt groups; give from 0 to %d", cfg.Dealt, MaxDealt)
	case cfg.FirstDealt < 0 || cfg.FirstDealt > math.MaxInt32-cfg.Dealt:
		return fmt.Errorf("FirstDealt is %d, which is out of range", cfg.FirstDealt)
	case cfg.Dealt == 0 && cfg.FirstDealt > 0:
		return errors.New("FirstDealt needs Dealt, which says how many groups are")
	case cfg.Dealt > 0 && cfg.MinSites > 0:
		return errors.New("an elastic job's groups stay where its state is; leave Dealt out")
	}
	return nil
}

// Dealt returns the numbers of the dealt groups that are this host's in the step, in ascending order. See [JobConfig.Dealt].
func (s *Step) Dealt() []int {
	s.job.endpoint.driver.Lock()
	defer s.job.endpoint.driver.Unlock()
	return numbersOf(s.core.Dealt())
}

// HostOf returns this site's host that has group n in the step. It is for a caller that must first send that host the group's input.
func (s *Step) HostOf(n int) int {
	s.job.endpoint.driver.Lock()
	defer s.job.endpoint.driver.Unlock()
	return int(s.core.Member(uint32(n), s.job.core.Rank()).ID)
}

// NextDealt returns what [Step.Dealt] is likely to in the next step, so that a caller can get ready. It is meant for
// between steps, and never blocks. It is wrong if a host restarts meanwhile, or if news of a move is later than the last commit's.
func (j *Job) NextDealt() []int {
	j.endpoint.driver.Lock()
	defer j.endpoint.driver.Unlock()
	return numbersOf(j.core.Dealt())
}

// LastDealt returns what [Step.Dealt] did in the last step that committed. It is for a host that has
// restarted, and would [Job.Fetch] those groups' results. If no peer remembers, the error is [ErrNoResult].
func (j *Job) LastDealt(ctx context.Context) ([]int, error) {
	var own []uint32
	var failure error
	err := j.await(ctx, func(now time.Time) (done bool) {
		own, done, failure = j.core.Recall(now)
		return done
	})
	if err := errors.Join(err, failure); err != nil {
		return nil, fmt.Errorf("find where the groups of job %q were: %w", j.name, err)
	}
	return numbersOf(own), nil
}

// Pin brings this site's dealt groups back to their listed hosts with the next step that it votes in, if that commits, and keeps them there
// until a host restarts. It is for getting ready for that restart. Call it at every host.
func (j *Job) Pin() { j.endpoint.driver.Do(func(time.Time) { j.core.Pin() }) }

func numbersOf(groups []uint32) []int {
	numbers := make([]int, len(groups))
	for i, group := range groups {
		numbers[i] = int(group)
	}
	return numbers
}

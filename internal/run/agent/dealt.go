package agent

import (
	"errors"
	"slices"

	"github.com/braid-net/braid"
)

// A job that asks for it has a dealt group beside each rank's own, for sums that any rank of a site could carry. Before a rank uses
// any in a step, it asks where they are.
//
// A step that is taken back runs again with every group at its listed host (resume.go), and so does the rest of one that is split (split.go).
// So news that groups have moved counts as a result: it is held back like one, and a step in which a rank has had it is neither taken back nor split.

// mostFirstDealt keeps their numbers short.
const mostFirstDealt = 1 << 20

// dealtGroups returns the first's number, and how many there are. Each begins at the host of the rank that has its place. It is 0, 0 if there can be none.
func (s jobSpec) dealtGroups() (first, count int) {
	first = 1
	for _, hosts := range s.Members {
		step := first
		for len(hosts) > 0 && first%len(hosts) != 0 && first <= mostFirstDealt {
			first += step
		}
		count = max(count, len(hosts))
	}
	if !s.Dealt || !s.Outlasts || count == 0 || count > braid.MaxDealt || first > mostFirstDealt {
		return 0, 0
	}
	return first, count
}

// tellDeal answers with the host of each of this site's dealt groups in the rank's step, or with none if they are as listed.
func (r *rank) tellDeal(req request) {
	s := r.job.stepOf(r.localRank)
	s.enter()
	r.operations.Add(1)
	r.background.Go(func() {
		defer r.operations.Done()
		hosts, err := r.awaitDeal(s)
		r.send(req.ID, reply{Hosts: hosts}, err)
	})
}

func (r *rank) awaitDeal(s *step) (hosts []int, err error) {
	j := s.job
	for {
		j.mu.Lock()
		hosts, told := s.showDealLocked()
		failed, changed := s.failed, j.changed
		j.mu.Unlock()
		if told {
			return hosts, nil
		}
		if failed {
			return nil, errStepFailed
		}
		select {
		case <-changed:
		case <-s.gathered:
			return nil, errStepFailed
		case <-r.ctx.Done():
			return nil, errStepFailed
		}
	}
}

// showDealLocked reports whether a rank may be told where the groups are, and if so notes that it has been.
func (s *step) showDealLocked() (hosts []int, told bool) {
	j := s.job
	if s.lib == nil {
		return nil, false
	}
	// Hosts that begin a step after it has aborted need not agree on its deal.
	if last, ok := errors.AsType[*braid.AbortedError](j.lib.LastAbort()); ok && last.Step >= s.lib.Number() {
		return nil, false
	}
	first, count := j.spec.dealtGroups()
	listed := make([]int, count)
	for i := range count {
		hosts, listed[i] = append(hosts, s.lib.HostOf(first+i)), s.lib.HostOf(i)
	}
	switch {
	case slices.Equal(hosts, listed):
		return nil, true
	case s.frozen || s.heldLocked():
		return nil, false
	}
	s.seen, s.moved = true, true
	return hosts, true
}

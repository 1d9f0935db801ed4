package braid

import (
	"errors"
	"testing"
	"time"
)

// With one relay at each site, the survivor has asked the restarted one's earlier life for notes.
func TestASurvivorThatHasVotedReadsTheNotesOfARelayThatRestartedLongAgo(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *stage, minSites int) {
		cfg := elasticAt("abc", minSites)
		jobs, groups := s.joinAll(cfg, s.boot(0, 0), s.boot(1, 0), s.boot(2, 0))
		for n := range 20 {
			if n == 3 {
				s.stopRelays(1)()
			}
			steps := s.beginAll(jobs, groups)
			together(3, func(i int) { s.succeeds(steps[i].Commit(s.within(time.Minute))) })
			time.Sleep(time.Second)
		}
		steps := s.beginAll(jobs, groups)
		steps[2].Seal()
		time.Sleep(time.Second)
		for _, a := range s.actors[:2] {
			a.kill()
			s.train(a.core.Self().Site, 0, cfg)
		}
		if _, aborted := errors.AsType[*AbortedError](steps[2].Resolve(s.within(time.Minute))); !aborted || jobs[2].Err() != nil {
			s.Error(jobs[2].Err())
		}
	})
}

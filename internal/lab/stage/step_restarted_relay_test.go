package stage

import (
	"errors"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

// With one relay at each site, the survivor has asked the restarted one's earlier life for notes.
func TestASurvivorThatHasVotedReadsTheNotesOfARelayThatRestartedLongAgo(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *Stage, minSites int) {
		cfg := elasticAt("abc", minSites)
		jobs, groups := s.JoinAll(cfg, s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0))
		for n := range 20 {
			if n == 3 {
				s.stopRelays(1)()
			}
			steps := s.beginAll(jobs, groups)
			Together(3, func(i int) { s.Succeeds(steps[i].Commit(s.Within(time.Minute))) })
			time.Sleep(time.Second)
		}
		steps := s.beginAll(jobs, groups)
		steps[2].Seal()
		time.Sleep(time.Second)
		for _, a := range s.actors[:2] {
			a.Kill()
			s.train(a.Core.Self().Site, 0, cfg)
		}
		if _, aborted := errors.AsType[*braid.AbortedError](steps[2].Resolve(s.Within(time.Minute))); !aborted || jobs[2].Err() != nil {
			s.Error(jobs[2].Err())
		}
	})
}

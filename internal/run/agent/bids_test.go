package agent

import (
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/stage"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// The job's own messages, and so its refusals, may pass long before a stream does.
func TestUnequalSitesJoinThoughTheirBidsAreLate(t *testing.T) {
	stage.Perform(t, 2, 2, func(s *stage.Stage) {
		ownRanks, hosts := [][]int{{0, 1}, {0, 0, 1, 1}}, map[string][]int{"a": {0, 1}, "b": {0, 1}}
		stage.Together(4, func(i int) {
			site := i / 2
			e := s.Boot(mesh.Site(site), i%2).Endpoint
			j := newJob(s.Within(time.Minute), jobSpec{Name: "job", MinSites: 2, Teams: 1, OwnRanks: ownRanks[site], LocalSize: 1 + site}, e.Addr(), quiet)
			j.agent = &agent{ctx: j.ctx, log: quiet, endpoint: e, jobs: map[string]*job{"job": j}}
			questions := must(e.Listen(askPort))
			time.AfterFunc(5*time.Second, func() { _ = j.agent.answerQuestions(questions) })
			if err := j.joinDealt(j.ctx, e, braid.JobConfig{Name: "job", MinSites: 2, Hosts: hosts}); err != nil {
				s.Errorf("%v: %v", e.Addr(), err)
			}
		})
	})
}

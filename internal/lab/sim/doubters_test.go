package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// In each of these, some part of the state is only at a host that has voted through a first host that has gone.

func (s *script) untilVoted(j *elasticJob, m *machine) {
	s.t.Helper()
	t := j.trainers[m]
	s.until("the host has voted", func() bool { return t.attempt != nil && t.attempt.step.Sealed() })
}

func TestAJobIsRevivedFromAHostThatHasVotedWhoseFirstHostStaysAway(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(2, 2, 2))
	j := s.trainElastic(1, 1<<20, 10*time.Second)
	s.wait(time.Second)
	s.leaveOut(j, s.hostAt[1][1])
	s.kill(s.hostAt[0][0])
	s.untilVoted(j, s.hostAt[0][1])
	s.wait(time.Second)
	s.pause(s.hostAt[0][1])
	s.start(s.hostAt[0][0])
	s.wait(500 * time.Millisecond)
	s.kill(s.hostAt[0][0])
	s.resume(s.hostAt[0][1])
	s.commitsAmong(j, mesh.SetOf(1))
	s.start(s.hostAt[0][0])
	s.outlives(j)
}

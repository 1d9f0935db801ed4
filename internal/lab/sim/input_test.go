package sim

import (
	"testing"
	"time"
)

// The members compute for so long that the third site restarts twice within one step.
func TestASiteThatIsAdmittedAgainGivesItsNewInput(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 1, 1))
	j := s.trainElastic(2, 1000, 20*time.Second)
	host := s.hostAt[2][0]
	var steps [2]uint64
	for i := range steps {
		s.kill(host)
		s.start(host)
		s.until("it begins a step as a member", func() bool {
			a := j.trainers[host].attempt
			return a != nil && !a.step.Replayed()
		})
		steps[i] = j.trainers[host].attempt.step.Number()
	}
	s.expect(steps[0] == steps[1], "it was admitted to steps %v", steps)
	s.commitsAmong(j, s.everySite())
}

package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// leaveOneHolder leaves the only copy of the second part at a host of site 1, which has just met some trouble.
func leaveOneHolder(t *testing.T, trouble func(s *script, holder *machine)) (*script, *elasticJob, *machine) {
	s := begin(t, cluster(2, 1, 2))
	j, holder := s.trainElastic(2, 1000, time.Second), s.hostAt[1][1]
	s.kill(s.hostAt[1][0])
	s.start(s.hostAt[1][0])
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(1) })
	trouble(s, holder)
	s.kill(s.hostAt[0][1])
	s.start(s.hostAt[0][1])
	s.wait(70 * time.Second)
	return s, j, holder
}

func TestAJobWaitsForTheOnlyHolderWhileThatIsPaused(t *testing.T) {
	t.Parallel()
	s, j, holder := leaveOneHolder(t, (*script).pause)
	s.resume(holder)
	s.commitsAmong(j, s.everySite())
	s.outlives(j)
}

func TestAJobWaitsForTheOnlyHolderWhileItsSiteIsCutOff(t *testing.T) {
	t.Parallel()
	s, j, _ := leaveOneHolder(t, func(s *script, _ *machine) { s.partition(mesh.SetOf(1), true) })
	s.partition(mesh.SetOf(1), false)
	s.commitsAmong(j, s.everySite())
	s.outlives(j)
}

func TestAJobIsLostOnceARelayHasSeenTheOnlyHolderEnd(t *testing.T) {
	t.Parallel()
	s, j, _ := leaveOneHolder(t, func(s *script, holder *machine) {
		ended, witness := mesh.Ended{Host: 1, Process: holder.process.host.core.Process()}, s.relayAt[1][0].process
		s.kill(holder)
		witness.relay.core.HostEnded(witness.now(), ended)
	})
	s.expect(j.tally.Lost > 0, "the members still wait")
}

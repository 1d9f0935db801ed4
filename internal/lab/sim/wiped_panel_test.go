package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/known"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestASoleMemberOutlivesTheDisksOfEveryRelay(t *testing.T) {
	known.Issue(t, "sole-member-loses-every-disk", "the job was lost with no cause")
	s := begin(t, cluster(2, 1, 1))
	j := s.trainElastic(1, 1000, time.Second)
	s.restartAll(s.hostAt[1][0])
	s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(1) })
	s.kill(s.hostAt[1][0])
	s.commitsAmong(j, mesh.SetOf(0))
	s.wait(10 * time.Second)
	for _, relays := range s.relayAt {
		s.kill(relays[0])
		s.disks.emptyDisk(relays[0])
	}
	s.wait(2 * time.Second)
	for _, relays := range s.relayAt {
		s.start(relays[0])
	}
	s.start(s.hostAt[1][0])
	s.outlives(j)
}

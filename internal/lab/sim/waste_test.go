package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// crossings returns how many copies of an object cross links for each site that gets it: those of the object's own bytes,
// however often they are sent or repaired, and those of all bytes.
func crossings(t *testing.T, hostsEach int) (own, all float64) {
	const size, sites = 24e6, 4
	s := begin(t, cluster(sites, 1, hostsEach))
	s.wait(2 * time.Second)
	origin := s.hostAt[0][0]
	took, copies := s.send(origin, size, s.others(origin, hostsEach))
	t.Logf("%.2f s, and %.2f copies, by purpose", took, copies)
	for _, n := range copies {
		all += n
	}
	return (copies[mesh.First] + copies[mesh.Resent] + copies[mesh.Parity] + copies[mesh.Repair]) / (sites - 1), all / (sites - 1)
}

func TestLittleOfAnObjectIsSentAgain(t *testing.T) {
	t.Parallel()
	for hostsEach := 1; hostsEach <= 2; hostsEach++ {
		if own, all := crossings(t, hostsEach); own >= 1.1 || (hostsEach == 1 && all >= 1.15) {
			t.Errorf("%d hosts a site cost %.3f copies, and %.3f in all", hostsEach, own, all)
		}
	}
}

func TestASecondReceiverAtEachSiteCostsFewBytes(t *testing.T) {
	t.Parallel()
	if _, all := crossings(t, 2); all >= 1.15 {
		t.Errorf("each site cost %.3f copies in all", all)
	}
}

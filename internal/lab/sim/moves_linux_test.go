package sim

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/lab/scenario"
)

func TestASlowHostIsDealtLessUntilItRecovers(t *testing.T) {
	const size, groups, rate = 8 << 20, 16, 1e6
	for _, sites := range []int{2, 3} {
		s := begin(t, flawless(sites, 2, 2, 10e6))
		job := s.joinDealt(groups)
		step := func() time.Duration {
			s.wait(time.Second)
			return job.step(size, groups, 0)
		}
		step()
		s.expect(job.moved() == 0, "%d sites: %d groups moved, with no slow host", sites, job.moved())
		slow := s.hostAt[1][1]
		s.sicken(slow, scenario.Illness{Mbps: rate / bytesPerMbit})
		step()
		took, pinned := step(), seconds(size/2/rate)
		s.expect(took < pinned/2, "%d sites: the second slow step took %v, where pinned groups need %v", sites, took, pinned)
		s.cure(slow)
		for tries := 0; job.moved() > 0; tries++ {
			s.expect(tries < 20, "%d sites: %d groups have not come home", sites, job.moved())
			step()
		}
	}
}

package braid

import (
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Only another site's relay has it, behind many that count as many commits.
func TestAHostInDoubtFindsAWillThatNoRowShowsAnyMore(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *stage, minSites int) {
		hosts := []*actor{s.boot(0, 0), s.boot(1, 0), s.boot(2, 0)}
		jobs, _ := s.joinAll(JobConfig{MinSites: minSites, Patience: time.Hour}, hosts...)
		step, _ := jobs[2].Begin(s.Context())
		voteThenLoseTouch(s, jobs, apart(hostOf(2, 0)), step.Seal)
		together(2, func(i int) { jobs[i].Close() })
		var wills []mesh.Will
		hosts[0].driver.Do(func(now time.Time) { wills = hosts[0].core.Collectives.Wills(now) })
		hosts[0].kill()
		s.drop(nil)
		hosts[1].kill()
		for seal := range uint64(3 * panel.MostWills) {
			wills = append(wills, mesh.Will{Seal: 1 + seal, Commits: seal % 2})
		}
		for _, will := range wills {
			s.eachRelay(1, nil, func(r *stagedRelay) { r.desk.ArchiveWill(will) })
		}
		s.until("it is told", func() bool {
			hosts[2].driver.Do(func(time.Time) {
				for site := range 3 {
					row := &hosts[2].core.Access.Table[site]
					row.Age, row.Relays, row.Wills = 0, []uint8{0}, wills[len(wills)-1:]
				}
			})
			return step.Resolve(s.within(100*time.Millisecond)) == nil
		})
	})
}

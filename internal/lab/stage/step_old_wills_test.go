package stage

import (
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
)

// Only another site's relay has it, behind many that count as many commits.
func TestAHostInDoubtFindsAWillThatNoRowShowsAnyMore(t *testing.T) {
	t.Parallel()
	eachKind(t, 3, func(s *Stage, minSites int) {
		hosts := []*Actor{s.Boot(0, 0), s.Boot(1, 0), s.Boot(2, 0)}
		jobs, _ := s.JoinAll(braid.JobConfig{MinSites: minSites, Patience: time.Hour}, hosts...)
		step, _ := jobs[2].Begin(s.Context())
		voteThenLoseTouch(s, jobs, apart(hostOf(2, 0)), step.Seal)
		Together(2, func(i int) { jobs[i].Close() })
		var wills []mesh.Will
		hosts[0].Driver.Do(func(now time.Time) { wills = hosts[0].Core.Collectives.Wills(now) })
		hosts[0].Kill()
		s.Drop(nil)
		hosts[1].Kill()
		for seal := range uint64(3 * panel.MostWills) {
			wills = append(wills, mesh.Will{Seal: 1 + seal, Commits: seal % 2})
		}
		for _, will := range wills {
			s.eachRelay(1, nil, func(r *stagedRelay) { r.desk.ArchiveWill(will) })
		}
		s.Until("it is told", func() bool {
			hosts[2].Driver.Do(func(time.Time) {
				for site := range 3 {
					row := &hosts[2].Core.Access.Table[site]
					row.Age, row.Relays, row.Wills = 0, []uint8{0}, wills[len(wills)-1:]
				}
			})
			return step.Resolve(s.Within(100*time.Millisecond)) == nil
		})
	})
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/panel"
	"github.com/braid-net/braid/internal/proto/wire"
)

func TestAJobOutlivesItsLastFirstHostAsItsNextViewIsAccepted(t *testing.T) {
	t.Parallel()
	s := begin(t, cluster(3, 2, 2))
	j := s.trainElastic(1, 1000, 20*time.Second)
	s.wait(time.Second)
	s.leaveOut(j, s.hostAt[2][1])
	s.pause(s.hostAt[2][1]) // or its site would be back at once
	s.wait(time.Second)
	s.restartAll(s.hostAt[0][0])
	s.until("a view of one member is accepted", func() bool {
		return slices.ContainsFunc(s.disks.viewsOnDisks(j.configFor(s.hostAt[1][0])), func(v panel.View) bool { return v.Sites() == mesh.SetOf(1) })
	})
	s.restartAll(s.hostAt[1][0])
	s.resume(s.hostAt[2][1])
	s.outlives(j)
}

// Their hosts' packets to each other are damaged, but their questions reach every relay.
func TestTwoSitesThatCannotHearEachOtherReviveAJobOnce(t *testing.T) {
	t.Parallel()
	for first := range 2 {
		for _, lead := range []time.Duration{0, 30 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(first, " by ", lead), func(t *testing.T) {
				s := begin(t, cluster(2, 2, 2))
				j := s.trainElastic(2, 1000, time.Second)
				s.restartAll(s.hostAt[1][1])
				s.until("its site is left out", func() bool { return !j.trainers[s.hostAt[0][0]].elastic.Members().Has(1) })
				s.restartAll(s.hostAt[0][0])
				s.until("both sites have the state", func() bool { return j.tally.Fetches == 4 })
				s.tampered = true
				s.hooks.toHost = func(p *process, f *wire.Frame) {
					if f.Kind() == wire.KindPacket && f.Source().Site != p.site {
						f.B[len(f.B)-1]++
					}
				}
				s.wait(100 * time.Millisecond)
				s.pause(s.hostAt[0][0])
				s.pause(s.hostAt[1][0])
				s.wait(1100 * time.Millisecond) // each then finds that its turn has come
				s.resume(s.hostAt[first][0])
				s.wait(lead)
				s.resume(s.hostAt[1-first][0])
				s.wait(2 * time.Second)
				s.hooks.toHost = nil
				s.outlives(j)
			})
		}
	}
}

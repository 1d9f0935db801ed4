package stage

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// No step ends while a job is revived, so nothing but the refusal itself can make a host fetch again.
func TestAFetchThatIsRefusedAmidARevivalIsTriedAgain(t *testing.T) {
	t.Parallel()
	for after := 1050 * time.Millisecond; after <= 1250*time.Millisecond; after += 25 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			Perform(t, 2, 2, func(s *Stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := braid.JobConfig{Name: "run", MinSites: 2, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				s.goOn(a0, b0)
				s.goOn(a1, b1)
				b1.Kill()
				idle := s.Boot(1, 1) // it shows that b1 has restarted, and fetches nothing
				go idle.Join(s.Context(), cfg)
				time.Sleep(4 * time.Second)
				a0.Kill()
				idle.Kill()
				b1, a0 = s.train(1, 1, cfg), s.train(0, 0, cfg)
				s.Until("a has caught up", func() bool { return len(a0.past()) > 0 }, a0)
				time.Sleep(after)
				plug := b0.unplug()
				a1.Kill()
				a1 = s.train(0, 1, cfg)
				time.Sleep(time.Second)
				plug()
				s.goOn(a0, b0)
				s.goOn(a1, b1)
			})
		})
	}
}

package stage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

func TestAJobOutlivesAFirstHostThatRestartsAsItsSiteIsSeated(t *testing.T) {
	t.Parallel()
	for after := 40 * time.Millisecond; after <= 100*time.Millisecond; after += 20 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			Perform(t, 2, 2, func(s *Stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := braid.JobConfig{Name: "run", MinSites: 2, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				s.goOn(a0, b0)
				b1.Kill()
				b1 = s.train(1, 1, cfg)
				s.Until("b has caught up", func() bool { return len(b1.past()) > 0 }, b1)
				time.Sleep(after)
				a1.Kill()
				b0.Kill()
				a1, b0 = s.train(0, 1, cfg), s.train(1, 0, cfg)
				time.Sleep(10 * time.Second)
				if err := a0.err(); err != nil {
					s.Fatal(err)
				}
				s.goOn(a0, b0)
				s.goOn(a1, b1)
			})
		})
	}
}

// a has committed alone, so b keeps no reserve. b's word that it has the state again is on its way.
func TestAJobOutlivesALastMemberThatLosesAHostAsAnotherSiteCatchesUp(t *testing.T) {
	t.Parallel()
	Perform(t, 2, 2, func(s *Stage) {
		s.far, s.reserves = mesh.SetOf(1), true
		cfg := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
		a0, a1, b0, b1 := s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
		s.goOn(a0, b0)
		b1.Kill()
		b1 = s.train(1, 1, cfg)
		for end := time.Now().Add(time.Minute); len(b1.past()) == 0 && time.Now().Before(end); {
			time.Sleep(10 * time.Millisecond)
		}
		a1.Kill()
		a1 = s.train(0, 1, cfg)
		time.Sleep(10 * time.Second)
		if err := b0.err(); err != nil && slices.Equal(b0.past(), a0.past()) && len(b1.past()) == len(a0.past()) {
			s.Fatalf("b has every commit, and is told %v", err)
		}
		s.goOn(a0, b0)
		s.goOn(a1, b1)
	})
}

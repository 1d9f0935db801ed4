package stage

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/proto/mesh"
)

// b is left out, a1 has voted, and a0 pauses before it does. It keeps the job open after it has woken.
func TestASpareGoesOnThoughTheHostThatItReplacesHasWoken(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			Perform(t, 2, 3, func(s *Stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := &pupil{Actor: s.Boot(0, 0)}, s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				jobs, _ := s.JoinAll(cfg, a0.Actor)
				a0.job, a0.run = jobs[0], s.noteRun(jobs[0])
				for len(a0.past()) < 2 {
					_ = a0.step(1, 0)
				}
				b1.Kill()
				idle := s.Boot(1, 1) // it shows that b1 has restarted, and fetches nothing
				go idle.Join(s.Context(), cfg)
				_, _ = a0.job.Begin(s.Context())
				time.Sleep(4 * time.Second)
				wake := a0.unplug()
				idle.Kill()
				b1 = s.train(1, 1, cfg)
				time.Sleep(2 * time.Second)
				a2 := s.train(0, 2, withSpare(cfg, "a", 0, 2))
				time.AfterFunc(pause, wake)
				s.Until("the spare goes on or stops", func() bool { return a2.err() != nil || len(a2.past()) > 4 }, a2, a1, b0, b1)
				if err := a2.err(); err != nil {
					s.Error(err)
				}
			})
		})
	}
}

// Both copies of the second part are lost, and a0 last said that a1 had one. It keeps the job open after it has woken.
func TestALossIsSaidThoughAHostThatWasReplacedHasWoken(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			Perform(t, 2, 3, func(s *Stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := braid.JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				s.goOn(a0, b0)
				b1.Kill()
				b1 = s.train(1, 1, cfg)
				s.Split(1)
				time.Sleep(2500 * time.Millisecond)
				a1.Kill()
				time.AfterFunc(pause, a0.unplug())
				a1 = s.train(0, 1, cfg)
				a2 := s.train(0, 2, withSpare(cfg, "a", 0, 2))
				s.Split()
				for _, p := range []*pupil{b0, b1, a2, a1} {
					s.ends(p, braid.ErrJobLost)
				}
			})
		})
	}
}

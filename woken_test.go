package braid

import (
	"fmt"
	"testing"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// b is left out, a1 has voted, and a0 pauses before it does. It keeps the job open after it has woken.
func TestASpareGoesOnThoughTheHostThatItReplacesHasWoken(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			perform(t, 2, 3, func(s *stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := &pupil{actor: s.boot(0, 0)}, s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				jobs, _ := s.joinAll(cfg, a0.actor)
				a0.job, a0.run = jobs[0], s.noteRun(jobs[0])
				for len(a0.past()) < 2 {
					_ = a0.step(1, 0)
				}
				b1.kill()
				idle := s.boot(1, 1) // it shows that b1 has restarted, and fetches nothing
				go idle.Join(s.Context(), cfg)
				_, _ = a0.job.Begin(s.Context())
				time.Sleep(4 * time.Second)
				wake := a0.unplug()
				idle.kill()
				b1 = s.train(1, 1, cfg)
				time.Sleep(2 * time.Second)
				a2 := s.train(0, 2, withSpare(cfg, "a", 0, 2))
				time.AfterFunc(pause, wake)
				s.until("the spare goes on or stops", func() bool { return a2.err() != nil || len(a2.past()) > 4 }, a2, a1, b0, b1)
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
			perform(t, 2, 3, func(s *stage) {
				s.far, s.reserves = mesh.SetOf(1), true
				cfg := JobConfig{Name: "run", MinSites: 1, Hosts: map[string][]int{"a": {0, 1}, "b": {0, 1}}}
				a0, a1, b0, b1 := s.train(0, 0, cfg), s.train(0, 1, cfg), s.train(1, 0, cfg), s.train(1, 1, cfg)
				s.goOn(a0, b0)
				b1.kill()
				b1 = s.train(1, 1, cfg)
				s.split(1)
				time.Sleep(2500 * time.Millisecond)
				a1.kill()
				time.AfterFunc(pause, a0.unplug())
				a1 = s.train(0, 1, cfg)
				a2 := s.train(0, 2, withSpare(cfg, "a", 0, 2))
				s.split()
				for _, p := range []*pupil{b0, b1, a2, a1} {
					s.ends(p, ErrJobLost)
				}
			})
		})
	}
}

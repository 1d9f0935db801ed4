package braid

import (
	"strings"
	"testing"
	"time"
)

// A will has no reason. So a host that left one, while its site's first host stayed, could show a pause as a plain abort.
func TestEveryHostThatShutsAJobDownStaysUntilOtherSitesHaveTheReason(t *testing.T) {
	t.Parallel()
	onStage(t, 2, 2, func(s *stage) {
		jobs, _ := s.joinAll(JobConfig{}, s.boot(0, 0), s.boot(0, 1), s.boot(1, 0), s.boot(1, 1))
		var steps []*Step
		for _, job := range jobs {
			step, _ := job.Begin(s.Context())
			steps = append(steps, step)
		}
		time.Sleep(time.Second)
		s.split(1)
		steps[1].Abort("a pause")
		if err := steps[1].Resolve(s.within(5 * time.Second)); err == nil || isDoubt(err) {
			s.Fatalf("the step ended with %v", err)
		}
		left := make(chan error, 1)
		go func() { left <- jobs[1].Shutdown(s.within(time.Minute)) }()
		time.Sleep(15 * time.Second)
		if len(left) > 0 {
			s.Fatal("the site's second host has left, though the other site has heard nothing")
		}
		s.split()
		if err := <-left; err != nil {
			s.Fatal(err)
		}
		s.split(1)
		for _, step := range steps[2:] {
			if err := step.Resolve(s.within(time.Second)); err == nil || !strings.Contains(err.Error(), "a pause") {
				s.Errorf("the other site is told %v", err)
			}
		}
	})
}

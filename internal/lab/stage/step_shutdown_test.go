package stage

import (
	"strings"
	"testing"
	"time"

	"github.com/braid-net/braid"
)

// A will has no reason. So a host that left one, while its site's first host stayed, could show a pause as a plain abort.
func TestEveryHostThatShutsAJobDownStaysUntilOtherSitesHaveTheReason(t *testing.T) {
	t.Parallel()
	OnStage(t, 2, 2, func(s *Stage) {
		jobs, _ := s.JoinAll(braid.JobConfig{}, s.Boot(0, 0), s.Boot(0, 1), s.Boot(1, 0), s.Boot(1, 1))
		var steps []*braid.Step
		for _, job := range jobs {
			step, _ := job.Begin(s.Context())
			steps = append(steps, step)
		}
		time.Sleep(time.Second)
		s.Split(1)
		steps[1].Abort("a pause")
		if err := steps[1].Resolve(s.Within(5 * time.Second)); err == nil || IsDoubt(err) {
			s.Fatalf("the step ended with %v", err)
		}
		left := make(chan error, 1)
		go func() { left <- jobs[1].Shutdown(s.Within(time.Minute)) }()
		time.Sleep(15 * time.Second)
		if len(left) > 0 {
			s.Fatal("the site's second host has left, though the other site has heard nothing")
		}
		s.Split()
		if err := <-left; err != nil {
			s.Fatal(err)
		}
		s.Split(1)
		for _, step := range steps[2:] {
			if err := step.Resolve(s.Within(time.Second)); err == nil || !strings.Contains(err.Error(), "a pause") {
				s.Errorf("the other site is told %v", err)
			}
		}
	})
}

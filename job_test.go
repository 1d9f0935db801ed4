package braid_test

import (
	"strings"
	"testing"

	"github.com/braid-net/braid"
	"github.com/braid-net/braid/internal/lab/stage"
)

func TestJoinRefusesANegativeNumberOfGroups(t *testing.T) {
	t.Parallel()
	stage.Perform(t, 1, 1, func(s *stage.Stage) {
		if _, err := s.Boot(0, 0).Join(s.Context(), braid.JobConfig{Groups: -1}); err == nil || !strings.Contains(err.Error(), "-1 groups") {
			s.Errorf("it joins with %v", err)
		}
	})
}

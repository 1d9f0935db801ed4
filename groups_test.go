package braid

import (
	"strings"
	"testing"
)

func TestJoinRefusesANegativeNumberOfGroups(t *testing.T) {
	t.Parallel()
	perform(t, 1, 1, func(s *stage) {
		if _, err := s.boot(0, 0).Join(s.Context(), JobConfig{Groups: -1}); err == nil || !strings.Contains(err.Error(), "-1 groups") {
			s.Errorf("it joins with %v", err)
		}
	})
}

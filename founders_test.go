package braid

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestFoundersWithDifferentStatesAreRefused(t *testing.T) {
	for _, c := range []struct {
		states  string // by site; one with a dash shares none, and one with a star skips the check
		refused bool
	}{{"xxx", false}, {"xx-", false}, {"xx*", false}, {"xxy", true}, {"yxx", true}} {
		onStage(t, 3, 1, func(s *stage) {
			jobs, groups := s.joinAll(elasticAt("abc", 1), s.boot(0, 0), s.boot(1, 0), s.boot(2, 0))
			together(len(jobs), func(i int) {
				if c.states[i] == '*' {
					jobs[i].SkipFounderCheck()
				}
				var err error
				for step := 0; step < 3 && err == nil; step++ {
					err = groups[i].AllReduce(s.within(time.Minute), nil, nil, I64, Sum)
					if c.states[i] != '-' && groups[i].StateWanted() {
						groups[i].ShareStateAfter(jobs[i].Commits(), []byte{c.states[i]})
					}
					time.Sleep(time.Second)
				}
				refused := errors.Is(err, ErrJobLost) && strings.Contains(err.Error(), "another state")
				if refused != c.refused || (err != nil && !refused) {
					s.Errorf("with the states %s, site %d got %v", c.states, i, err)
				}
			})
		})
	}
}

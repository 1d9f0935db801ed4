package check

import (
	"maps"
	"slices"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

func (j *elasticJob) noteEntry(s *step, e record.Event) {
	if j.spec.Grace == 0 {
		return
	}
	if j.entries[s] == nil {
		j.entries[s] = map[record.Host]time.Time{}
	}
	j.entries[s][e.Host] = e.At
	if s.enteredAt.IsZero() {
		s.enteredAt = e.At
	}
}

// findLateness counts a site as absent while it kept a step waiting for half the grace. The rest is for news of it to travel.
func (j *elasticJob) findLateness() {
	for s, entries := range j.entries {
		last := slices.MaxFunc(slices.Collect(maps.Values(entries)), time.Time.Compare)
		for _, host := range j.spec.Hosts {
			at, entered := entries[host]
			if !entered {
				at = last.Add(j.spec.Grace)
			}
			if at.Sub(s.enteredAt) >= j.spec.Grace/2 {
				j.absences[host.Site] = append(j.absences[host.Site], absence{s.enteredAt, at})
			}
		}
	}
}

package check

import (
	"maps"
	"slices"
	"strings"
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

// lacksRoot reports whether a new step has aborted because it has a broadcast from a site that is away. That is all that it can do.
func (w *Watch) lacksRoot(e record.Event) bool {
	job := w.setup.Elastic
	return w.fresh[member{e.Job, e.Host}] && strings.Contains(e.Error, ": regrouped") &&
		w.roots[root{e.Commits, e.Blamed}] && !slices.Contains(w.world.sitesHeard(job, e.Host), e.Blamed)
}

// root is a site that broadcasts in the step after so many commits.
type root struct {
	commits uint64
	site    string
}

func (w *Watch) noteRoots(e record.Event) {
	for _, op := range e.Ops {
		if op.Kind == record.Broadcast {
			w.roots[root{e.Commits, w.setup.Elastic.Sites()[op.Root]}] = true
		}
	}
}

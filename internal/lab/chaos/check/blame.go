package check

import (
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// hearsay is how old one site's news of another may be, with no fault between them.
const hearsay = 500 * time.Millisecond

// spell is a time for which the same faults were in force.
type spell struct {
	from  time.Time
	world world
}

// spellsBetween returns the spells that overlap a span of time.
func (j *judge) spellsBetween(from, to time.Time) (worlds []world) {
	for i, s := range j.spells {
		if !s.from.After(to) && (i+1 == len(j.spells) || j.spells[i+1].from.After(from)) {
			worlds = append(worlds, s.world)
		}
	}
	return worlds
}

// judgeAborts demands a cause for every abort, and that it be the one named. It
// runs last, since the host that caused one may be the last to say so.
func (j *job) judgeAborts() {
	for _, s := range j.aborts {
		for _, e := range s.reports {
			// When calls differ, every site's differs from some other's.
			if !slices.Contains(j.spec.Sites(), e.Blamed) ||
				(!s.suspects[e.Blamed] && !j.mismatched(s) && !slices.Contains(j.waitedFor(s, e), e.Blamed)) {
				j.violate(OnlyDelay, "%s aborted at %s, and %s gave no cause: %s", j.name(s), e.Host, e.Blamed, e.Error)
				break
			}
		}
	}
}

// waitedFor returns the sites that a step may name if it ran out of time.
func (j *job) waitedFor(s *step, report record.Event) []string {
	due, ended := s.due, s.reports[0].At
	// A host that had not reported when the run ended may have passed its deadline.
	unheard := j.spec.Deadline > 0 && len(s.reports) < len(j.spec.Hosts) && s.number >= j.commitsEnd()
	switch {
	case !due.IsZero():
	case s.patient || unheard:
		due = ended
	default:
		return nil
	}
	lately := j.spellsBetween(s.enteredAt.Add(-hearsay), ended)
	// While one site is away for a whole step, the others cannot finish, and are not to blame for that.
	stuck := slices.ContainsFunc(j.spec.Hosts, func(h record.Host) bool {
		return !slices.ContainsFunc(lately, func(w world) bool { return !w.away(&j.spec, h) })
	})
	var sites []string
	var away, hampered bool
	for _, h := range j.spec.Hosts {
		late := func(at time.Time) bool { return at.IsZero() || at.After(due.Add(-hearsay)) }
		gone := slices.ContainsFunc(lately, func(w world) bool { return w.away(&j.spec, h) })
		faint := slices.ContainsFunc(lately, func(w world) bool { return w.hampers(h.Site) })
		away, hampered = away || gone, hampered || faint
		if gone || faint || s.frozen[h] || late(s.entered[h].At) || (!stuck && late(s.summed[h])) {
			sites = append(sites, h.Site)
		}
	}
	// A path that falls silent does not say which end is at fault. Only a third
	// site can tell, and only of one that it has lost too.
	if strings.Contains(report.Error, "silent") && ((away && len(j.spec.Sites()) == 2) || (hampered && !away)) {
		return j.spec.Sites()
	}
	if sites == nil {
		return j.spec.Sites() // only the votes were slow, and a record does not show whose
	}
	return sites
}

// commitsEnd returns the number after that of the last step that committed.
func (j *job) commitsEnd() uint64 {
	if len(j.commits) == 0 {
		return 0
	}
	return j.commits[len(j.commits)-1].number + 1
}

// away reports whether a host is stopped, or has no path to most of a job's sites.
func (w world) away(job *record.Job, h record.Host) bool {
	reached, n := w.reach(h.Site), 0
	for _, site := range job.Sites() {
		if reached[site] {
			n++
		}
	}
	return w.stopped(h.String()) || 2*n <= len(job.Sites())
}

// hampers reports whether a fault is on one of a site's own relays or links,
// which may keep it from being heard for a while.
func (w world) hampers(site string) bool {
	return slices.ContainsFunc(w.faults, func(f *record.Fault) bool {
		return f.Do != "full_disk" && slices.ContainsFunc(f.Targets, func(target string) bool {
			parts := strings.Split(target, "/")
			return (parts[0] == "relay" && parts[1] == site) || (parts[0] == "link" && slices.Contains(parts[1:], site))
		})
	})
}

package check

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/lab/chaos/record"
)

// aftermath is how long traffic may still be held up once a fault has been undone.
const aftermath = 5 * time.Second

// setback is an abort of the elastic job, or a host's being told that it is not a member.
type setback struct {
	record.Event
	// proven holds, by site, when it entered the last step that had by then committed with it.
	proven map[string]time.Time
}

// judgeSetbacks demands a cause for each. It runs last, since a host says that it was frozen only after it has woken.
func (j *elasticJob) judgeSetbacks() {
	j.findLateness()
	for _, e := range j.setbacks {
		able := slices.DeleteFunc(j.spec.Sites(), func(site string) bool { return j.troubled(site, e.proven[site], e.At) })
		says := func(cause string) bool { return strings.Contains(e.Error, ": "+cause) }
		switch {
		case e.Kind == record.Behind:
			if slices.Contains(able, e.Host.Site) {
				j.violate(OnlyDelay, "%s was left out of the elastic job with no cause, at %s", e.Host.Site, e.At.Format(time.StampMilli))
			}
		case says("regrouped") && len(able) < len(j.spec.Sites()):
		case says("forgotten") && j.amongManyAborts(e.Step) && !slices.Contains(able, e.Host.Site):
		case says("too few sites") && len(able) < j.spec.MinSites:
		case says("requested") && j.askedToAbort(j.step(e.Step), e.Blamed):
		default:
			j.violate(OnlyDelay, "%s had no cause to abort: %s", j.name(j.step(e.Step)), e.Error)
		}
	}
}

// amongManyAborts reports whether a step is one of more than six in a row that did not commit. Only then may its cause be forgotten.
func (j *elasticJob) amongManyAborts(number uint64) bool {
	const mostReasons = 6
	aborts := 0
	for _, other := range slices.Sorted(maps.Keys(j.steps)) {
		switch committed := j.steps[other].outcome == record.Committed; {
		case committed && other > number:
			return aborts > mostReasons
		case committed:
			aborts = 0
		default:
			aborts++
		}
	}
	return aborts > mostReasons
}

func (j *elasticJob) askedToAbort(s *step, site string) bool {
	return slices.ContainsFunc(j.asked[s], func(h record.Host) bool { return h.Site == site })
}

// troubled reports whether anything in a span of time can have put a site out of the job.
func (j *elasticJob) troubled(site string, from, to time.Time) bool {
	if slices.ContainsFunc(j.absences[site], func(a absence) bool { return !a.from.After(to) && !a.to.Before(from) }) {
		return true
	}
	lately := j.spellsBetween(from.Add(-aftermath), to)
	hampered := func(site string) bool {
		return slices.ContainsFunc(lately, func(w world) bool { return w.hampers(site) || w.stopped("site/"+site) })
	}
	cutOff, sites := 0, j.spec.Sites()
	for _, other := range sites {
		direct := slices.ContainsFunc(j.watch.setup.Links, func(l [2]string) bool {
			return l == [2]string{site, other} || l == [2]string{other, site}
		})
		if other != site && (hampered(other) || (!direct && slices.ContainsFunc(sites, hampered))) {
			cutOff++
		}
	}
	return hampered(site) || 2*cutOff >= j.spec.MinSites || slices.ContainsFunc(lately, func(w world) bool { return w.strikesHost(site) })
}

// absence is a time for which a host had left on purpose, or its machine had no core for it.
type absence struct{ from, to time.Time }

func (w world) strikesHost(site string) bool {
	return slices.ContainsFunc(w.faults, func(f *record.Fault) bool {
		return slices.ContainsFunc(f.Targets, func(target string) bool { return strings.HasPrefix(target, "host/"+site+"/") })
	})
}

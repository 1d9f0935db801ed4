package sim

import (
	"maps"
	"slices"

	"github.com/braid-net/braid/internal/host/commit"
)

// mostReasons is how many different aborts in a row a host may miss, and still be told the cause of each without asking.
const mostReasons = 6

// manyReasons reports whether a step is among more different aborts in a row than that. It is given the outcome
// of every step that has been begun. One whose cause nobody has been told may differ from any other.
func manyReasons(outcomes map[uint64]commit.Outcome, step uint64) bool {
	var last commit.Fault
	different := 0
	for _, number := range slices.Sorted(maps.Keys(outcomes)) {
		o := outcomes[number]
		switch {
		case o.Committed && number > step:
			return different > mostReasons
		case o.Committed:
			different = 0
		case o.Fault != last || o.Fault.Cause == 0 || o.Fault.Cause == commit.Forgotten:
			different++
		}
		last = o.Fault
	}
	return different > mostReasons
}

// mayForget reports whether a host may be told that the cause of a step's abort is forgotten.
func (j *job) mayForget(step uint64) bool {
	outcomes := map[uint64]commit.Outcome{}
	for number, r := range j.steps {
		outcomes[number] = r.outcome
	}
	return j.world.faults > 0 && manyReasons(outcomes, step)
}

// mayForget also demands that faults can have kept the host from every first host that knows the cause.
func (j *elasticJob) mayForget(t *elasticTrainer, step uint64) bool {
	p, outcomes := t.past, map[uint64]commit.Outcome{}
	for number, story := range p.steps {
		_, committed := p.find(number)
		outcomes[number] = commit.Outcome{Committed: committed, Fault: story.cause}
	}
	since := p.step(step).begun
	answers := func(first *elasticTrainer) bool {
		return !first.dead && !first.leaving && !j.wayFailed(t.site, first.site, since) &&
			max(j.troubles.sites[t.site].frozen, j.troubles.sites[first.site].frozen) < since
	}
	return manyReasons(outcomes, step) && !slices.ContainsFunc(p.step(step).informed, answers)
}

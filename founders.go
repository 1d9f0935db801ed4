package braid

import (
	"time"

	"github.com/zeebo/xxh3"
)

// SkipFounderCheck keeps this host out of the comparison of an elastic job's first states: see [Group.StateWanted].
// It is for a caller that compares them itself, or whose equal states may differ in their bytes. Call it before the first step.
func (j *Job) SkipFounderCheck() {
	j.endpoint.driver.Do(func(time.Time) {
		if elastic := j.core.Elastic(); elastic != nil {
			elastic.SkipFounderCheck()
		}
	})
}

// compareWithFounders has a state compared with the other founders', unless an earlier one has matched theirs.
func (g *Group) compareWithFounders(commits uint64, state []byte) {
	elastic, compares := g.job.core.Elastic(), false
	g.job.endpoint.driver.Do(func(time.Time) { compares = elastic.Compares(g.number, commits) })
	if compares {
		hash := xxh3.Hash128(state).Bytes()
		g.job.endpoint.driver.Do(func(now time.Time) { elastic.CompareFirstState(now, g.number, commits, hash[:]) })
	}
}

// refusedFounders is the case of [ErrJobLost] in which the sites may have begun with different states.
type refusedFounders string

func (r refusedFounders) Error() string {
	return string(r) + "; start every site from the same seed or checkpoint, share the state whenever it is wanted, and give equal states equal bytes"
}

func (refusedFounders) Unwrap() error { return ErrJobLost }

func (j *Job) checkFoundersLocked() error {
	if elastic := j.core.Elastic(); elastic != nil && elastic.FoundersRefusal() != "" {
		return refusedFounders(elastic.FoundersRefusal())
	}
	return nil
}

package braid

import (
	"fmt"
	"strings"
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

// compareIfFirst has a state compared with the other founders', if it is that after the first commit.
func (g *Group) compareIfFirst(commits uint64, state []byte) {
	if commits != 1 {
		return
	}
	hash := xxh3.Hash128(state).Bytes()
	g.job.endpoint.driver.Do(func(now time.Time) { g.job.core.Elastic().CompareFirstState(now, g.number, hash[:]) })
}

// checkFoundersLocked returns an error once another founder's state is known to differ.
func (j *Job) checkFoundersLocked() error {
	elastic := j.core.Elastic()
	if elastic == nil || elastic.UnlikeFounders() == 0 {
		return nil
	}
	others := strings.Join(j.endpoint.namesLocked(elastic.UnlikeFounders()), ", ")
	return fmt.Errorf("%w: this site began with another state than %s; start every site from the same seed or checkpoint, and share equal states as equal bytes", ErrJobLost, others)
}

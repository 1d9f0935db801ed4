package braid

import "time"

// AskForSeat asks the members of an elastic job to take this site back, once it has loaded what [Job.CatchUp] gave it.
// [Job.Begin] does so too. This is for a caller that computes for long before it begins a step, and it does not wait.
//
// If missed, the members have committed the next step already, so it will read no input. If pending, that is
// not settled yet: ask again. Otherwise the site is a member, unless it is [Job.Behind] or the job has ended.
func (j *Job) AskForSeat() (missed, pending bool) {
	j.endpoint.driver.Do(func(now time.Time) {
		if elastic := j.core.Elastic(); elastic != nil && !j.closed && j.core.Ledger().Err() == nil {
			missed, pending = elastic.AskForSeat(now)
		}
	})
	return missed, pending
}

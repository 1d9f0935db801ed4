package collective

import "time"

// AskForSeat says that the caller has loaded the state that it fetched, as beginning a step does, and opens none.
// It reports whether the members have committed the caller's next step already, and otherwise whether its seat is still to come.
func (e *Elastic) AskForSeat(now time.Time) (missed, pending bool) {
	e.job.now = now
	if e.catchUp != nil && !e.Behind() {
		e.ledger.Ready(now)
		e.job.settle(now)
	}
	if e.catchUp == nil || e.Behind() {
		return false, false
	}
	missed = e.ledger.Commits() > e.applied
	return missed, !missed
}

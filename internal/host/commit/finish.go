package commit

import "slices"

// Finished is the reason for an abort with which a member says that an elastic job's work is done. The ledger
// keeps it until the next commit, so it is in the job's last record, for any site that comes back too late.
const Finished = "the job is finished"

// ErrEnded takes the place of ErrLost for such a job.
var ErrEnded error = &caseOf{ErrLost, "the members have finished the job, and left"}

func (l ledger) finished() bool {
	return slices.ContainsFunc(l.runs, func(r run) bool { return r.fault.finishes() })
}

func (f Fault) finishes() bool { return f.Cause == Requested && f.Detail == Finished }

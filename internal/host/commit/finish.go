package commit

import "slices"

// ErrEnded takes the place of ErrLost once a member has aborted a step as Ended. The ledger keeps that
// until the next commit, so it is in the job's last record, for any site that comes back too late.
var ErrEnded error = &caseOf{ErrLost, "the members have finished the job, and left"}

// LastAborts returns the reasons for the aborts since the job's last commit, whether or not this host took part in them.
func (e *Elastic) LastAborts() (faults []Fault) {
	for _, r := range e.record.steps.runs {
		faults = append(faults, r.fault)
	}
	return faults
}

func (l ledger) finished() bool {
	return slices.ContainsFunc(l.runs, func(r run) bool { return r.fault.finishes() })
}

func (f Fault) finishes() bool { return f.Cause == Ended }

# An aborted step went on with its old trees among new members

**Showed.** Never in a run. If an elastic job's members changed while an aborted step waited to be told why, that step's tasks and new operations took the new ranks. One could index past the last site, and crash the host.

**Found by** reading, while the reduction was moved into its own package.

**Cause.** The job's ranks were replaced under the step, which is suspended only if it is to run again.

**Fix.** `reduce.Job.SetMembers` stops the last attempt.

**Test.** `TestAnAttemptDoesNotOutliveItsMembers` in `internal/host/reduce`.

# A peer dismissed the successor of a process that had been frozen

**Showed.** `successor_is_dismissed_job`: a process freezes soon after its start, and its successor commits 96 steps. A peer restarts, and the old process wakes and is heard first. The successor, with the only copy of the job's past, got `ErrReplaced`.

**Found by** an independent tester of the core.

**Cause.** [A process cannot tell its pauses from leaps of its clock](old-process-loses-job.md), so its age is two bounds. Where those overlapped, the peer kept the one that it believed already.

**Fix.** Between two that both answer, it goes by the time since each began. A monotonic clock leaps only when its process or machine has really stood still.

**Cost.** If the successor's monotonic clock leapt for no reason, past the old one's age, a peer that has met neither would now always dismiss it, and not just half of the time.

**Test.** `TestAProcessThatSleptIsOlderThanItsSuccessorWhicheverIsHeardFirst`.

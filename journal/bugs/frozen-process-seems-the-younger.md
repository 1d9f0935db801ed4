# A peer dismissed the successor of a process that had been frozen

**Showed.** `successor_is_dismissed`, `successor_is_dismissed_job`. A process freezes, and its successor runs for longer than it ever had. A peer that knows neither hears the old one first. The successor got `ErrReplaced`, with the job's only past.

**Found by** an independent tester of the Go library.

**Cause.** [An age is two bounds](old-process-loses-job.md), since a process cannot tell a pause from a leap of its clock. Where they overlapped, the believed process stayed. A frozen one gathers no time awake.

**Fix.** Pauses count towards an age. Only a leap that the peer has seen for itself does not: one since it first believed that process.

**Cost.** If a successor's monotonic clock leaps by more than the gap between the two, before a peer first meets it, that peer takes it for the older. Their hellos are then just those of the frozen case, which is far the commoner.

**Test.** `TestAProcessIsAgedByItsPausesButNotByALeapOfItsClock`.

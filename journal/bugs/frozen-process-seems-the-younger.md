# A peer dismissed the successor of a process that had been frozen

**Showed.** `successor_is_dismissed`, `successor_is_dismissed_job`. A process freezes, and its successor runs for longer than it ever had. A peer that knows neither hears the old one first. The successor got `ErrReplaced`, with the job's only past.

**Found by** an independent tester of the Go library.

**Cause.** [An age is two bounds](old-process-loses-job.md), since a process cannot tell a pause from a leap of its clock. Where they overlapped, the believed process stayed. A frozen one gathers no time awake.

**Fix.** Pauses count towards an age. A leap does not, if the peer has seen it since it first believed that process; or if the process has, by the site's clock in its bulletins.
Without the second, a peer that had restarted since the leap dismissed the successor (succession seed 40109).

**Cost.** If a successor's monotonic clock leaps by more than the gap between the two, just as its site's relays change their lead or cannot be heard, a peer that meets it later takes it for the older. Their hellos are then just those of the frozen case, which is far the commoner.

**Test.** `TestAProcessIsAgedByItsPausesButNotByALeapOfItsClock`, `TestTheSitesClockTellsALeapFromAPause`.

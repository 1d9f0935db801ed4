# Busy jobs starved a step that had long been open

**Showed.** Suspected from a run in which a job made no commit in two minutes beside three that never rest, and then reproduced.

**Cause.** A chunk's place in its queue was the time since its own step began, so a step that had been open for 20 s yielded to every newer one.

**Fix.** All the jobs of an endpoint use one clock. Within a step the order is as before.

**Cost.** None.

**Test.** `TestAStepThatHasLongBeenOpenIsNotStarvedByBusyJobs` in `internal/host/endpoint`.

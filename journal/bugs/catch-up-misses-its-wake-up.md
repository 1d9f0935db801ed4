# `CatchUp` slept through its own retry, and a revival hung

- **Found by:** an independent check of the core, on real processes.
- **Showed as:** Two sites of two hosts, with `MinSites` 2. While one site revived the job, its second host restarted and the other's first paused for a second. Two or three of 30 jobs then hung with no error.
- **Cause:** A refused fetch woke the caller, whose own call then dropped the catch-up and announced that. A waiter listens only once its try has returned, so nobody heard. Among members the next step wakes it, but no step ends in a revival.
- **Fix:** In every wait on a job, a try that fails and has itself announced a change is made again 0.1 s later (`Job.await`). At once, a fetch that fails on the spot would spin.
- **Cost:** A host whose fetches are refused asks up to ten times a second.
- **Test:** `TestAFetchThatIsRefusedAmidARevivalIsTriedAgain`, which hung at 1.15 s before. A first form faulted too early to show it.

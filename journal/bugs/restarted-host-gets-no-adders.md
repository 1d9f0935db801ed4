# A host that had restarted got no adders

**Showed.** Never in a run. In a fixed job, leaders ignored a new process's offers of its siblings' room until it had made as many as the old one, which is about one a step. No result was wrong.

**Found by** reading, in [the check of adders](../check-of-adders.md).

**Cause.** Offers were ordered by a serial alone, and are forgotten only when an elastic job's members change.

**Fix.** An offer of another view replaces the known one, as a capacity does.

**Test.** `TestALeaderHearsTheOffersOfAHostThatHasRestarted` in `internal/host/reduce`.

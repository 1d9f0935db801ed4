# An elastic job is lost though a host that has just caught up holds the missing part

- **Found by:** an independent check of the core, on real processes. Drawn faults met it too.
- **Showed as:** Two sites of two hosts. b1 restarts, and b catches up with the last commit. Before b has its seat, b0 restarts, and then a1. a0 holds part 0 and b1 holds part 1, and all four get `ErrJobLost`.
- **Causes,** by reading:
  1. When a team ends, a host is asked for its state only if it has asked for a seat (`wouldKeep`). One whose caller has taken the state, and computes, gives it up.
  2. `reserveSites` has only sites that have missed no commit, so with `MinSites` 1 nobody fetches from b1. [heir-loses-a-host](heir-loses-a-host.md) has the same gap.
- **Test:** `TestAJobOutlivesTwoRestartsIfAHostThatHasCaughtUpHoldsThePart` is expected to fail.

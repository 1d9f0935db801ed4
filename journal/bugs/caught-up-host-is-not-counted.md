# An elastic job is lost though a host that has just caught up holds the missing part

- **Found by:** an independent check of the core, on real processes. Drawn faults met it too.
- **Showed as:** Two sites of two hosts. b1 restarts, and b catches up with the last commit. Before b has its seat, b0 restarts, and then a1. a0 holds part 0 and b1 holds part 1, and all four get `ErrJobLost`.
- **Causes:**
  1. When a team ends, a host is asked for its state only if it has asked for a seat (`wouldKeep`). One whose caller has taken the state, and computes, gives it up.
  2. With `MinSites` 1, b has missed a commit, so a cannot be mended from b1's reserve. b could revive the job with a0's part, but `needsRevival` did not count the delegate's own.
- **Fix,** of the second: A delegate also abdicates if its part would complete what one other site holds. It must be one site, since [nobody fetches from such a site](heir-loses-a-host.md). If b0 is down, a [waits for it](short-outage-loses-a-caught-up-site.md) for up to 30 s.
  That leaves the job as a0's death would, but for a0's reserve. If b then loses a host for good, it meets [a known wait](caught-up-site-waits-for-a-dead-host.md).
- **Tried for the first, and taken back:** Asking every host whose team held the state (`e.held == s.holds` in `hearSite`). The test then passes. But only `Begin` shows that a caller has loaded what `CatchUp` gave it.
  One that could not, and shares before it calls `CatchUp` again, would put an older state in reserve under the new date. A job could be revived from that.
- **Fix,** of the first: A host keeps what it has fetched as a reserve, so nobody need know whether its caller has loaded that. A member is now mended from [any host that reports a part](../custody.md), which replaces the fix of the second.
- **Tests:** `TestAJobOutlivesTwoRestartsIfAHostThatHasAskedForItsSeatHoldsThePart` and `TestAJobOutlivesTwoRestartsIfAHostThatHasCaughtUpHoldsThePart`.

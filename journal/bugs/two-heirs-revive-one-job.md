# Two sites each revived one job

**Showed.** Among the state machines, in virtual time; not on real processes. Two sites whose hosts could not hear each other both founded a run from the same commit, and both committed. So did a second site after the first had closed its run.

**Found by** reading the rules for revivals, in order to model them.

**Cause.** A founder claims a name at its own site's relays, since two launches share a site. Two heirs need not. And the end of the old run was sent once, so it could be lost.

**Fix.** A run has one heir that begins (`naming/heir.go`). An heir claims, fences and ends at more than half of the cluster's sites, and begins only once those have the ends. It fences the old run last, so a rival that has begun has left that ended.

**Cost.** One or two more wide-area round trips in a revival. It waits, and names the relays, while half of the cluster's sites lack their quorums.

**Test.** `TestOnlyOneOfTwoHeirsEverCommits`, `TestAJobThatWasRevivedAndClosedIsNotRevivedAgain`, and `revival.pml`, which fails with `OWN_SITE` and with `NO_CONFIRM`.

## Two heirs stopped each other

**Showed.** In the simulator, two sites that reached every relay but not each other's hosts lost the job if they began within 200 ms of each other.

**Cause.** Any founder ends the claims that it finds. So the later heir ended the earlier one's claim, and the earlier ended the old run first. Neither could then begin.

**Fix.** An heir that finds another site's claim first gives that time to begin (`Founding.yield`): 15 s if its own site has the lower id, and otherwise 30 s, so that two that wait for each other part. It does not wait if a relay has seen the rival end, or the rival's site says that it is not reviving. No rule on who may begin has changed.

**Cost.** Up to 30 s more, if an heir's whole site falls silent between its claim and its first view.

**Tried.** Making a rival's host count as occupied did nothing, since only open runs have occupants.

**Later.** An heir that stalled for longer, and ended the old run in the round trips after its rival had given up on it, still stopped both. Now [it first stores its view](../custody.md), which a fenced heir cannot.

**Test.** `TestTwoSitesThatCannotHearEachOtherReviveAJobOnce` in the simulator, `TestOneOfTwoHeirsThatCannotHearEachOtherRevivesTheJob` and `TestAnHeirGoesOnWithoutARivalThatStaysAway`.
`TestAnHeirThatWakesAsItsRivalEndsItsClaimDoesNotLoseTheJob` passes since an heir that cannot hear its own hosts [withdraws](heir-loses-a-host.md).
`TestAnHeirWhoseFenceGetsThroughAsItsRivalEndsItsClaimDoesNotLoseTheJob` has that case.

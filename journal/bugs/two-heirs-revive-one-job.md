# Two sites each revived one job

**Showed.** Among the state machines, in virtual time; not on real processes. Two sites whose hosts could not hear each other both founded a run from the same commit, and both committed. So did a second site after the first had closed its run.

**Found by** reading the rules for revivals, in order to model them.

**Cause.** A founder claims a name at its own site's relays, since two launches share a site. Two heirs need not. And the end of the old run was sent once, so it could be lost.

**Fix.** A run has one heir that begins (`naming/heir.go`). An heir claims, fences and ends at more than half of the cluster's sites, and begins only once those have the ends. It fences the old run last, so a rival that has begun has left that ended.

**Cost.** One or two more wide-area round trips in a revival. It waits, and names the relays, while half of the cluster's sites lack their quorums. Two heirs that cannot hear each other may end each other's runs, which loses the job.

**Test.** `TestOnlyOneOfTwoHeirsEverCommits`, `TestAJobThatWasRevivedAndClosedIsNotRevivedAgain`, and `revival.pml`, which fails with `OWN_SITE` and with `NO_CONFIRM`.

# An outage of 30 s lost an elastic job whose state was at a live site

**Showed.** Three sites of two hosts, with `MinSites` 2. One was cut off for 40 s, and the others' first hosts restarted. Those got `ErrJobLost`, and so did the third when its link returned, though it was a member with every part. So did a site that had caught up from the reserves, and was cut off before it could revive the job.

**Found by** an independent check of the core, on real processes.

**Cause.** `delegate.hopeless` stopped waiting for a member after 30 s of silence. Any host in the same round then took that guess for a fact.

**Test.** `TestRestartedFirstHostsWaitForASilentMember` and `TestASiteThatHasCaughtUpTakesNoLossFromOneThatCouldNotHearIt`, expected to fail.

# An outage of 30 s lost an elastic job whose state was at a live site

**Showed.** Three sites of two hosts, with `MinSites` 2. One was cut off for 40 s, and the others' first hosts restarted. Those got `ErrJobLost`, and so did the third when its link returned, though it was a member with every part. So did a site that had caught up from the reserves, and was cut off before it could revive the job.

**Found by** an independent check of the core, on real processes.

**Cause.** `delegate.hopeless` stopped waiting for a member after 30 s of silence. Any host in the same round then took that guess for a fact.

**Fix.** A silent member is waited for, and the wait names it (`absentees.go`). As for founders, that ends once its first host is replaced or out of the cluster file, or a relay has seen it or the run end.
A first host that finds a revival possible takes no loss from other hosts, and a host that has caught up takes one only from its first host.

Neither can fork a job. One only waits longer, and the other acts as if a message had been dropped.

**Cost.** If such a member's machine dies unseen, the others wait where they were told of a loss. A new launch would have waited for it too. Its relays and their own are asked for the run's record every 2 s meanwhile.
A site with no seat is still given 30 s, so one that cannot hear those with the state gets `ErrJobLost`, alone, and can join again.

**Tried.** A host that had caught up first held out only while it was told that the job was orphaned. That lapses while its first host is paused.

**Test.** `TestRestartedFirstHostsWaitForASilentMember` and `TestASiteThatHasCaughtUpTakesNoLossFromOneThatCouldNotHearIt`. `TestALossIsToldOnceASilentMemberIsKnownToHaveGone` shows that the wait ends.

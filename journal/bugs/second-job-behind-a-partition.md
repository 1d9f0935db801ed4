# Founders that restart behind a partition found a second job

**Showed.** By reading, once [the case with working links](founder-restart-forks.md) was mended. The second job commits from nothing until the two meet, and then gets `ErrJobLost`. The older is not harmed.

**Cause.** To founders with no disk, a later site that is cut off or paused looks just like one that has never been started.

**Open**, though no partition between sites can cause it now, nor any pause. Every seated delegate keeps a mark at its relays. Where an unlisted site has a host that does not answer, founders wait until one of its relays has, and then for any host that has a mark there or at their own site, unless a spare is named for it.
A mark ends only when its host leaves the job: a relay can be wrong that a process has ended. What is left takes a member that is cut off from its own relays, *and* their restart, at every site that still has a seat.
Marks could also name the other members, so that the founders' own relays would have to forget too. That was not built: a run that follows one of its name on fewer sites would then wait for every host of a site whose relays had merely been upgraded.

**Cost.** No elastic job is founded while an unlisted site with hosts cannot be reached, or beside a member of the last job of that name whose endpoint has crashed and not been started again. `Join` names the site or host, and says what to do.

**Test.** `TestFoundersThatRestartBehindAPartitionCommitNothing`, `TestAFounderWaitsWhereItsJobMayBeRunning`, `TestAMendedHostFoundsNothingWhileItsSpareIsAway`, `TestAFounderDoesNotWaitForAHostThatHasLeft`; for what is left, `TestFoundersCommitNothingBesideMembersThatTheirRelaysHaveForgotten`.

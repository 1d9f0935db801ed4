# Founders that restart behind a partition founded a second job

**Showed.** By reading, once [the case with working links](founder-restart-forks.md) was mended. The second job commits from nothing until the two meet, and then gets `ErrJobLost`. The older is not harmed.

**Found by** reading; whose, was not recorded.

**Cause.** To founders with no disk, a later site that is cut off or paused looks just like one that has never been started.

**Fix.** Every seated delegate keeps a mark at its relays. Where an unlisted site has a host that does not answer, founders wait until one of its relays has, and then for any host that has a mark there or at their own site, unless a spare is named for it.
A mark ends only when its host leaves the job: a relay can be wrong that a process has ended.
It also names the other members. So where a site's own relays have forgotten, any other site's make the founders wait for all its hosts, unless the job was said to be `Finished`.
[What is left](../limits.md#beyond-any-fix) takes the restart of every relay that knew.

**Cost.** No elastic job is founded while an unlisted site with hosts cannot be reached, [unless it is known not to run it](no-founding-while-a-site-is-down.md), or beside a member of the last job of that name whose endpoint has crashed and not been started again. Nor is one founded without a site that had a seat in an unfinished job of that name, if its relays have restarted and some of its hosts run no agent. `Join` names the site or host, and says what to do.

**Test.** `TestFoundersThatRestartBehindAPartitionCommitNothing`, `TestAFounderWaitsWhereItsJobMayBeRunning`, `TestAMendedHostFoundsNothingWhileItsSpareIsAway`, `TestAFounderDoesNotWaitForAHostThatHasLeft`, `TestAFounderDoesNotWaitForASiteOfARunThatWasFinished`, `TestFoundersCommitNothingBesideMembersThatTheirRelaysHaveForgotten`.

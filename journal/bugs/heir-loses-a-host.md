# An elastic job hung if the site that was reviving it lost a host

**Showed.** Two sites had caught up from the reserves, and the one that was founding the next run lost its second host. Nothing committed again, and nobody got an error, though all hosts ran.

**Found by** an independent check of the core, on real processes.

**Cause.** The heir went on saying that it was at work, so the other site waited for it. The only copy of one part was at a host that had fetched it, and such a host serves nothing until it has a seat or is excluded.

**Fix.** An heir that is no longer level withdraws, unless it has ended the old run (`withdraw`). If it has, a level site ends its team once, so that its hosts are asked for their state and serve it from their reserves (`lendState`).

Neither can fork a job. An heir that has withdrawn never begins under that id, and its claim is ended like a dead heir's. A reserve is dated by its commits, as before.

**Cost.** That site's callers are excluded once more, and load their own state again. An heir that has ended the old run still needs all its hosts back.

**Later.** Hosts fetched only from members, and from sites that were in the last commit, so the heir waited without end for a copy at any other. They now ask [every site that reports a part](../custody.md).
An heir that is no longer level always withdraws, since another can follow it, and `lendState` has gone.

**Test.** `TestAnHeirThatLosesAHostBeforeEndingTheRunGivesWay`, `TestAnHeirThatLosesAHostAfterEndingTheRunGivesWayToASiteThatHasCaughtUp` and `TestAnHeirAsksASiteThatMissedTheLastCommitAndHasCaughtUp`.

# An elastic job hung if the site that was reviving it lost a host

**Showed.** Two sites had caught up from the reserves, and the one that was founding the next run lost its second host. Nothing committed again, and nobody got an error, though all hosts ran.

**Found by** an independent check of the core, on real processes.

**Cause.** The heir went on saying that it was at work, so the other site waited for it. The only copy of one part was at a host that had fetched it, and such a host serves nothing until it has a seat or is excluded.

**Fix.** An heir that is no longer level withdraws, unless it has ended the old run (`withdraw`). If it has, a level site ends its team once, so that its hosts are asked for their state and serve it from their reserves (`lendState`).

Neither can fork a job. An heir that has withdrawn never begins under that id, and its claim is ended like a dead heir's. A reserve is dated by its commits, as before.

**Cost.** That site's callers are excluded once more, and load their own state again. An heir that has ended the old run still needs all its hosts back.

**Open.** Hosts fetch only from members, and from sites that were in the last commit. If the only copy is at another site that has caught up, the heir waits without end. Plain hosts would have to be told of that site, which takes a new field.

**Test.** `TestAnHeirThatLosesAHostBeforeEndingTheRunGivesWay` and `TestAnHeirThatLosesAHostAfterEndingTheRunIsServedByASiteThatHasCaughtUp`. `TestAnHeirAsksASiteThatMissedTheLastCommitAndHasCaughtUp` is expected to fail.

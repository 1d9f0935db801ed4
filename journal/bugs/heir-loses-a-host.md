# An elastic job hung if the site that was reviving it lost a host

**Showed.** Two sites had caught up from the reserves, and the one that was founding the next run lost its second host. Nothing committed again, and nobody got an error, though all hosts ran.

**Found by** an independent check of the core, on real processes.

**Cause.** The heir went on saying that it was at work, so the other site waited for it. The only copy of one part was at a host that had fetched it, and such a host serves nothing until it has a seat or is excluded.

**Test.** `TestAnHeirThatLosesAHostBeforeEndingTheRunGivesWay` and `TestAnHeirThatLosesAHostAfterEndingTheRunIsServedByASiteThatHasCaughtUp`, expected to fail.

# An idle host kept survivors from going on

**Showed** in [the fix](lost-though-nobody-could-go-on.md) for a job whose first hosts mostly restart together. It asked that every host of the cluster be in the job. If one was not, such as a spare, all got `ErrJobLost`.

**Found by** the author of that fix.

**Cause.** That host may have been given a seat in a round that the survivors never heard of. Where it is silent, [nothing can be done](../limits.md#beyond-any-fix).

**Fix.** `commit/census.go`. A delegate whose site has such hosts asks the whole cluster twice before it gives its word. An idle endpoint's answer names its process and how many jobs that has joined.
If both counts agree, there was a moment at which nobody knew of a later round, so nobody can hand out a seat in one. The relays' marks already showed that no spare has voted in a survivor's place.
A survivor's site may also have a host that has restarted, since only the first host's vote is in question.

An independent attempt to break the fix found that a host was not counted if it had once closed a fixed job of that name.

**Tried.** To ask once is not enough: a host may get a seat just after its answer, from another that ends before it is asked. A promise by the idle host would have to be kept for a job that it has not joined.

**Cost.** Two round trips before such a job goes on. If a host is silent, or of an earlier release, the loss is said 30 s later than it was. [Two rarer losses remain.](survivor-is-not-whole.md)

**Test.** Simulator: `TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThemBesideAnIdleHost`, `TestAnElasticJobOutlivesMostSitesAndAHostOfOneSurvivor`, `TestAHostThatHasClosedAFixedJobIsIdle`, `TestASurvivorGoesOnBesideASilentHost` and `TestASurvivorWhoseSpareHasCommittedDoesNotGoOn`.

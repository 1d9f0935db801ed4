# An idle host keeps survivors from going on

**Showed** in [the fix](lost-though-nobody-could-go-on.md) for a job whose first hosts mostly restart together. It asks that every host of the cluster be in the job. If one is not, all get `ErrJobLost`, as before.

**Cause.** That host may have been given a seat in a round that the survivors never heard of. Where it is silent, [nothing can be done](../limits.md#beyond-any-fix).

**Open** for a host whose endpoint runs. The relays' marks would show that it has not voted in a survivor's place, but not that it has no seat. Asking it was worked through, and is not enough: it may join the forgotten members just after it has answered. It would have to
give its word as a delegate does, and keep that for a job that it has not joined.
A survivor also gives up on a relay of its own that is silent for 30 s, where it could wait, and if another of its own hosts has restarted, where it could be mended.

**Test.** Simulator, `TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThemBesideAnIdleHost`.

# An elastic job is lost though a survivor must have the last state

**Showed** when an independent reader checked [the limits](../limits.md). If most first hosts restart together, all get `ErrJobLost` and go back to their checkpoint.

**Cause.** The rule assumes that those sites may have gone on without the survivors. But if they are fewer than `MinSites`, with every site that is not a member, they cannot have.

**Open.** Nothing was tried yet. A survivor that has not voted could end the open step, as in a fixed job, and take the others back.

**Test.** Simulator, `TestAnElasticJobThatNeedsEverySiteOutlivesMostOfThem`.

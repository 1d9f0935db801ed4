# A lane could stop repairing its losses

**Showed.** Seed 21 of `TestVerySlowLinksAdvanceWhateverTheSeed`, with six sites: a chunk lacked two shards for good, and so did its copy.

**Found by** the project's own drawn tests.

**Cause.** After a pulse with an empty half, rounding could leave a link's loss a hair below zero. Its root is no number, and nor then was the count of repairs, so none were sent.

**Fix.** The loss is held at zero.

**Cost.** None.

**Test.** `TestRoundingLeavesNoLossBelowZero`.

# A folder lacked confirmed files during the next copy into it

**Showed.** With no fault, a reader found some of 16 shards missing while the next copy was renamed into place, and at worst all. After a kill the folder stayed so until recovery. A loader that takes whichever shards it finds accepted a part.

**Found by** reading the design, and an independent check with a reader.

**Cause.** No call renames several files at once, so every old file left before any new one came.

**Fix.** [Each name is a link for a moment](../merging-through-links.md), and one rename turns them all.

**Test.** `TestAMergeThatIsKilledAnywhereLeavesOneCheckpoint`, `TestARecoveryThatIsKilledAnywhereLeavesOneCheckpoint` and `TestAMergeThatFailsOnceUndoesItself`, which read the folder at every step.

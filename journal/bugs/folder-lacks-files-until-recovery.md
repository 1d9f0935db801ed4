# A folder lacks some of a copy's files until a merge that was cut short is undone

**Showed.** After a kill or a stop within a merge, the folder has part of the old checkpoint or part of the new. A loader that takes whichever shards it finds may accept that.

**Found by** reading the design.

**Cause.** No call renames several files at once.

**Open.** Swapping in a stand-in hid this, and [lost other programs' data](../verified-copies.md#a-design-that-failed-moving-the-folder-aside).

**Fixed for a stop.** An endpoint that is closing waits for a merge, unless its disk hangs for 10 s (`TestAnEndpointClosesOnlyOnceItsMergeIsOver`). A kill or a loss of power remains.

**Test.** `TestAKilledMergeLeavesAllTheFilesEvenBeforeRecovery`, which is expected to fail.

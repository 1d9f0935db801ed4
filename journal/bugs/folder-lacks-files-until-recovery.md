# A folder lacks some of a copy's files until a merge that was cut short is undone

**Showed.** After a kill or a stop within a merge, the folder has part of the old checkpoint or part of the new. A loader that takes whichever shards it finds may accept that.

**Found by** reading the design.

**Cause.** No call renames several files at once.

**Open.** Swapping in a stand-in hid this, and [lost other programs' data](../verified-copies.md#a-design-that-failed-moving-the-folder-aside).

**Considered, and not built.** Each name could first become a symbolic link through one more link, which is then turned from the old files to the new. Readers would see all of one version, even after a kill, and a log would go on in its old file.
But `cp -a`, `tar`, a container that mounts only the folder, or a move of the folder would then get links that lead nowhere, and on NFS each step could replace another program's file.

**Fixed for a stop.** An endpoint that is closing waits for a merge, unless its disk hangs for 10 s (`TestAnEndpointClosesOnlyOnceItsMergeIsOver`). A kill or a loss of power remains.

**Test.** `TestAKilledMergeLeavesAllTheFilesEvenBeforeRecovery`, which is expected to fail.

# Recovery gave old files the names of later ones

**Showed.** A receiver was killed within a merge, and a later checkpoint was saved in the folder. After the restart its shards were the oldest again, beside the latest index.

**Found by** an independent check of copies.

**Cause.** Where the folder and its stand-in differed under one of the copy's names, the folder won.

**Fix.** An old file goes back only to a free name, and none does if others have written any of the copy's files. They are then kept in `NAME.braid-kept-*`, with a warning.

**Test.** `TestRecoveryLeavesALaterCheckpointAlone`.

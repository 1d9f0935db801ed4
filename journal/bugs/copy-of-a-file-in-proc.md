# A file in `/proc` arrived empty

**Showed.** `braid cp /proc/version` exited with 0.

**Found by** an independent check of disks.

**Cause.** Its size is 0, and nothing checked that it ended there.

**Fix.** Listing tries to read one byte past each file's size, and refuses one that has it.

**Cost.** None.

**Test.** `TestAFileThatGoesOnPastItsSizeIsRefused`.

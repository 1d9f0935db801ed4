# A resumed copy trusted pages that never reached the disk

**Showed.** The receiver was killed after a sync had failed. Its successor resumed, and confirmed a file with 38 to 45 MB of zeros.

**Found by** an independent check of disks.

**Cause.** Linux marks such pages clean, and reports the error once.

**Fix.** [The copy is read back](copy-forgets-a-write-error.md) from the disk, whoever wrote it.

**Cost.** See [the figures](../verified-copies.md).

**Test.** `TestACopyFailsAndReplacesNothingIfEitherEndIsDisturbed`, where the disk loses a write.

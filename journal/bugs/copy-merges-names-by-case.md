# Two names that differ in case became one file

**Showed.** `Cat.jpg` and `cat.jpg` went to exFAT. There was one file, and exit 0.

**Found by** an independent check of disks.

**Cause.** Files were made without `O_EXCL`.

**Fix.** Every file and folder is made exclusively, before any piece.

**Cost.** None.

**Test.** `TestNamesThatTheTargetCannotTellApartAreRefused`. The case on exFAT was rerun.

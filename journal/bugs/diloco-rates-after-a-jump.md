# A DiLoCo site trained at a wrong rate after a jump

**Found by** an independent attempt to break the fixes of schedules.

**Showed.** A site whose inner optimizer was loaded before `DiLoCo` was made went back to wrong rates. A relaunched site whose scheduler steps once an epoch trained at twelve times the others' rate. Neither raised.

**Cause.** The loaded rates were kept as those of iteration 0. Schedulers were looked at only in the first iteration after a jump.

**Fix.** The first rates are the scheduler's own. A scheduler is watched until its first step after the jump.

**Open.** Until that step the site's training counts. Stopping at once was rejected: a scheduler that the script never steps looks the same.

**Cost.** Such a site stops even if it has missed no step of its scheduler.

**Test.** `test_diloco_schedules.py`, whose last is expected to fail.

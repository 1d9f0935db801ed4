# Relays never drop a run

**Found by** design.

**Showed.** Each finished run keeps about 250 bytes at every relay. At 1 GiB, some 4 million runs, relays refuse new jobs and say so.

**Cause.** That entry overrides any older record of the run, which a sleeping relay or an old disk may still hold, and stops a process that wakes however late.

**Open.** Dropping it by age would take a timer for evidence. Dropping it once every relay has it fails with one old disk. Runs would need an order, so that one number could stand for all that ended before it.

Generations were designed, and not built. A relay would count one for each few million runs, drop those of two before, and stop any process that had slept through two. But a relay with an empty disk, or one that is cut off, is in an earlier generation than its hosts know.
It would drop a run too soon when it caught up, and let that run's processes go on. To go by the lowest that a host has heard would instead end running jobs. Either is worse than a clear refusal at a stated size.

**Test.** `TestRunsThatHaveClosedNeverFillTheStore`.

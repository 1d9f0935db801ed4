# A DiLoCo site trained at a wrong rate after a jump

**Found by** an independent attempt to break the fixes of schedules.

**Showed.** A site whose inner optimizer was loaded before `DiLoCo` was made went back to wrong rates. A relaunched site whose scheduler steps once an epoch trained at twelve times the others' rate. Neither raised.

**Cause.** The loaded rates were kept as those of iteration 0. Schedulers were looked at only in the first iteration after a jump.

**Fix.** The first rates are the scheduler's own. Each sync carries the number of steps that the script's other schedulers had taken after the round's first iteration (`_schedulers.py`).
If a site has jumped, and its number is not that of the sites that have not, the sync counts nowhere. That site stops, and the others send the same weights again.
That also covers a warm-up that is never stepped again, and a second scheduler beside `schedule=`, both of which went unseen.

**Tried.** Watching a scheduler until its first step after the jump let the training until then count. Stopping at once would refuse a scheduler that the script never steps.
Putting the members' number in the state says nothing of the rounds that the site then passes over.

**Cost.** Four more numbers in a sync, and one repeated sync for such a site. Every site passes over the garbage collector's objects once, and again whenever it shares its state.
If no site that has not jumped is in the round, a site stops though it may be right. A schedule that is no `LRScheduler` is not seen, nor is `ReduceLROnPlateau`.

**Test.** `test_diloco_schedules.py`.

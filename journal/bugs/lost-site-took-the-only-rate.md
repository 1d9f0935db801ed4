# Losing the one DiLoCo site that had a checkpoint stopped the others

**Found by** following a lead from a reading of [the check of schedulers](diloco-rates-after-a-jump.md).

**Showed.** A run resumed from one site's checkpoint, and that site was killed before the first sync. The others had stepped their schedulers until they were level, as the manual says, and all stopped.

**Cause.** Only a site in the sync could confirm their count of steps.

**Fix.** The checkpoint's count is part of the job's state, and confirms a site that begins that round.

**Cost.** None.

**Left.** Sites that return to a running job still stop, with an error, if every member is lost before their first sync. [Nothing then knows the right count.](../limits.md#beyond-any-fix)

**Test.** `test_its_checkpoint_does_so_if_that_site_is_lost` in `test_diloco_schedules.py`.

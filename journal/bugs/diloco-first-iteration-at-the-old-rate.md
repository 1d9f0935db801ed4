# A DiLoCo site trained its first iteration after a jump at the old rate

**Found by** an independent check of the Python package.

**Showed.** A script levelled its scheduler after `optimizer.step()`. A site that returned trained one iteration at 0.01, where the other was at 0.00001, and counted. The loss ended at 0.120 and not 0.051.

**Cause.** [The schedulers' steps](diloco-rates-after-a-jump.md) were counted once the iteration had ended, when they were level.

**Fix.** A hook notes where each scheduler is at its optimizer's first step in a round's first iteration. The steps that it takes after that, if they change the rate, are the site's *lag*.
A site that has jumped must have the others' lag as well as their count, or it stops and its training counts nowhere. A checkpoint holds the lag beside the count.

**Not taken.** Counting only at the optimizer's step would refuse a scheduler that is levelled late but has changed no rate, and a site that skips that step for an overflow.
Comparing the rates themselves would refuse sites that have rates of their own. Dropping that one iteration would refuse nobody, but cannot tell a site that is late from one that steps as the others do, and so would change right runs.

**Cost.** Four more numbers in each sync, and a second search for schedulers after a jump. A right site stops, and must be launched again, if every member skips the optimizer's step in just the iteration that it returns for,
and a scheduler that does not step in every iteration changes the rate after it.

**Test.** `test_a_sync_counts_only_if_the_first_iteration_after_a_jump_had_the_members_rate` and `test_a_site_that_levels_its_scheduler_too_late_stops` in `test_diloco_rates.py`.

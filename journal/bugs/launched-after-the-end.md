# A site that is launched after its run is over waits until its timeout

**Showed.** An independent check: the others had finished and gone, and the site waited for them to join.

**Found by** an independent check.

**Cause.** A name may be used again, and is by default. So the site may as well be the first of the next run, which `next_run_joins_the_last` demands should wait.

**Fix.** [None is possible.](../limits.md#beyond-any-fix) After 15 s the site logs whom it waits for, and now adds that they may have finished without it.

**Cost.** None.

**Test.** `test_a_site_that_is_launched_after_the_end_says_why_it_may_wait` in `python/tests/test_elastic_ends.py`.

# A DiLoCo site that returned could not finish

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** One that broke at the top of its first iteration was refused for its scheduler. One that came back as the others finished got their model and `JobEndedError`, so it never saved, and its next launch waited for good.

**Cause.** That iteration counted as trained. And any loop that others had ended raised.

**Fix.** A site that leaves its first iteration with an unproven scheduler follows with no work. A loop that others have ended raises only if the site was still training.

**Cost.** That one iteration does not count, even if it was trained. Both cases are logged.

**Test.** `test_a_level_scheduler_is_not_refused_for_its_checkpoint`, and `test_a_site_that_returns_as_the_others_finish_ends_with_their_model`.

# A level scheduler stopped a DiLoCo site at a resume

**Found by** an independent attempt to break the fixes of DiLoCo's loop and schedulers.

**Showed.** Some sites resumed amid a round in which the scheduler had stepped. Those that jumped to the round's start were stopped, though their rates were right.

**Cause.** The first took their count where they resumed, and the others after the round's first iteration.

**Fix.** A checkpoint holds the count after the round's first iteration. It ends the text `unstepped`, since `dcp.load` would refuse older checkpoints for a new key.

**Rejected.** Putting the proof off by a round, or comparing at the send, would let training at a wrong rate count.

**Cost.** A checkpoint without the count is judged as before. If a script changes its schedulers as it resumes amid a round, a site that jumps into that round may be stopped.

**Test.** `test_diloco_schedules.py`: `test_a_level_scheduler_is_confirmed_by_a_site_that_resumes_amid_the_round`.

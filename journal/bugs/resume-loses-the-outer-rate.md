# A DiLoCo run whose outer rate changes amid a round may not resume

**Closed** by [comparing the inner rates and carrying the outer](../run-once.md#diloco). The rest of this file is of the design before that.

**Found by** an independent check of DiLoCo's rates. 0.2.0 has it too.

**Shows.** The script sets the outer rate from the iteration. One site resumes from amid a round, and another from its last iteration. All raise `DivergedError`.
They also do if the rate changes while a site waits in `finish()`, or if a returning site levels a scheduler of the outer optimizer, which decays the fetched rate again.

**Cause.** The outer rate is in the job's state, so the second site takes the first's, and has no iteration left in which to set its own.

**So far.** The manual now says to set it from `iteration // inner_steps`, which is the same throughout a round, and such a run resumes. That is no fix.
One would send the furthest member's rates with each sync. There was no time to try that.

**Test.** In `test_diloco_rates.py`: `test_a_run_that_schedules_the_outer_rate_resumes` and `test_a_site_that_waits_in_finish_steps_at_the_others_outer_rate`.

# `finish()` beside a sync took a second outer step

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** A `break` after 100 of 100 inner steps gave a loss of 7.39, against 1.70 for a run of 100. An extension skipped the rest of the round.

**Cause.** The travelling fragment had its outer step, and then another with almost no move and all the momentum.

**Fix.** That fragment is only averaged, and the run ends at the furthest iteration that was trained.

**Cost.** Of the iterations beside that sync only `keep` counts, as in any round.

**Test.** `test_finish_beside_a_sync_takes_no_second_step_of_momentum`.

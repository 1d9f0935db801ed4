# `finish()` left out healthy sites

**Found by** an independent attempt to break [the fix of early exits](loop-that-is-closed-late.md).

**Showed.** A site broke at the top of its first iteration, with rounds that outlast the timeout. The run ended without the other site's training.

**Cause.** It timed that iteration, and allowed the others a round at that pace.

**Fix.** An iteration that was left is not timed. A site with no pace allows each iteration the timeout.

**Cost.** Such a site waits longer for one that hangs.

**Test.** `test_an_iteration_that_was_left_sets_no_pace`.

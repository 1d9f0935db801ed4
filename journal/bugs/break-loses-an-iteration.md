# Leaving the elastic loop after a commit did not count it

**Showed.** `break_loses_an_iteration`: with `break` or `zip`, three epochs of 10 took 12 steps, the last three on one batch. It needed no fault.

**Found by** the independent checks before this round.

**Cause.** `attempts()` added to `iteration` only when its generator was resumed.

**Fix.** The commit itself counts, as the `with` block ends. An attempt cannot be entered twice, and if an exception leaves the block after the commit, the next `attempts()` raises.

**Cost.** `elastic.iteration` is now one more in the rest of the loop's body, which is what a checkpoint should hold.

**Test.** `test_epochs_take_each_iteration_once` and `test_a_commit_that_was_not_counted_ends_the_run` in `python/tests/test_elastic_state.py`.

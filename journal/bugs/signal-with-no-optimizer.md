# A script with no optimizer that begins again after a signal repeats a call

**Showed** by reading, and then by its test. A script has no `torch.optim` optimizer, and no model on the world. One rank has a signal between two calls, calls `settle()` in its handler, and begins again. Its first call is summed with the others' second.

**Found by** an independent reader of [the fix for scripts with one](signal-where-no-model-spans-the-world.md).

**Cause.** Nothing shows that such a script has iterations, or where they end. So `settle()` aborts nothing, and only returns the count of the steps that have committed.

**Fix.** After `settle()` a call loses the job, unless [`iteration(n)`](../positions.md) has said where the rank goes on. With that line the sums are right.

**Test.** `a_signal_with_no_optimizer` in `position_ranks.py`.

# A retry counted the passes that FSDP2 held back twice

**Showed.** `hsdp_counts_held_passes_twice`: the same wrong model at every site, with no error.

**Found by** the independent checks before this round.

**Cause.** FSDP2 keeps accumulated gradients where `zero_grad()` does not reach. They were guarded only when the step that took them failed.

**Fix.** Dropping them after any failure would be as wrong, for a script that only repeats the failed call. So a failure marks each `.grad`, with -0.0 if it was
clear, and the next backward pass drops what is held if a mark has been cleared. A tensor's version alone was not enough: `foreach` leaves a DTensor's as it is.
A failure in any of the thread's groups marks them. After a failed backward pass or a signal they are dropped at once, and the next pass raises unless `zero_grad()` came after.

An independent check found that `model.zero_grad()` misses the sharded gradients of a unit that is still gathered, so a pass that had been reduced counted twice too.
The whole parameter is now marked as well, and its clearing passed on.

**Cost.** `settle()` in an `except` block, between two held passes, ends the iteration. A unit is marked as soon as it is held, since `zero_grad()` may come before `settle()`. So while it is held, its `.grad`
shows zeros in place of None, though not to an optimizer, and takes its memory a few passes sooner.

**Test.** The cases `held_passes_count_once...`, `a_held_pass_that_fails_must_be_cleared`, `a_zero_grad_before_settle_is_seen` and
`the_models_zero_grad_reaches_a_gathered_unit` in `sharded_retry_ranks.py`.

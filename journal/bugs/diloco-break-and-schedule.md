# DiLoCo was silent about a `break`, and about a schedule that began again

**Showed.** After a `break` each site kept its own model. Without `schedule=`, a returning site trained at the rate of iteration 0, and counted.

**Found by** an independent reading of the manual.

**Cause.** Only the manual said so.

**Fix.** A site that leaves its loop logs that its model is its own, and how to get one. A site that has jumped looks for PyTorch schedulers of the model's parameters. If one takes a step in the next iteration, and is not at that iteration, the site stops before its training counts.

**Turned down, or guessed wrongly.** A generator cannot tell `break` from an exception, nor raise to a loop that has left it. A last sync there would hold a failing site for a round. Refusing to save the model afterwards could lose it.

**Cost.** One pass over the garbage collector's objects after a jump. A schedule that is no `LRScheduler` is not seen.

**Test.** `test_a_site_that_leaves_its_loop_is_told_that_its_model_is_its_own` and `test_a_site_whose_schedule_begins_again_stops_before_it_counts` in `python/tests/test_diloco_returns.py`.

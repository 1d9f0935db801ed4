# DiLoCo was silent about a `break`, and about a schedule that began again

**Showed.** After a `break` each site kept its own model. Without `schedule=`, a returning site trained at the rate of iteration 0, and counted.

**Found by** an independent reading of the manual.

**Cause.** Only the manual said so.

**Fix.** A site that leaves its loop logs that its model is its own, and how to get one. Its process then ends with an error and status 1, unless the script has taken a checkpoint to resume from (`_unfinished.py`).
A site that has jumped [compares its schedulers with the others'](diloco-rates-after-a-jump.md), and stops before its training counts.

**Turned down, or guessed wrongly.** A generator cannot tell `break` from an exception, nor raise to a loop that has left it. A last sync there would hold a failing site for a round. Refusing to save the model afterwards could lose it, and so could an error from `close()`.
Setting the model to the common one would drop up to a round of training in silence, and sites that leave in different rounds would still differ. `os._exit()` in an exit handler would lose what open files have buffered.

**Cost.** A script that stops early on purpose needs one more line. There is only the log if the process runs no exit handlers, as a forked worker, or calls `sys.exit()` without saving the model.

**Test.** `test_diloco_breaks.py`, and `test_a_site_that_leaves_its_loop_is_told_that_its_model_is_its_own` and `test_a_site_whose_schedule_begins_again_stops_before_it_counts` in `test_diloco_returns.py`.

# A retry takes back a stop flag in the model's configuration

**Closed.** [A fixed job no longer tries a step again](../run-once.md#fixed-jobs). The rest of this file is of the design before that.

**Found by** an independent check, as a lead, and then shown with a signal and an abort, under `iteration()` and `Elastic`.

**Showed.** A handler set `config.stop` amid a try that failed. The model held that configuration, so the next try found the flag clear, and the script would have trained on. 0.2.0 left it set.

**Cause.** [Objects of plain data are put back whole](objects-that-a-module-holds.md), whoever changed them.

**Still open.** Braid sees only that a value differs from what it was as the try began. These were thought through, and not built:

- To put back only what changed during the passes. A signal most often comes inside `backward()`, where a rank waits, and a script's own count before the pass must go back too.
- To keep booleans. A flag such as `initialised` would then outlast the buffer that it describes.
- To restore what the next try does not change again. A pass may change a value by chance, or by its batch.
- To wrap signals' handlers. That misses threads, callbacks and any handler that is set later.
- To refuse, as before. That lost the job for an abort in a Transformers classifier's first iteration.

A flag that the model does not hold is safe, and the manual says so.

**Test.** `an_iteration_is_not_begun_again` and `nothing_follows_a_failure` in `position_ranks.py`. For `Elastic`, the form `flag` of `test_aborts_change_no_bit_of_a_run`.

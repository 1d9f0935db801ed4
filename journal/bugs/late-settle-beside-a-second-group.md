# A `settle()` after the handler, beside a model on a second group, loses the job

**Showed.** One rank handles a signal between two passes, calls `settle()` after its `except` block, and repeats a call on the world. The others wait in the model's group. Both time out, and the retries never meet.

**Found by** its author, beside [the same fault inside the handler](ranks-one-abort-apart.md).

**Cause.** Such a `settle()` may want only the count, so it aborts nothing, and marks the next step. The others never come to that step, and each side hears of the other's timeout one try late.

**Fix.** [`iteration(n)`](../positions.md) says that the rank begins again, and sends every group back. Without it the job is lost at once, and not after several timeouts.

**Test.** `a_late_settle_beside_a_model_on_a_second_group_is_retried` in `setback_ranks.py`.

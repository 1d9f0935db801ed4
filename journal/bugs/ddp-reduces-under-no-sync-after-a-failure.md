# After a failure between a forward and a backward pass, DDP reduced under `no_sync()`

**Showed.** Seed 11 of the failing loops: the retry died in DDP's reducer, with an undefined gradient.

**Found by** the project's own drawn tests.

**Cause.** The forward pass had told the reducer to expect gradients, and nothing took that back. So it reduced the retry's first pass, which only accumulates.

**Fix.** The next forward pass resets the reducer. That makes DDP reorder its buckets again, so where it does that, every rank resets, whatever point it had reached.

**Cost.** Two small broadcasts after such a retry.

**Test.** `a_failure_before_the_last_backward_pass_is_retried` in `retry_ranks.py`.

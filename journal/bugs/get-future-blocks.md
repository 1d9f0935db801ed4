# `Work.get_future()` waited for its call

**Showed.** `get_future_blocks`: a deadlock that Gloo does not have.

**Found by** the independent checks before this round.

**Cause.** Outside a backward pass nothing else would have completed the future.

**Fix.** A thread completes it. Whoever waits for it, even through `wait_all`, raises the step's failure. A callback of `collect_all()` may run on that thread, and an
independent check found that its calls went to other steps than the caller's. They now share them. [`then()` was mended later](then-waits-for-its-call.md).

**Cost.** One more thread, once a future is asked for.

**Test.** `a_future_does_not_wait` in `retry_ranks.py`.

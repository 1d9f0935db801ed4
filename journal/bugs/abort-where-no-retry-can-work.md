# Two places still raise `AbortedError` where no retry can work

**Showed.** An independent check aborted a step inside `ZeroRedundancyOptimizer.step()`, and another while a rank that had run out of inputs was leaving `DDP.join()`.
A retry of the first ended in `DivergedError`, and one of the second in `JobLostError`.

**Cause.** Both are PyTorch's own code, which makes lone calls and cannot be resumed. Braid does not know that they come from there.

**Open.** Nothing was tried yet. They should be final errors, as in [the other such places](retry-without-end.md).

**Test.** `test_no_retry_is_invited_where_none_can_work` in `python/tests/test_retries.py`.

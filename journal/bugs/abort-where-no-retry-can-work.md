# Some places still invited a retry that could not work

**Showed.** An independent check aborted a step inside `ZeroRedundancyOptimizer.step()`, and another while a rank that had run out of inputs was leaving `DDP.join()`.
A retry of the first ended in `DivergedError`, and one of the second in `JobLostError`. Two retries spun for ever: of `unshard(async_op=True)` as a model's first all-gather, and of a `MemoryError` that came after a commit.

**Found by** an independent check.

**Cause.** The first two are PyTorch's own code, which makes lone calls and cannot be resumed. FSDP2 kept the failed all-gather, in a model that Braid had yet to find. A rank that could take no more steps raised its first error again.

**Fix.** As it raises an abort, Braid looks at its callers, as far as they are PyTorch's. An optimizer's `step()` or a join's end among them loses the job. A script's own closure, or own optimizer, may still retry.
A model is found by `unshard()` too, and a rank that can take no more steps raises `JobLostError`.

**Cost.** None. Ranks that still have inputs get one `AbortedError` before they hear that the job is lost.

**Test.** `test_no_retry_is_invited_where_none_can_work`; `an_error_after_the_commit_loses_the_job`; `a_first_gather_by_hand_is_retried`.

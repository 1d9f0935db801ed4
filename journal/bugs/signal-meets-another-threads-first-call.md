# A signal aborts another thread's first call on a group

**Showed.** A group is made for `dcp.async_save`. One rank handles a signal just before its first save, and the others have begun theirs. Those fail, and its own waits until the timeout.

**Found by** its author, on a suspicion of an independent check.

**Cause.** A signal aborts a step of each group that its thread uses, or that no thread has used yet, since the others may be waiting in its first call.

**Fix,** in part. The threads of `dcp.async_save` have steps of their own on every group, as they had on a model's.

**Open.** Any other thread's first call. Giving all such threads steps of their own would hang a script whose ranks make one call from different threads. Have the thread make a call on its group before training begins.

**Cost.** The first `async_save` on a group joins one more job.

**Test.** `a_signal_spares_the_first_async_save` in `setback_ranks.py`; `test_a_signal_spares_the_first_call_of_any_thread`, expected to fail.

# A signal aborts another thread's first call on a group

**Showed.** A group is made for `dcp.async_save`. One rank handles a signal just before its first save, and the others have begun theirs. Those fail, and its own waits until the timeout.

**Found by** its author, on a suspicion of an independent check.

**Cause.** A signal aborts a step of each group that its thread uses, or that no thread has used yet, since the others may be waiting in its first call.

**Fix.** The threads of `dcp.async_save` have steps of their own on every group. Giving all threads that would hang a script whose ranks make one call from different threads.
So the abort of an unused group is an announcement, and a subgroup's first call from a thread that names no iteration takes empty steps until one is not aborted so (`Pipeline._meet`).

**Cost.** The first `async_save` on a group joins one more job. An unnamed first call on a subgroup takes one more step.

**Test.** `a_signal_spares_the_first_async_save` and `a_signal_spares_the_first_call_of_any_thread` in `setback_ranks.py`.

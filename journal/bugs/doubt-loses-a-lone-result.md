# A lone call that was in doubt had no way to its result

**Showed.** By reading: after `InDoubtError` from `job.all_reduce(x)` with no `out`, `resolve()` could say that the step had committed, but the caller had no handle.

**Found by** reading; whose, was not recorded.

**Cause.** The call kept its handle to itself.

**Fix.** The error has the array as `result`.

**Cost.** None.

**Test.** `test_a_lone_call_that_was_in_doubt_still_gives_its_result` in `python/tests/test_agent.py`.

# A wait that timed out in an outage blamed the rank that waited

**Showed.** An independent check, and the audit's seed 52101: a host's only rank waited for a result past its timeout, and every site was told that the host "gave up waiting for one of its ranks".

**Found by** an independent check.

**Cause.** The agent asked for an abort of its own even when an operation's deadline had already doomed the step. If the outcome was not decided within the grace, that request outranked the true cause.

**Fix.** It asks only if every operation has its result.

**Cost.** None.

**Test.** `test_a_wait_that_times_out_in_an_outage_does_not_blame_its_own_rank` in `python/tests/test_agent.py`.

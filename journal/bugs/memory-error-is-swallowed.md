# A rank that was short of memory voted for a step that it had not finished

**Showed.** `memory_error_is_swallowed`: the other sites had the sum, and that rank its input.

**Found by** the independent checks before this round.

**Cause.** The sender passed over every `BraidError`, taking it for a sign that the step had failed.

**Fix.** It does so only if the step is sealed. Any other error aborts the step, and is raised. An independent check found that an error just after a commit, in reading
the count of queued calls, could be retried into a wrong sum. It is now final.

**Cost.** None.

**Test.** `a_rank_without_memory_does_not_vote` and `an_error_after_the_commit_loses_the_job` in `retry_ranks.py`.

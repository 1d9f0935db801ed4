# A rank that was short of memory voted for a step that it had not finished

**Showed.** `memory_error_is_swallowed`: the other sites had the sum, and that rank its input.

**Cause.** The sender passed over every `BraidError`, taking it for a sign that the step had failed.

**Fix.** It does so only if the step is sealed. Any other error aborts the step, and is raised.

**Cost.** None.

**Test.** `a_rank_without_memory_does_not_vote` in `retry_ranks.py`.

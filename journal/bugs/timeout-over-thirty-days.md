# A timeout of over 30 days ended the job at once

**Showed.** `timeout_over_thirty_days`: "the Braid agent has gone away".

**Found by** the independent checks before this round.

**Cause.** The agent drops a rank that asks for more.

**Fix.** The client asks for no more than that.

**Cost.** A step that has waited 30 days for its commit aborts.

**Test.** `a_timeout_of_a_year` in `retry_ranks.py`.

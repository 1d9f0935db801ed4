# At a site of several hosts, an abort could be reported as a mismatch

**Showed.** Seed 83 of the failing loops lost its job as out of phase, though every rank made the same calls.

**Found by** the project's own drawn tests.

**Cause.** A rank whose neighbour had failed left out its remaining operations, and asked to commit, so as not to take the blame. Its host then had a sealed step
that lacked operations. Another site could notice that before the neighbour's abort arrived. It had only given a wrong reason, until a mismatch became final.

**Fix.** Such a rank abstains: its agent waits for the outcome without sealing the step.

**Cost.** A new field in the agent's `commit`.

**Test.** `a_neighbour_that_stops_early_is_no_mismatch` in `retry_ranks.py`.

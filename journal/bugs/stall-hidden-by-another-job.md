# A stalled job is not named while another runs among the same sites

**Showed.** An independent check froze one rank of a job while a second job went on: none of 15 calls of `braid status` named the stall.

**Cause.** A host judges whether others are getting anywhere by the bytes that their sites report, which are summed over all jobs.

**Open.** A fix was tried and works: each host reports a count of chunks for each job that has a step open, and only that job's count is watched. It
is not in, because its few bytes in every report made `TestATrunkOfRelaysTakesHalfBesideTenants` and `TestARackOfEightAmongFortyRelaysCostsLittle`
fail. Why those depend on a report's size must be found first.

**Cost.** None yet.

**Test.** `TestAStalledJobIsNamedThoughAnotherRunsAmongTheSameSites` in `internal/lab/sim`, expected to fail.

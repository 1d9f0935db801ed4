# A stalled job was never named while another ran among the same sites

**Showed.** An independent check froze one rank of a job while a second job went on: none of 15 calls of `braid status` named the stall.

**Found by** an independent check.

**Cause.** A host judged whether others were getting anywhere by the bytes that their sites report, which are summed over all jobs.

**Fix.** Each host reports a count of chunks for each job that has a step open, and only that job's count is watched. This waited until two tests of the simulator, which any change in a report's size
upset, had had their own causes found.

**Cost.** A change of protocol: about 5 bytes in a report and a row for each such job.

**Test.** `TestAStalledJobIsNamedThoughAnotherRunsAmongTheSameSites` in `internal/lab/sim`.

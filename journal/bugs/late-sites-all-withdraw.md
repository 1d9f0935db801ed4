# One missed deadline lost an elastic job

**Showed.** `late_loses_job`, `late_loses_job_hosts`. With `ExcludeLate`, one site was slow once while the others were in `Op.Wait`; or a host of every site was slow after `Begin`. All withdrew, and all got `ErrJobLost`.

**Found by** an independent tester of the Go library.

**Cause.** [Each host that had begun the step judged only itself](hung-rank-ends-the-run.md), by the members before the abort, so nothing bounded how many went. And a caller in `Op.Wait` counted as one that hangs.

**Fix.** Only the site that the abort names withdraws. So that this is the right one, a host says when its caller has sealed the step or waits for a result, and is then blamed after those that have not.

**Cost.** With `ExcludeLate`, one more notice from each host and site in each step. Sites that hang together take a deadline each. A caller that has waited for one result and then hangs takes two.

**Test.** `TestOneMissedDeadlineCostsOnlyOneLateSite`.

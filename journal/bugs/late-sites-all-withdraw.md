# One missed deadline lost an elastic job

**Showed.** `late_loses_job`, `late_loses_job_hosts`. With `ExcludeLate`, one site was slow once while the others were in `Op.Wait`; or a host of every site was slow after `Begin`. All withdrew, and all got `ErrJobLost`.

**Found by** an independent tester of the Go library, and another who broke the first fix.

**Cause.** [Each host that had begun the step judged only itself](hung-rank-ends-the-run.md), by the members before the abort, so nothing bounded how many went. And a caller in `Op.Wait` counted as one that hangs.

**Fix.** Only the site that the abort names is left out, by the same decision as the abort. So that this is the right one, a host says when its caller has sealed the step or waits for a result, and is then blamed after those that have not.
At first that site withdrew by itself. A host that heard of its abort late could do so after the next had named another site (`two_deadlines_lose_the_job`).

**Cost.** With `ExcludeLate`, one more notice from each host and site in each step. Sites that hang together take a deadline each. A caller that has waited for one result and then hangs takes two.

**Test.** `TestOneMissedDeadlineCostsOnlyOneLateSite`, `TestAHostThatHearsLateOfItsLatenessTakesNoSecondSiteAway`.

# The test of a removed site hung about once in a hundred runs under load

**Found by** a whole run of the Python tests, in which `test_only_a_running_elastic_job_may_list_a_site_that_has_been_removed` waited 120 s for its last join.

**Showed.** In 0 of 150 runs on six labs, 1 of 1,200 on twelve, and 15 of 1,350 on twenty-four.
`braid status` said "host 0 is still in an earlier job of this name, and has yet to close it or to take a step", and one more barrier ended the wait.

**Cause.** The test was wrong. A host that has left a job does not take it for the next of that name until it has done something since, because its members may be about to close it too. 0.2.0 has the same rule.
The test's members took one step after the close, and then none. But `close()` returns before the agent has left, so the agent sometimes saw that step.

**Wrong guess.** That it needed a lab that had only just started.

**Fix.** The members go on taking steps while the site joins. The limits and the assertions are unchanged. It passed 2,400 of 2,400 runs on twenty-four labs. The manual now states the rule.

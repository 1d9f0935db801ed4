# Once any rank had finished, restarting an agent hung it, and ended the ranks that were still working

**Showed.** `restart_after_a_site_has_finished`: one site's script ends, and two go on in a subgroup. An agent there is told to stop, pauses the subgroup, and hangs for one or two timeouts.

**Found by** an independent tester of the operator's tools.

**Cause.** It tried to [hand over](upgrade-ends-the-run.md) the idle world's job too. That had aborted for the site that had gone, but no rank had come to look.

**Fix.** The agent looks by itself, and does not hand over a job that a rank has left for good.

**Cost.** A rank that then uses that job gets `AgentError`, and not the abort.

**Test.** `test_a_job_that_a_site_has_finished_with_does_not_hold_up_the_others` in `python/tests/test_upgrade.py`.

# Restarting an agent ends its ranks of an elastic job

**Showed.** An independent check sent SIGTERM to a daemon agent under an elastic PyTorch run. That site's ranks raised `AgentError`, and the others went on without it. Following the steps for an upgrade
host by host, with no site launched again, ended the run. Nothing wrong is computed.

**Cause.** [Only a fixed job's ranks are handed over.](upgrade-ends-the-run.md) An elastic rank never connects again.

**Open.** Not tried. The rank could join the next agent and be told *excluded*. But that promises that its open step did not commit with its input, so the agent must first see that step decided; and the site's
other ranks, which share a process group with it, must be told at the same step.

**Cost.** None.

**Test.** `test_an_elastic_jobs_rank_outlasts_a_restart_of_its_agent` in `python/tests/test_upgrade.py`, expected to fail.

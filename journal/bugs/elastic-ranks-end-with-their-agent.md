# Restarting an agent ended its ranks of an elastic job

**Showed.** SIGTERM to a daemon agent under an elastic PyTorch run. That site's ranks raised `AgentError`, and the others went on without it. Following the steps for an upgrade
host by host, with no site launched again, ended the run. Nothing wrong was computed.

**Found by** an independent check of the promises, and an independent attempt to break the fix.

**Cause.** [Only a fixed job's ranks were handed over.](upgrade-ends-the-run.md) An elastic rank never connected again.

**Fix.** The agent leaves the job, and its ranks join it again at the next agent, where they are *excluded* and catch up (`internal/run/agent/retire.go`). Four things could have gone wrong:

- *The step had committed with their input.* So the agent leaves only while it has no vote outstanding, and first tells its ranks of every commit.
- *Only some of a site's ranks get the state,* and then wait for each other. So it does not leave between saying that it has its part and hearing that all have, and its ranks first take what it has fetched.
- *Every agent is restarted at once,* and the ranks found a new job, with the states of different steps. So the ticket names the founding, and they get `JobLostError`.
- *The last member goes before the others are back.* It stays while another site's ranks are in the job, and for 10 s more. At first it waited only for a site that was catching up, which ranks that compute for long had yet to begin.

An independent attempt to break the fix found that a rank waited for its timeout if the others had ended the job meanwhile. A join ignores a job that is ending, so it now names the founding that it has come back for (`JobConfig.Founding`).
The others' agents must still be running to say so.

**Cost.** If the agent is not started again, its ranks wait for their timeout, where they raised at once. New: `Job.Retire`, `Job.Founding`, and `follows_agent` in the agent's protocol.

**Test.** `TestAHostThatRetiresHasAsManyCommitsAsItsNeighbour`; `python/tests/test_upgrade_elastic.py`, and `test_an_elastic_jobs_rank_outlasts_a_restart_of_its_agent` and `test_a_rank_whose_agent_was_away_as_its_elastic_job_ended_is_told` in `python/tests/test_upgrade.py`.

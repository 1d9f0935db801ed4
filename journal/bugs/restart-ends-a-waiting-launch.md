# Restarting an agent ended a launch that was waiting for other sites

**Showed.** `restart_while_waiting_for_sites`: a site waits in `init_process_group` for another's queue, and its daemon agent is restarted. Its ranks raise `AgentError`.

**Found by** an independent tester of the operator's tools.

**Cause.** The sites meet in a job that lets a rank be launched again, and only the other kind of job had its joins [handed over](upgrade-ends-the-run.md).

**Fix.** Any join that is waiting goes on at the next agent.

**Cost.** If the agent is not started again, the join waits for its timeout.

**Test.** `test_a_join_that_is_waiting_goes_on_at_the_next_agent` in `python/tests/test_upgrade.py`.

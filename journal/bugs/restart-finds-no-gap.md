# Restarting an agent ends a run whose groups are never all between steps

**Showed.** By reading, and then by a test. Two groups that span sites each open a step, and use one of its results, before the other's step has ended. An agent that is told to stop waits for its ranks' timeout.
Then a step aborts, which ends a script that does not retry. Nothing wrong is computed.

**Cause.** [A step can be taken back](upgrade-ends-the-run.md) only if no rank has seen a result of it, so the agent needs a moment at which that is true in all its jobs.

**Open.** Not tried. The results that were seen would have to outlive the agent, and be kept when the step runs again.

By reading, a run also ends if the agent is stopped within a round trip of a new group's forming: the other sites may have counted it in before it knows so.

**Cost.** None.

**Test.** `test_an_agent_may_be_restarted_though_two_jobs_steps_always_overlap` in `python/tests/test_upgrade_overlap.py`, expected to fail.

# Restarting an agent between two steps ends a PyTorch run

**Showed.** `upgrade_ends_the_run`: one daemon agent is restarted as the steps for an upgrade advise, and every rank at every site raises. Nothing
wrong is computed.

**Cause.** A rank never connects again, and the other sites take the restart's abort for a rank that has gone for good.

**Open.** No fix has been tried. Reading shows that it needs four things together:

1. The agent that stops tells the other sites that its ranks live. Otherwise they could not tell this from a death, which they must hear of at once.
2. A rank that finds its agent gone between steps connects and joins again, in each of its groups, and goes on only if the job's commits equal its
own.
3. The other agents run the aborted step again from the same shared memory, unless a rank has been given one of its results. A plain script has no
retry.
4. A mailbox takes its port again, and fails loudly if a message may have been lost with the old agent.

An agent that simply stayed until its ranks had left would pass the reproduction, and do nothing for a run of weeks.

**Cost.** None yet.

**Test.** `test_an_agent_may_be_restarted_between_two_steps` in `python/tests/test_upgrade.py`, expected to fail.

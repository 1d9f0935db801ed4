# A rank waits a minute past its timeout for an agent that never returns

Open.

- **Found by:** [a check of operating](../check-of-operating.md).
- **Shows as:** A daemon is stopped with SIGTERM and not started again. A rank with `timeout=5` raises `AgentError` after 70 s. No result is wrong.
- **Cause:** A step waits its timeout for its results, and then its timeout and `GRACE`, 60 s, for the verdict. That allowance is meant for a live agent, and also applies while the rank has none.
- **Considered, and not built:** Giving up once the agent has been away for the timeout. An agent that is stopped in an outage may itself stay for that long, and a quarter more, before its successor can start.
  Only the allowance lets the run outlast that, so an earlier error would cost some runs. A fix must count from the old process's end, which the rank does not see.
- **Test:** `test_a_rank_waits_for_its_next_agent_for_about_its_timeout`, expected to fail.

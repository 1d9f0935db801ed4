# An agent's pause of 35 s ended a run with a timeout of 600 s

**Found by** an independent check of the clients.

**How it showed.** A rank that made a process group during the pause raised `TimeoutError`. So did one whose step needed more shared memory, after 60 s.

**Cause.** The greeting, `map`, `publish` and `withdraw` had limits of their own.

**Fix.** All go through `Connection.ask`, which waits for the job's timeout, and at least 30 s. Calls that belong to no job wait 600 s, a job's default.

**Cost.** `braid.locate()` takes that long to give up on an agent that hangs.

**Test.** `test_a_paused_agent_is_waited_for_as_long_as_the_job_would`.

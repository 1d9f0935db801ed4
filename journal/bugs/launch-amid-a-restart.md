# An agent's restart ended a launch that was in `init_process_group`

**Showed.** A daemon agent is restarted as its ranks make their world. They raise `AgentError`, at any of five stages, and at the last the other sites raise `JobLostError`. The documents say that a restart only delays.

**Found by** an independent tester.

**Cause.** Only connections that were open already were [handed over](upgrade-ends-the-run.md), and of the sites' meeting [only its join](restart-ends-a-waiting-launch.md).

**Fix.** An agent that is told to stop leaves a file beside its socket, and a launch that finds that waits for the next. Later connections are made again once the rank's mailbox has moved.
A meeting that is cut short is begun again.

**Tried.** The first form left the socket itself. But so does an agent that is killed, and a launch would have waited for one that nobody restarts.
It also had the meeting's job outlast its agents, as the world's does, which passed every stage. An independent attempt to break that launched a site again during the pause.
Its rank had no ticket and took no roll call, so every site hung until its timeout. That was worse, and was undone.

**The last stage.** From the meeting's commit until all have joined the world, [the meeting's job watches for deaths](death-after-the-meeting.md), and took an agent's restart for one. It cannot tell that from a new launch. So each site then sends a message to the mailboxes that met, and raises only if one has gone. A launch that dies after that message, and before it has joined, is waited for until the timeout.

**Cost.** A launch beside a daemon that was stopped for good waits for its timeout, with a warning. `braid.join` and `Elastic` still raise if they find no agent at first.

**Test.** `python/tests/test_upgrade_launch.py`.

# Restarting an agent ended a PyTorch run

**Showed.** `upgrade_ends_the_run`: one daemon agent is restarted as the steps for an upgrade advise, and every rank at every site raises. Nothing
wrong is computed.

**Found by** the independent checks before this round, and two independent attempts to break the fix.

**Cause.** A rank never connected again, and the other sites took the restart's abort for a rank that had gone for good.

**Fix.** An agent that is told to stop hands its ranks over to its successor (`internal/run/agent/resume.go`). It aborts a step with a reason that agents keep from their ranks. They start that step's
operations again once the ranks are back, from the same shared memory. Three things could have gone wrong:

- *A rank has seen a result of that step.* Another run may round otherwise. And hosts need nothing from the one that stops, unless they share a group with it, so waiting for a gap between steps is not enough.
  It therefore first has every host hold its results back, from the first step of which none has shown any. If one has all the same, the step aborts in plain sight.
- *Hosts disagree on which outcomes their ranks have seen,* and would add up unrelated tensors. So a step of the agents' own must commit first, with each host's count folded into its digest. Safety rests on that alone.
- *A message is inside the agent.* Senders end their streams between two messages and dial again, and a stream carries nothing until its reader has answered. One that breaks is an error, as before.

Ranks that go while their agent is away are found out by asking its successor. An agent that is killed gives no ticket, and its ranks raise `AgentError` at once, as they did.
One that simply stayed until its ranks had left would pass the reproduction, and do nothing for a run of weeks.

An independent check broke the first form in ten ways, each ending in an error or a wait. Jobs were paused one by one, though a backward pass in one group may need steps of another: a job is now let go again while
another has a step to end. An agent that stopped answered pending joins and dials with errors, where the next agent could have served them. A rank that was paused for 10 s was taken for gone: it now holds a lock that
shows it alive. And a rank whose sibling had died waited alone. A paused step was sealed, and refused a late operation. Hosts voted in the roll call while most were about to leave, which lost the job: they now ask each site's first host before they do. (Barriers were tried, but reach only a host's own groups.)
A limit of 15 s broke the streams of a paused rank. A sender that died between two streams was never missed. A greeting that nobody answered counted as lost data.
A second attempt found that a hold lasted for ever if its stream broke only after the roll call, and that a job which was joined as its agent began to stop got no ticket.
A job of several hosts at one site, and a job that was still being joined, were at first not handed over. And the agent could end before it had told the latter's ranks, which a build with the race detector showed.

**Cost.** An agent takes until the end of the step to stop, and in an outage as long as its ranks' timeout. If it is not started again, the run waits for its timeout. A restart drops that host's residuals of error feedback. [Steps that always overlap](restart-finds-no-gap.md) came later. A rank's first message to another takes one more round trip. A refusal is believed only from an agent that has run for 10 s.
New: `Step.Label`, stream port 2, and fields in the agent's protocol.

**Test.** `python/tests/test_upgrade.py`, and `internal/run/agent/pause_test.go` for the orders that it meets only by luck.

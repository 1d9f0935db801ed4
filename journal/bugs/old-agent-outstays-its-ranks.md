# A few bytes in a tunnel made an agent's restart end the run

**Showed.** `forward_makes_restart_end_the_run`: an agent that is told to stop hands its ranks over, and then stays for a tunnel whose far host is off. No successor can start, and every rank times out.

**Found by** an independent tester of the operator's tools, and an independent attempt to break the fix.

**Cause.** It stayed for its ranks' whole timeout, which is all the time that they have.

**Fix.** An agent that has given tickets stays for a quarter of that.

The first form missed ranks that were still joining, and took the longest timeout that any rank had ever named. It is now the shortest of those that wait.

**Cost.** Such an agent gives up on undelivered data sooner, with an error. The run still waits for that quarter, unless the agent is signalled again.

**Test.** `TestAnAgentThatHasHandedItsRanksOverLeavesItsSuccessorMostOfTheirTime` in `internal/run/agent`; `TestTheRanksThatWaitForTheNextAgentSayHowLongThisOneMayStay` beside it.

# An agent ended when it ran out of descriptors

**Showed.** A download opened 1,100 connections to a tunnel, under a limit of 1,024. The next rank to connect ended the agent, and every job on the host.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** It returned at any error of `accept`.

**Fix.** See [machines](../machines.md#the-systems-limits).

**Test.** `TestAnAgentServesItsRanksWhateverTakesItsDescriptors` in `e2e/lab`.

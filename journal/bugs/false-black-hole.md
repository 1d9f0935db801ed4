# A small MTU with ICMP was called a black hole

**Showed.** Across a gateway of 1,280 bytes that said so, `mtu_black_hole` was raised, and the fix that it advised did not end it.

**Found by** an independent check that recreated public reports about similar systems.

**Cause.** The path's MTU was read from an idle TCP connection, which keeps the figure that it was opened with.

**Fix.** See [machines](../machines.md#diagnoses-that-were-false).

**Test.** `TestASmallMTUThatTheKernelKnowsOfIsNoBlackHole` in `e2e/lab`.

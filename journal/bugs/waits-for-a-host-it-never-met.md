# A forwarder that was stopping waited for a host whose process had ended

**Showed.** `forward_waits_for_an_ended_host`: the far forwarder has ended cleanly, and a program writes into a tunnel to it and closes. The near agent stays for 30 minutes, unless it had used that tunnel before.

**Found by** an independent tester of the operator's tools.

**Cause.** An end was recognised only of the very process that this endpoint had met.

**Fix.** For a dial it is enough that the host has no process, and that its relays have seen one end.

**Cost.** None.

**Test.** `TestADialIsKnownToWaitForAHostThatEndedBeforeTheyMet` in `internal/host/endpoint`.

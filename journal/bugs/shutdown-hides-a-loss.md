# Shutdown returned nil though the far end had died without its data

**Showed.** By reading. A program writes, closes the stream and calls `Endpoint.Shutdown`. The far process ends with some of those bytes undelivered. No call reported it, and the sender exited with 0.

**Found by** its author, on reading; and for a stream that was still waiting to be accepted (`shutdown_hides_backlog_loss`), by an independent tester of the core.

**Cause.** A stream that breaks is forgotten, so nothing was owed any more; and a closed stream has no call left that could fail.

**Fix.** The endpoint remembers each host that died, restarted, closed its endpoint or left the cluster before it had all of a closed stream, and `Shutdown` names them. A reader that closes or aborts
its own stream has refused the rest, and is no loss. A stream that was never accepted had no reader to refuse it, so closing its listener is a loss; the first fix missed that.

A lost acknowledgement must not look like lost data. So a closing endpoint's resets say how much it has, and a reader that has read the end says so reliably when it closes.
The agent at first aborted such a stream, so that a sender whose outage had only just ended exited with 1 though all had arrived. `test_the_last_sends_outlast_an_outage` showed that about once in fifteen runs on a busy machine.

**Cost.** One more small message for each direction of a stream that carried data. A far process that is killed just as the last bytes arrive is reported, though it had them.

**Test.** `TestShutdownSaysThatTheFarEndEndedWithoutItsData` and `TestShutdownSaysThatAStreamWasNeverAccepted` in `internal/run/apitest`; `TestBytesThatDieWithTheFarProcessAreReported` and `TestAReaderThatEndsAsSoonAsItHasAllIsNoLoss` in `internal/host/stream`. Also `TestASenderWhoseMessagesHaveAllBeenReadIsNotReset`.

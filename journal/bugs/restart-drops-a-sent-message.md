# An agent's restart dropped a message that had been sent

**Found by** an independent check of the clients.

**How it showed.** An agent got SIGTERM while 2 MB crossed a slow link, which was then cut for 22 s of a timeout of 80. The agent gave up, and the receiver was told that the sender had gone.

**Cause.** A mailbox left the old agent once it had written its stream's end to the local socket. The agent then [stayed for a quarter of the timeout](old-agent-outstays-its-ranks.md).

**Fix.** A mailbox leaves only when each receiver has read that end and hung up. The agent waits for that as long as its ranks would.

**Cost.** A restart takes one more round trip, and waits for a receiver that is paused.

**Test.** `test_a_message_that_was_sent_outlasts_its_agent_in_an_outage`.

**Set aside.** Dropping the quarter: a tunnel to a host that is off would end the run again.

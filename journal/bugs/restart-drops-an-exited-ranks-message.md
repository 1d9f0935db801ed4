# An agent's restart dropped the message of a rank that had exited

**Found by** an independent reading of [the fix for ranks that stay](restart-drops-a-sent-message.md).

**Showed.** A rank sent a message in an outage, and exited. Its agent got SIGTERM, handed another job over, and gave up after a quarter of that job's timeout.

**Cause.** Only a living mailbox waited for its receivers. The streams of one that had gone were left to [the last quarter](old-agent-outstays-its-ranks.md), with tunnels.

**Fix.** That quarter begins only once the ranks' streams have been delivered, or the ranks' whole timeout has passed.

**Cost.** Such a message to a host that stays cut off holds the old agent until the timeout, and the ranks that wait for the next one time out. A second signal ends the wait. Go has `Conn.Ended`.

**Test.** `test_a_message_that_was_sent_outlasts_its_agent_in_an_outage[its sender exits]`.

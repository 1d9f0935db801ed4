# A forwarder that stopped in a long outage dropped data, and exited with 0

**Found by** an independent check of stopping forwarders.

**How it showed.** A client writes and closes during an outage of 35 s, and the far forwarder is told to stop. It resets the destination after 30 s, and exits with 0. Only the near one reports the loss.

**Cause.** It took no answer to its inquiry for the answer that the program was still open.

**Fix.** If it cuts a connection about which it got no answer, it exits with an error. The data is still not delivered.

**Cost.** It cannot tell an idle connection from that one, so it exits with an error beside either.

**Test.** `TestAForwarderThatStopsInALongOutageReportsWhatItMayHaveCut`.

**Set aside.** Waiting out the outage, which would let any idle connection to a host that has vanished hold up a stop for 30 minutes.

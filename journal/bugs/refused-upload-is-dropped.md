# An upload whose destination was refused was dropped, and the agent exited with 0

**Showed.** A program writes to a tunnel and closes, during an outage. The far destination is down. No program sees an error, and neither does the agent's exit status, unless it was stopping already.
Likewise if a stopping forwarder held most of an upload, and the far program died.

**Found by** an independent tester of the operator's tools.

**Cause.** A loss was noted only for some reasons, and only before a connection had been made.

**Fix.** Any failure to connect is a loss if the program has written and ended. So is a stream that fails under an upload whose end a stopping forwarder has seen.

**Tried.** Counting all that a far program leaves unread was weighed. TCP does not, and most TLS clients write a last record to a server that has closed.

**Cost.** The exit status is 1 even if the program had only half-closed, saw the reset, and tried again.

**Test.** `TestAnUploadWhoseDestinationIsDownIsNotLostInSilence` and `TestAFinishingForwarderSaysWhatItCouldNotGiveToAReaderThatWent` in `internal/run/apitest`.

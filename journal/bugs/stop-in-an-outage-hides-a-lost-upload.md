# A forwarder that stopped in an outage took an upload, dropped it, and exited with 0

- **Found by:** an independent check of the operator's tools. It came with the fixes for stopping forwarders, and was never released.
- **How it showed:** A forwarder was stopped in an outage of 8 s. Its client, which had not been reset yet, wrote 50 kB and closed. The destination had a line on its way. It got nothing and a reset, and both forwarders exited with 0.
- **Cause:** The reset waits for the inquiry. A program that ended meanwhile was noticed only if its socket was half-closed at the last look, and something had been read from it.
  The line made the closed program's kernel send a reset, which hid that state. An end behind a full buffer was missed too, as was a program that had written nothing before the stop.
- **Fix:** One look as the connection closes, which does not depend on how it got there. If a forwarder is stopping, the program has ended, and its end and data were not all given to the stream, that is a loss.
  `endCame` finds the end in the program's own kernel, or by the count of bytes received, in which an end is one and a reset is none.
- **Spared:** A program that is still open, since it is reset. One that never wrote. A client that has been given the other's end, and has left nothing uncarried. A destination whose client had ended, as before.
- **Considered, and not built:** Asking the socket for its error, which is told only once: the reader might then take a reset for a clean end.
  Delivering the late upload: the other forwarder may already have been told that this program has no more to send. Resetting at once, which would cut what the other program has ended.
- **Cost:** The late upload is reported, and not delivered. A client that writes during a stop and closes before its reset now makes the forwarder exit with an error, even if that was only a farewell.
- **Left:** A program that both writes and closes in the instant between that look and the reset.
- **Test:** `TestWhatEndsWhileAForwarderStopsInAnOutageIsDeliveredOrReported` and `TestAnEndIsKnownWhateverFollowsIt`. Without the fix, seven of the first one's eight uploads were lost in silence.

## A program that is reset while it is open

One of some 1,000 drawn endings cut a download with both exits 0, with the fix and without it. The client had half-closed, and the destination wrote 12 MB and stayed open for a second after its forwarder was stopped.
By the code, it is reset after half a second, which it does not notice since it only closes. Its client gets a reset. That is what a stop does to an open connection, and it was left: an error there would fail the stop of any idle one.

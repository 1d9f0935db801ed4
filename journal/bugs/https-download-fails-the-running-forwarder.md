# A whole HTTPS download makes the forwarder that was not stopping exit with an error

Still open. Nothing is lost.

- **Found by:** an independent check of [the fix for a stop in an outage](stop-in-an-outage-hides-a-lost-upload.md), which caused it.
- **How it shows:** A server writes 8 MB over TLS and closes, and its forwarder is stopped. A slow `curl` gets every byte. The near forwarder exits with 1 whenever it is later stopped, in 11 of 12 downloads.
- **Cause:** `curl` writes TLS's `close_notify` and closes before it is reset. That is a client that has written and ended during a stop, with data that was not carried.
- **Tried, and undone:** Sparing a client that had been given the other's end. That cures it, but a real reply to a server that has only half-closed is then lost with both exits 0.
  The near forwarder sees the same in both: data, a clean end, an inquiry and a closed stream. A false error is the lesser harm.
- **Considered, and not built:** A limit on a farewell's size would hide the loss of a short reply. An earlier reset would only narrow the race.
- **Left to try:** The far forwarder can see whether a server on its own machine has closed or only half-closed, and could say so. That changes the protocol.
- **Tests:** `TestAFarewellToAServerThatHasClosedIsNoLoss` is expected to fail. `TestAReplyThatAHalfClosedServerNeverGetsIsReported` passes, and fails with the attempt above.

# A destination's half-close hid an upload that a stop had cut

- **Found by:** an independent check of [the fix for a stop in an outage](stop-in-an-outage-hides-a-lost-upload.md), which had missed this case.
- **How it showed:** In an outage a client wrote 200 kB, its forwarder was stopped, and the client closed before it was reset. The destination had half-closed, and went on reading. It got at most 74 kB and a reset, and both forwarders exited with 0.
- **Cause:** The stream had taken all of the upload, and was then abandoned. The destination's end came after the outage, and `owes` took the client for one that had had its answer.
- **Fix:** A client that the stop has given up on counts as answered only if it had not ended when it was given the other's end.
- **Cost:** The upload is reported, and not delivered. A client that reads a whole answer and closes just before that answer's end reaches it, while its own forwarder stops, now gives an error though nothing was lost.
- **Test:** `TestAnEndThatComesAfterItsClientClosedHidesNoLostUpload`. With 200 kB it passed without the fix, since all of that was already on its way. It writes 1 MB.
